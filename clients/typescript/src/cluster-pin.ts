import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import type { StatusObject } from "@grpc/grpc-js";

import { Code, Failure } from "./errors.js";

/** The metadata key with which a call names its cluster, and a health check's response the gateway's. */
export const clusterIdHeader = "jorvik-cluster-id";
/** The ID of a caller or a gateway that has not reached a cluster yet. */
export const unknownClusterId = "0000000000000000";

export function createMismatchFailure(code: Code, message: string): Failure {
  return new Failure(code, `the gateways belong to different clusters: ${message}`, true);
}

/** Returns whether a gateway refused a call, before any effect, because it serves another cluster. */
export function isClusterRefusal({ metadata }: StatusObject): boolean {
  // The path is google.rpc.Status.details, google.protobuf.Any.value and google.rpc.ErrorInfo.reason.
  return metadata
    .get("grpc-status-details-bin")
    .flatMap((status) => readBytesFields(Buffer.from(status), 3))
    .flatMap((detail) => readBytesFields(detail, 2))
    .flatMap((errorInfo) => readBytesFields(errorInfo, 1))
    .some((reason) => Buffer.from(reason).toString() === "CLUSTER_MISMATCH");
}

function readBytesFields(message: Uint8Array, fieldNumber: number): Uint8Array[] {
  const values: Uint8Array[] = [];
  for (const reader = new BinaryReader(message); reader.pos < reader.len;) {
    const [number, wireType] = reader.tag();
    if (number === fieldNumber && wireType === WireType.LengthDelimited) values.push(reader.bytes());
    else reader.skip(wireType, number);
  }
  return values;
}

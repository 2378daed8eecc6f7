import type { DescMessage, DescMethodServerStreaming, MessageShape } from "@bufbuild/protobuf";
import type { Metadata, StatusObject } from "@grpc/grpc-js";

import { Failure } from "./errors.js";
import type { GatewaySet } from "./gateway-set.js";
import type { Gateway } from "./gateway.js";
import { Call, type PendingRequests } from "./pending.js";

/** Exceeds the 20 s within which a running gateway continues or ends a stream. */
const maxSilenceMs = 25_000;

/**
 * Yields the responses of `method`, and sends `request`, which the consumer may update, again after each failure.
 * It throws once no ready gateway has accepted a stream for the client's timeout.
 */
export async function* watchStream<I extends DescMessage, O extends DescMessage>(
  gateways: GatewaySet,
  pending: PendingRequests,
  method: DescMethodServerStreaming<I, O>,
  request: MessageShape<I>,
  signal: AbortSignal | undefined,
): AsyncGenerator<MessageShape<O>, never, undefined> {
  const call = new Call(signal);
  pending.add(call, false);
  try {
    let previous: Gateway | undefined;
    let deadline = 0;
    while (call.interruption === undefined) {
      const gateway = await call.waitFor(gateways.connectGateway(previous, "stream"));
      if (!(gateway instanceof Failure)) previous = gateway;
      const acceptance = { isAccepted: false };
      const failure =
        gateway instanceof Failure ? gateway : yield* receiveResponses(call, gateway, method, request, acceptance);
      if (call.lastFailure === undefined || acceptance.isAccepted) deadline = performance.now() + pending.timeoutMs;
      if (!failure.isRetryable || performance.now() > deadline) throw failure.toError();
      await call.backOff(failure);
    }
    throw call.interruption.toError();
  } finally {
    pending.delete(call);
  }
}

/** Yields the responses of one stream, and returns the failure that ends it. */
async function* receiveResponses<I extends DescMessage, O extends DescMessage>(
  call: Call,
  gateway: Gateway,
  method: DescMethodServerStreaming<I, O>,
  request: MessageShape<I>,
  acceptance: { isAccepted: boolean },
): AsyncGenerator<MessageShape<O>, Failure, undefined> {
  const stream = gateway.openServerStream(method, request);
  // The header of a load balancer's error page has another content type.
  stream.on("metadata", (header: Metadata) => {
    acceptance.isAccepted = String(header.get("content-type")[0]).startsWith("application/grpc");
  });
  const status = new Promise<StatusObject>((resolve) => stream.on("status", resolve));
  const responses: AsyncIterator<MessageShape<O>, undefined> = stream[Symbol.asyncIterator]();
  gateway.watchCount++;
  try {
    for (;;) {
      const silenceTimer = setTimeout(() => {
        stream.cancel();
      }, maxSilenceMs);
      const next = await call.waitFor(responses.next().catch(() => ({ done: true }) as const));
      clearTimeout(silenceTimer);
      if (next instanceof Failure) return next;
      if (next.done) return gateway.convertStatus(await status);
      gateway.hasResponded = true;
      call.resetBackoff();
      yield next.value;
    }
  } finally {
    gateway.watchCount--;
    stream.cancel();
  }
}

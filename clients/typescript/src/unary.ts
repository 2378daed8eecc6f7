import { type DescMessage, type DescMethodUnary, type MessageShape, toBinary } from "@bufbuild/protobuf";

import { Code, Failure } from "./errors.js";
import type { GatewaySet } from "./gateway-set.js";
import type { Gateway } from "./gateway.js";
import { Call, type PendingRequests } from "./pending.js";

/** A gateway's refusal of a larger request would look like overload, and be retried. */
const maxRequestBytes = 16 << 20;
/**
 * A request of this size leaves only one silent gateway. On a slow link it delays the health checks
 * itself, which the client cannot observe, and would never arrive. Keepalive still ends a dead connection.
 */
const minLargeRequestBytes = 16 << 10;

/** What a call can change. It decides which failures leave the effect of an earlier send unknown. */
export type Effect = "read" | "write" | "capture";

/**
 * Returns whether `failure` proves that no earlier send can take effect.
 * A capture records nothing for an order that has not committed, so a delayed send may yet find it. Extensions and
 * revocations have the same effect.
 */
export function settlesEarlierSends(effect: Effect, failure: Failure): boolean {
  return effect === "read" || (failure.isFinalAnswer && (effect !== "capture" || failure.code !== Code.NOT_FOUND));
}

/** Runs unary calls with a timeout, retries and failover. */
export class UnaryCaller {
  constructor(
    readonly gateways: GatewaySet,
    readonly pending: PendingRequests,
  ) {}

  /** Runs `body` within the client's timeout, and throws its failure. */
  async runCall<Result>(
    effect: Effect,
    signal: AbortSignal | undefined,
    body: (call: Call) => Promise<Result | Failure>,
  ): Promise<Result> {
    const call = new Call(signal);
    this.pending.add(call);
    try {
      const result = call.interruption ?? (await body(call));
      if (result instanceof Failure) throw result.toError(call.isAmbiguous && !settlesEarlierSends(effect, result));
      return result;
    } finally {
      this.pending.delete(call);
    }
  }

  /** Sends `request` until it has a response or a permanent failure, or `call` is interrupted. */
  async sendWithRetries<I extends DescMessage, O extends DescMessage>(
    call: Call,
    method: DescMethodUnary<I, O>,
    request: MessageShape<I>,
  ): Promise<MessageShape<O> | Failure> {
    const bytes = toBinary(method.input, request);
    if (bytes.length > maxRequestBytes) return createSizeFailure(bytes);
    let previous: Gateway | undefined;
    while (call.interruption === undefined) {
      const gateway = await call.waitFor(this.gateways.connectGateway(previous));
      const isPinned = call.isAmbiguous && bytes.length >= minLargeRequestBytes;
      if (!(gateway instanceof Failure)) previous = gateway;
      const result = gateway instanceof Failure ? gateway : await sendToGateway(call, gateway, method, bytes, isPinned);
      if (!(result instanceof Failure) || !result.isRetryable) return result;
      // The gRPC deadline is that of the call, so this failure would hide the last informative one.
      const isLate = performance.now() >= call.deadline;
      await call.backOff((isLate ? call.lastFailure : undefined) ?? result);
    }
    return call.interruption;
  }

  async sendOnce<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    request: MessageShape<I>,
    timeoutMs: number,
  ): Promise<MessageShape<O> | Failure> {
    const deadline = performance.now() + timeoutMs;
    const gateway = await this.gateways.connectGateway(undefined);
    return gateway instanceof Failure
      ? gateway
      : gateway.sendCall(method, toBinary(method.input, request), deadline).result;
  }
}

function createSizeFailure({ length }: Uint8Array): Failure {
  return new Failure(Code.RESOURCE_EXHAUSTED, `the request has ${length} bytes; the maximum is ${maxRequestBytes}`);
}

async function sendToGateway<I extends DescMessage, O extends DescMessage>(
  call: Call,
  gateway: Gateway,
  method: DescMethodUnary<I, O>,
  request: Uint8Array,
  isPinned: boolean,
): Promise<MessageShape<O> | Failure> {
  if (call.interruption !== undefined) return call.interruption;
  const send = gateway.sendCall(method, request, call.deadline, isPinned);
  const result = await call.waitFor(send.result);
  if (result instanceof Failure) {
    call.isAmbiguous ||= result.mayTakeEffect;
    send.cancel();
  }
  return result;
}

import { create } from "@bufbuild/protobuf";

import { coalescedTimeoutMs, Coalescer, missingResultFailure } from "./coalescer.js";
import { Code, Failure, type JorvikError, requireField } from "./errors.js";
import {
  type BatchResult,
  type CancelOrderResponse,
  CancelOrderResponseSchema,
  type Order,
  OrderService,
  type OrderState,
} from "./generated/jorvik/v1/order_store_pb.js";
import type { Call } from "./pending.js";
import { type Effect, settlesEarlierSends, type UnaryCaller } from "./unary.js";

const { captureOrder, cancelOrder, batchCaptureOrders, batchCancelOrders } = OrderService.method;

type BatchMethod = typeof batchCaptureOrders | typeof batchCancelOrders;

/** The result for one order of a batch. `error` is what the single call would have thrown. */
export type SettlementResult = { readonly orderId: string } & (
  | { readonly state: OrderState; readonly error?: undefined }
  | { readonly state?: undefined; readonly error: JorvikError }
);

export function createCaptureCoalescer(caller: UnaryCaller): Coalescer<string, Order> {
  return new Coalescer(
    async (call, orderId) => {
      const response = await caller.sendWithRetries(call, captureOrder, create(captureOrder.input, { orderId }));
      return response instanceof Failure ? response : requireField(response.order, "order");
    },
    (orderIds) => sendSharedBatch(caller, batchCaptureOrders, orderIds, ({ order }) => requireField(order, "order")),
  );
}

export function createCancelCoalescer(caller: UnaryCaller): Coalescer<string, CancelOrderResponse> {
  return new Coalescer(
    (call, orderId) => caller.sendWithRetries(call, cancelOrder, create(cancelOrder.input, { orderId })),
    (orderIds) =>
      sendSharedBatch(caller, batchCancelOrders, orderIds, ({ order, outcome }) =>
        create(CancelOrderResponseSchema, { order, outcome }),
      ),
  );
}

async function sendSharedBatch<Response>(
  caller: UnaryCaller,
  method: BatchMethod,
  orderIds: string[],
  convertResult: (result: BatchResult) => Response | Failure,
): Promise<(Response | Failure)[] | Failure> {
  const request = create<BatchMethod["input"]>(method.input, { orderIds, includeOrders: true });
  const response = await caller.sendOnce<BatchMethod["input"], BatchMethod["output"]>(
    method,
    request,
    coalescedTimeoutMs,
  );
  if (response instanceof Failure) return response;
  return response.results.map((result) => Failure.fromResult(result) ?? convertResult(result));
}

/** One order of a batch, across its sends. */
interface BatchEntry {
  readonly orderId: string;
  answer: OrderState | Failure;
  /** A send was neither refused nor answered, and so may take effect. */
  isAmbiguous: boolean;
}

/** Captures or cancels orders, and resends those that can be retried. It fails only if no send had a response. */
export async function settleOrders(
  caller: UnaryCaller,
  call: Call,
  method: BatchMethod,
  orderIds: readonly string[],
): Promise<SettlementResult[] | Failure> {
  const entries = orderIds.map((orderId): BatchEntry => ({
    orderId,
    answer: missingResultFailure,
    isAmbiguous: false,
  }));
  for (let openEntries = entries; openEntries.length > 0;) {
    const request = create<BatchMethod["input"]>(method.input, { orderIds: openEntries.map(({ orderId }) => orderId) });
    call.isAmbiguous = false;
    const response = await caller.sendWithRetries<BatchMethod["input"], BatchMethod["output"]>(call, method, request);
    if (response instanceof Failure && openEntries === entries) return response;
    let retryableFailure: Failure | undefined;
    openEntries = openEntries.filter((entry, index) => {
      entry.isAmbiguous ||= call.isAmbiguous;
      entry.answer = response instanceof Failure ? response : getAnswer(response.results[index]);
      if (response instanceof Failure || !(entry.answer instanceof Failure)) return false;
      entry.isAmbiguous ||= entry.answer.mayTakeEffect;
      if (entry.answer.isRetryable) retryableFailure = entry.answer;
      return entry.answer.isRetryable;
    });
    if (retryableFailure !== undefined) await call.backOff(retryableFailure);
  }
  return entries.map((entry) => convertEntry(method === batchCaptureOrders ? "capture" : "write", entry));
}

function getAnswer(result: BatchResult | undefined): OrderState | Failure {
  return result === undefined ? missingResultFailure : (Failure.fromResult(result) ?? result.state);
}

function convertEntry(effect: Effect, { orderId, answer, isAmbiguous }: BatchEntry): SettlementResult {
  if (!(answer instanceof Failure)) return { orderId, state: answer };
  // Every gateway refuses a malformed ID.
  const isSettled = answer.code === Code.INVALID_ARGUMENT || settlesEarlierSends(effect, answer);
  return { orderId, error: answer.toError(isAmbiguous && !isSettled) };
}

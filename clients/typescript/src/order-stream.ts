import { create, toBinary } from "@bufbuild/protobuf";
import type { ClientDuplexStream, StatusObject } from "@grpc/grpc-js";

import { Code, Failure } from "./errors.js";
import type { Gateway } from "./gateway.js";
import {
  OrderService,
  type PlaceOrderRequest,
  type PlaceOrderResult,
  PlaceOrdersRequestSchema,
  type PlaceOrdersResponse,
} from "./generated/jorvik/v1/order_store_pb.js";
import { stallPauseMs } from "./gateway-share.js";
import { convertOutcome, type OrderOutcome } from "./result.js";
import { SequenceQueue } from "./sequence-queue.js";

const maxBatchOrderCount = 2048;
/** A larger message could fail the stream. It is far above any valid order. */
const maxBatchBytes = 1 << 20;

/** An order, as its sender and its stream see it. */
export interface SentOrder {
  readonly request: PlaceOrderRequest;
  readonly hasEnded: boolean;
  readonly sentAt: number;
  recordSend(now: number): void;
  /** Records that the last send had no effect. */
  recordRefusal(): void;
  complete(outcome: OrderOutcome): void;
  /** Schedules the next send, or ends the order if `failure` is permanent. */
  retry(failure: Failure): void;
}

/** One PlaceOrders call and the orders in flight on it. */
export class OrderStream {
  isWritable = true;
  /** The gateway has asked for the stream to be closed. */
  isDraining = false;
  readonly #call: ClientDuplexStream<Uint8Array, PlaceOrdersResponse>;
  readonly #orders = new SequenceQueue<SentOrder>();
  #hasResponded = false;
  /** A result was one that another gateway would give too. */
  hasAnswered = false;
  /** The time of the last response, or of a later send without an order in flight. */
  #silenceStartTime = 0;
  /** The time of the last answer if orders still wait, or else of the first send after it. */
  #stallStartTime: number | undefined;

  constructor(readonly gateway: Gateway) {
    this.#call = gateway.openDuplexStream(OrderService.method.placeOrders);
    this.#call.on("data", (response: PlaceOrdersResponse) => {
      this.#handleResponse(response);
    });
    this.#call.on("status", (status: StatusObject) => {
      this.isWritable = false;
      // Responses that preceded the status may still be in the stream's buffer.
      setImmediate(() => {
        this.#retryOrders(gateway.convertStatus(status));
      });
    });
  }

  get hasOrders(): boolean {
    return this.#orders.size > 0;
  }

  /** A load balancer keeps a stream on a gateway that has become unready or is paused, so it must be replaced. */
  hasStalled(now: number): boolean {
    return now - (this.#stallStartTime ?? now) > stallPauseMs;
  }

  /** Returns for how long its orders have waited without any response. */
  getSilenceMs(now: number): number {
    return this.hasOrders ? now - this.#silenceStartTime : 0;
  }

  sendOrders(orders: readonly SentOrder[]): void {
    for (let start = 0; start < orders.length; start += maxBatchOrderCount) {
      this.#sendBatch(orders.slice(start, start + maxBatchOrderCount));
    }
  }

  /** It encodes the orders together, because a buffer for each costs more than its encoding. */
  #sendBatch(orders: readonly SentOrder[]): void {
    const message = create(PlaceOrdersRequestSchema);
    message.orders = orders.map((order) => order.request);
    const bytes = toBinary(PlaceOrdersRequestSchema, message);
    if (bytes.length <= maxBatchBytes) {
      const now = performance.now();
      this.#stallStartTime ??= now;
      if (!this.hasOrders) this.#silenceStartTime = now;
      this.gateway.share.recordOrderSend(now);
      this.gateway.requestCount += orders.length;
      for (const order of orders) {
        order.recordSend(now);
        this.#orders.add(order);
      }
      this.#call.write(bytes);
    } else if (orders.length > 1) {
      this.#sendBatch(orders.slice(0, orders.length >> 1));
      this.#sendBatch(orders.slice(orders.length >> 1));
    } else {
      const description = `the order is ${bytes.length} bytes, and the limit is ${maxBatchBytes}`;
      orders[0]?.retry(new Failure(Code.INVALID_ARGUMENT, description));
    }
  }

  closeSend(): void {
    if (this.isWritable) this.#call.end();
    this.isWritable = false;
  }

  cancel(): void {
    this.#call.cancel();
  }

  /** Drops the oldest orders if they have been interrupted. */
  removeEndedOrders(): void {
    this.gateway.requestCount -= this.#orders.removePrefix((order) => order.hasEnded).length;
  }

  #handleResponse({ results, draining }: PlaceOrdersResponse): void {
    this.#hasResponded = this.gateway.hasResponded = true;
    if (draining) {
      this.isDraining = true;
      this.gateway.isAvailable = false;
      this.closeSend();
    }
    const now = performance.now();
    let hasAnswer = false;
    for (const result of results) hasAnswer = this.#handleResult(result, now) || hasAnswer;
    this.#silenceStartTime = now;
    this.hasAnswered ||= hasAnswer;
    if (hasAnswer) this.#stallStartTime = this.hasOrders ? now : undefined;
  }

  /** Returns whether another gateway would give the same result. */
  #handleResult(result: PlaceOrderResult, now: number): boolean {
    const order = this.#orders.remove(Number(result.sequence));
    if (order === undefined) return false;
    this.gateway.requestCount--;
    const outcome = Failure.fromResult(result) ?? convertOutcome(result);
    if (outcome instanceof Failure) {
      if (outcome.isRefusal) order.recordRefusal();
      if (outcome.isRetryable) this.gateway.share.recordOrderError();
      order.retry(outcome);
      return !outcome.isRetryable;
    }
    this.gateway.share.recordOutcome("order", now - order.sentAt);
    order.complete(outcome);
    return true;
  }

  #retryOrders(failure: Failure): void {
    if (failure.code === Code.UNAVAILABLE && this.hasOrders) this.gateway.isAvailable = false;
    // The checks of the token and the cluster precede the first order. Any other error leaves the orders unknown.
    const isRefusal =
      !this.#hasResponded &&
      (failure.isClusterMismatch || failure.code === Code.UNAUTHENTICATED || failure.code === Code.PERMISSION_DENIED);
    this.gateway.requestCount -= this.#orders.size;
    for (const order of this.#orders.removePrefix(() => true)) {
      if (isRefusal) order.recordRefusal();
      order.retry(failure);
    }
  }
}

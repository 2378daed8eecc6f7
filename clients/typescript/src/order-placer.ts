import { Code, Failure, JorvikError } from "./errors.js";
import type { GatewaySet } from "./gateway-set.js";
import type { Gateway } from "./gateway.js";
import { type PlaceOrderRequest, PlaceOrderRequestSchema } from "./generated/jorvik/v1/order_store_pb.js";
import { parseInput } from "./input.js";
import { OrderSender } from "./order-sender.js";
import type { SentOrder } from "./order-stream.js";
import { PendingRequest, type PendingRequests } from "./pending.js";
import type { OrderOutcome, OrderResult } from "./result.js";

/** Places orders, and retries each with the same contents until it has a result. */
export class OrderPlacer {
  readonly #senders = new Map<Gateway, OrderSender>();
  /** Shared by all refusals, because capturing a stack trace costs more than placing an order. */
  readonly #overflowError: JorvikError;
  #orderCount = 0;

  constructor(
    readonly gateways: GatewaySet,
    readonly pending: PendingRequests,
    readonly maxPendingOrders: number,
  ) {
    const message = `maxPendingOrders (${maxPendingOrders}) orders are pending`;
    this.#overflowError = new JorvikError(Code.RESOURCE_EXHAUSTED, message);
  }

  placeOrder(request: unknown, signal: AbortSignal | undefined): Promise<OrderResult> {
    if (this.#orderCount >= this.maxPendingOrders) {
      return Promise.resolve({ status: "refused", error: this.#overflowError, sendCount: 0 });
    }
    return new Promise((resolve) => {
      let order: PendingOrder;
      try {
        order = new PendingOrder(this, parseInput(PlaceOrderRequestSchema, request), signal, resolve);
      } catch (error) {
        if (!(error instanceof JorvikError)) throw error;
        resolve({ status: "refused", error, sendCount: 0 });
        return;
      }
      this.#orderCount++;
      this.pending.add(order);
      this.dispatchOrder(order);
    });
  }

  dispatchOrder(order: PendingOrder): void {
    if (order.hasEnded) return;
    if (this.gateways.clusterId === undefined) {
      void this.gateways.surveyGateways().then((failure) => {
        if (failure === undefined) this.dispatchOrder(order);
        else order.retry(failure);
      });
      return;
    }
    const gateway = this.gateways.selectGateway(order.lastGateway, "order");
    if (gateway instanceof Failure) {
      order.retry(gateway);
      return;
    }
    let sender = this.#senders.get(gateway);
    if (sender === undefined) {
      sender = new OrderSender(gateway);
      this.#senders.set(gateway, sender);
    }
    order.lastGateway = gateway;
    sender.enqueueOrder(order);
  }

  releaseOrder(order: PendingOrder): void {
    this.#orderCount--;
    this.pending.delete(order);
  }

  maintainStreams(): void {
    for (const [gateway, sender] of this.#senders) {
      if (gateway.isClosed) this.#senders.delete(gateway);
      else sender.maintainStreams();
    }
  }
}

class PendingOrder extends PendingRequest implements SentOrder {
  hasEnded = false;
  sentAt = 0;
  lastGateway: Gateway | undefined;
  #sendCount = 0;
  /** The sends that were not refused, and so may take effect. */
  #ambiguousSendCount = 0;
  #failureCount = 0;

  constructor(
    readonly placer: OrderPlacer,
    readonly request: PlaceOrderRequest,
    signal: AbortSignal | undefined,
    readonly resolve: (result: OrderResult) => void,
  ) {
    super(signal);
  }

  recordSend(now: number): void {
    this.sentAt = now;
    this.#sendCount++;
    this.#ambiguousSendCount++;
  }

  recordRefusal(): void {
    this.#ambiguousSendCount--;
  }

  complete(outcome: OrderOutcome): void {
    this.#end(Object.assign(outcome, { sendCount: this.#sendCount }));
  }

  retry(failure: Failure): void {
    if (this.hasEnded) return;
    if (!failure.isRetryable) {
      this.interrupt(failure);
      return;
    }
    this.lastFailure = failure;
    setTimeout(() => {
      this.placer.dispatchOrder(this);
    }, failure.getBackoffMs(++this.#failureCount)).unref();
  }

  interrupt(failure: Failure): void {
    // ALREADY_EXISTS is permanent, so it also proves that no earlier send can commit.
    const isUnknown = this.#ambiguousSendCount > 0 && failure.code !== Code.ALREADY_EXISTS;
    const error = failure.toError(isUnknown);
    this.#end({ status: isUnknown ? "unknown" : "refused", error, sendCount: this.#sendCount });
  }

  #end(result: OrderResult): void {
    if (this.hasEnded) return;
    this.hasEnded = true;
    this.placer.releaseOrder(this);
    this.resolve(result);
  }
}

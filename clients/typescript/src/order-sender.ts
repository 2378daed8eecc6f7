import { Code, Failure } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { stallPauseMs } from "./gateway-share.js";
import { OrderStream, type SentOrder } from "./order-stream.js";

/** From this many outstanding requests on, the client gathers requests for `gatherTimeMs`. */
export const minBatchedRequestCount = 16;
export const gatherTimeMs = 1;
/** Exceeds the 20 s within which a running gateway gives each order a result. */
const maxSilenceMs = 21_000;

/** Batches the orders of one gateway onto a stream, which it opens on demand. */
export class OrderSender {
  #queue: SentOrder[] = [];
  #stream: OrderStream | undefined;
  /** The current stream, and the earlier ones that still have orders in flight. */
  readonly #streams = new Set<OrderStream>();

  constructor(readonly gateway: Gateway) {}

  enqueueOrder(order: SentOrder): void {
    this.gateway.requestCount++;
    if (this.#queue.push(order) > 1) return;
    const send = () => void this.#sendQueuedOrders();
    if (this.gateway.requestCount < minBatchedRequestCount) setImmediate(send);
    else setTimeout(send, gatherTimeMs);
  }

  async #sendQueuedOrders(): Promise<void> {
    const { gateway } = this;
    if (gateway.isAvailable && this.#stream?.hasStalled(performance.now())) this.#stream.closeSend();
    let failure: Failure | undefined;
    if (this.#stream?.isDraining) {
      failure = new Failure(
        Code.UNAVAILABLE,
        `gateway ${gateway.address} is shutting down or replacing the connection`,
      );
      this.#stream = undefined;
    } else if (!this.#stream?.isWritable && !gateway.isConnected) {
      failure = await gateway.connect();
    }
    // An order that has ended was possibly reported as refused, so it must not be sent.
    const orders = this.#queue.filter((order) => !order.hasEnded);
    gateway.requestCount -= this.#queue.length;
    this.#queue = [];
    if (failure !== undefined) {
      for (const order of orders) order.retry(failure);
    } else if (orders.length > 0) {
      if (!this.#stream?.isWritable) {
        this.#stream = new OrderStream(gateway);
        this.#streams.add(this.#stream);
      }
      this.#stream.sendOrders(orders);
    }
  }

  maintainStreams(): void {
    const now = performance.now();
    for (const stream of this.#streams) {
      stream.removeEndedOrders();
      // Until a replacement answers, the orders may only be waiting for a shard, and may yet be refused.
      const isReplaced = stream !== this.#stream && this.#stream?.hasAnswered === true;
      const isSilent = stream.getSilenceMs(now) > (isReplaced ? stallPauseMs : maxSilenceMs);
      if (!isSilent && (stream.isWritable || stream.hasOrders)) continue;
      // A paused gateway never ends a stream. Its orders are retried.
      stream.cancel();
      this.#streams.delete(stream);
    }
  }
}

import type { DescMessage, DescMethodUnary, Message, MessageShape } from "@bufbuild/protobuf";
import type { GenMessage } from "@bufbuild/protobuf/codegenv2";

import { unknownClusterId } from "./cluster-pin.js";
import type { Coalescer } from "./coalescer.js";
import { type ClientOptions, parseOptions } from "./config.js";
import { Code, Failure, JorvikError } from "./errors.js";
import { GatewaySet } from "./gateway-set.js";
import * as api from "./generated/jorvik/v1/order_store_pb.js";
import { type Input, parseInput } from "./input.js";
import { OrderPlacer } from "./order-placer.js";
import { iteratePages, type Page, type PageRequest } from "./pages.js";
import { PendingRequests } from "./pending.js";
import { convertOutcome, type OrderOutcome, type OrderResult } from "./result.js";
import { createCancelCoalescer, createCaptureCoalescer, settleOrders, type SettlementResult } from "./settlements.js";
import { createItemCoalescer, createReadCoalescer, isSharable } from "./shared-reads.js";
import { type Effect, UnaryCaller } from "./unary.js";
import { watchStream } from "./watch.js";

const orderMethods = api.OrderService.method;
const catalogMethods = api.CatalogService.method;

/** The period of deadline checks and health checks. */
const maintenanceIntervalMs = 125;

export interface CallOptions {
  /** Ends the call with CANCELLED. A write that has been sent is then unknown. */
  readonly signal?: AbortSignal | undefined;
}

type Rows<Row> = AsyncGenerator<Row, void, undefined>;

/**
 * A connection to a cluster's gateways. Create one per process, and `close` it to let the process exit.
 *
 * Every call is idempotent and retried. Except for `placeOrder`, a call that fails throws a JorvikError.
 */
export class JorvikClient {
  readonly #pending: PendingRequests;
  readonly #gateways: GatewaySet;
  readonly #placer: OrderPlacer;
  readonly #caller: UnaryCaller;
  readonly #captures: Coalescer<string, api.Order>;
  readonly #cancellations: Coalescer<string, api.CancelOrderResponse>;
  readonly #reads: Coalescer<api.ReadSnapshotRequest, api.ReadSnapshotResponse>;
  readonly #itemReads: Coalescer<string, api.Item>;
  readonly #maintenance: NodeJS.Timeout;

  /** It connects at the first call, so it succeeds even if no gateway is running. */
  constructor(options: ClientOptions) {
    const config = parseOptions(options);
    this.#pending = new PendingRequests(config.timeoutMs);
    this.#gateways = new GatewaySet(config);
    this.#placer = new OrderPlacer(this.#gateways, this.#pending, config.maxPendingOrders);
    this.#caller = new UnaryCaller(this.#gateways, this.#pending);
    this.#captures = createCaptureCoalescer(this.#caller);
    this.#cancellations = createCancelCoalescer(this.#caller);
    this.#reads = createReadCoalescer(this.#caller);
    this.#itemReads = createItemCoalescer(this.#caller);
    this.#maintenance = setInterval(
      () => {
        const now = performance.now();
        this.#pending.expireRequests(now);
        this.#placer.maintainStreams();
        this.#gateways.maintainGateways(now);
      },
      Math.min(maintenanceIntervalMs, config.failoverTimeoutMs / 8),
    );
  }

  /** The cluster that the client stays with, once it has reached one. */
  get clusterId(): string | undefined {
    return this.#gateways.clusterId;
  }

  /** Ends every pending order as unknown or refused, fails the other calls, and closes the connections. */
  close(): void {
    clearInterval(this.#maintenance);
    this.#pending.close();
    this.#gateways.close();
  }

  /**
   * Places an order, and retries it under its ID until it has an outcome or `timeoutMs` passes.
   * Every failure is a result with the status "refused" or "unknown". The caller may reuse `request` at once.
   */
  placeOrder(request: Input<api.PlaceOrderRequest>, options?: CallOptions): Promise<OrderResult> {
    return this.#placer.placeOrder(request, options?.signal);
  }

  /** Returns the outcome of `orderId`. If there is none, it records "aborted", so that a delayed order cannot commit. */
  async resolveOrder(orderId: string, options?: CallOptions): Promise<OrderOutcome> {
    return getOutcomeOrThrow(await this.#invoke("write", orderMethods.resolveOrder, { orderId }, options));
  }

  /** Returns the outcome of `orderId`, and decides nothing. After NOT_FOUND the order may still commit. */
  async getOutcome(orderId: string, options?: CallOptions): Promise<OrderOutcome> {
    return getOutcomeOrThrow(await this.#invoke("read", orderMethods.getOutcome, { orderId }, options));
  }

  /**
   * Consumes the payment hold of a committed order. One that is cancelled or past its `expiresAt` gives
   * FAILED_PRECONDITION, and one that has not committed NOT_FOUND.
   */
  async captureOrder(orderId: string, options?: CallOptions): Promise<api.Order> {
    parseInput(api.CaptureOrderRequestSchema, { orderId });
    return this.#caller.runCall("capture", options?.signal, (call) => this.#captures.sendRequest(call, orderId));
  }

  /**
   * Resolves `orderId` and, if the order committed, returns its stock, funds and purchase allowance.
   * The coupon stays redeemed. A captured order gives FAILED_PRECONDITION.
   */
  async cancelOrder(orderId: string, options?: CallOptions): Promise<api.CancelOrderResponse> {
    parseInput(api.CancelOrderRequestSchema, { orderId });
    return this.#caller.runCall("write", options?.signal, (call) => this.#cancellations.sendRequest(call, orderId));
  }

  /** Captures up to 10,000 orders, each in its own transaction, and returns the results in the same order. */
  async batchCaptureOrders(orderIds: readonly string[], options?: CallOptions): Promise<SettlementResult[]> {
    const method = orderMethods.batchCaptureOrders;
    const ids = parseInput(method.input, { orderIds }).orderIds;
    return this.#caller.runCall("capture", options?.signal, (call) => settleOrders(this.#caller, call, method, ids));
  }

  /** Like `batchCaptureOrders`, for cancellations. The state of an order that did not commit is UNSPECIFIED. */
  async batchCancelOrders(orderIds: readonly string[], options?: CallOptions): Promise<SettlementResult[]> {
    const method = orderMethods.batchCancelOrders;
    const ids = parseInput(method.input, { orderIds }).orderIds;
    return this.#caller.runCall("write", options?.signal, (call) => settleOrders(this.#caller, call, method, ids));
  }

  /** Returns funds and units of a captured order, once per `requestId`. NOT_FOUND and FAILED_PRECONDITION are final. */
  refundOrder(request: Input<api.RefundOrderRequest>, options?: CallOptions): Promise<api.RefundOrderResponse> {
    return this.#invoke("write", orderMethods.refundOrder, request, options);
  }

  /** Like `refundOrder`, for a held order. A later capture, cancellation or expiry covers the rest. */
  releaseOrder(request: Input<api.ReleaseOrderRequest>, options?: CallOptions): Promise<api.ReleaseOrderResponse> {
    return this.#invoke("write", orderMethods.releaseOrder, request, options);
  }

  /**
   * Moves a held order's `expiresAt` to a later time, and leaves one that is as late already. An order that is not
   * held, has no timeout or is past its `expiresAt` gives FAILED_PRECONDITION.
   */
  extendHold(request: Input<api.ExtendHoldRequest>, options?: CallOptions): Promise<api.ExtendHoldResponse> {
    return this.#invoke("capture", orderMethods.extendHold, request, options);
  }

  /** Reads up to 10,000 keys at one snapshot, and omits those that do not exist. */
  async readSnapshot(
    request: Input<api.ReadSnapshotRequest>,
    options?: CallOptions,
  ): Promise<api.ReadSnapshotResponse> {
    const message = parseInput(api.ReadSnapshotRequestSchema, request);
    return this.#caller.runCall("read", options?.signal, (call) =>
      isSharable(message) ? this.#reads.sendRequest(call, message) : this.#reads.sendAlone(call, message),
    );
  }

  /** Returns a timestamp whose snapshot includes every acknowledged commit, for use as `snapshotTs` or as a cursor. */
  async getSnapshotTimestamp(options?: CallOptions): Promise<bigint> {
    try {
      return (await this.readSnapshot({}, options)).snapshotTs;
    } catch (error) {
      if (!(error instanceof JorvikError) || error.code !== Code.PERMISSION_DENIED) throw error;
      // The role stock gets one only with items, which needs their shard.
      return (await this.#invoke("read", catalogMethods.listItems, { pageSize: 1 }, options)).snapshotTs;
    }
  }

  /** Reads one committed order. An absent one gives NOT_FOUND. */
  getOrder(request: Input<api.GetOrderRequest>, options?: CallOptions): Promise<api.Order> {
    return this.#invoke("read", orderMethods.getOrder, request, options);
  }

  /** Reads one account. An absent one gives NOT_FOUND. */
  getAccount(request: Input<api.GetAccountRequest>, options?: CallOptions): Promise<api.Account> {
    return this.#invoke("read", catalogMethods.getAccount, request, options);
  }

  /** Reads one item. With `maxStalenessMs`, callers share the gateway's reads. An absent item gives NOT_FOUND. */
  async getItem(request: Input<api.GetItemRequest>, options?: CallOptions): Promise<api.Item> {
    const { itemId, snapshotTs, maxStalenessMs } = parseInput(api.GetItemRequestSchema, request);
    if (snapshotTs !== 0n || maxStalenessMs !== 0)
      return this.#invoke("read", catalogMethods.getItem, request, options);
    return this.#caller.runCall("read", options?.signal, (call) => this.#itemReads.sendRequest(call, itemId));
  }

  /** Like `getItem`, for up to 10,000 items. It omits those that do not exist. */
  batchGetItems(request: Input<api.BatchGetItemsRequest>, options?: CallOptions): Promise<api.BatchGetItemsResponse> {
    return this.#invoke("read", catalogMethods.batchGetItems, request, options);
  }

  /** Iterates over the committed orders of one snapshot. An omitted filter matches all, and an empty one fails. */
  listOrders(request: Input<api.ListOrdersRequest> = {}, options?: CallOptions): Rows<api.Order> {
    return this.#listChanges(orderMethods.listOrders, request, (page) => page.orders, options);
  }

  /** Like `listOrders`, for the adjustments, refunds, releases, blocks and changes of availability. */
  listLedgerEntries(request: Input<api.ListLedgerEntriesRequest> = {}, options?: CallOptions): Rows<api.LedgerEntry> {
    return this.#listChanges(orderMethods.listLedgerEntries, request, (page) => page.entries, options);
  }

  /** Returns the totals and all items of a sale at one snapshot. A large sale may need a longer `timeoutMs`. */
  async getSaleSummary(
    request: Input<api.GetSaleSummaryRequest>,
    options?: CallOptions,
  ): Promise<api.GetSaleSummaryResponse> {
    const method = orderMethods.getSaleSummary;
    const summary = await this.#invoke("read", method, request, options);
    while (summary.nextPageToken !== "") {
      const page = await this.#invoke("read", method, { ...request, pageToken: summary.nextPageToken }, options);
      summary.items = summary.items.concat(page.items);
      summary.nextPageToken = page.nextPageToken;
    }
    return summary;
  }

  listHolds(request: Input<api.ListHoldsRequest> = {}, options?: CallOptions): Rows<api.Hold> {
    return this.#listRows(orderMethods.listHolds, request, (page) => page.holds, options);
  }

  listItems(request: Input<api.ListItemsRequest> = {}, options?: CallOptions): Rows<api.Item> {
    return this.#listRows(catalogMethods.listItems, request, (page) => page.items, options);
  }

  listAccounts(request: Input<api.ListAccountsRequest> = {}, options?: CallOptions): Rows<api.Account> {
    return this.#listRows(catalogMethods.listAccounts, request, (page) => page.accounts, options);
  }

  listCoupons(request: Input<api.ListCouponsRequest> = {}, options?: CallOptions): Rows<api.Coupon> {
    return this.#listRows(catalogMethods.listCoupons, request, (page) => page.coupons, options);
  }

  /**
   * Yields the orders that change after `afterTs`, and continues on another gateway after a failure. Every change up
   * to a response's `resolvedTs` has been yielded, so store it with the response's effects, and resume from it and
   * `resumeToken`. An order may come again, but never in an earlier state. OUT_OF_RANGE means that the cursor is invalid.
   */
  async *watchOrders(
    request: Input<api.WatchOrdersRequest> = {},
    options?: CallOptions,
  ): Rows<api.WatchOrdersResponse> {
    const method = orderMethods.watchOrders;
    const cursor = parseInput(method.input, request);
    cursor.clusterId ||= unknownClusterId;
    try {
      for await (const response of watchStream(this.#gateways, this.#pending, method, cursor, options?.signal)) {
        cursor.afterTs = response.resolvedTs;
        cursor.resumeToken = response.resumeToken;
        cursor.clusterId = this.clusterId ?? unknownClusterId;
        yield response;
      }
    } catch (error) {
      throw this.#convertCursorError(error);
    }
  }

  /** Yields those of the items that exist, at once, after each change and after a failover. */
  async *watchItems(itemIds: readonly string[], options?: CallOptions): Rows<api.WatchItemsResponse> {
    const method = catalogMethods.watchItems;
    const request = parseInput(method.input, { itemIds });
    for await (const response of watchStream(this.#gateways, this.#pending, method, request, options?.signal)) {
      const isHeartbeat = response.snapshotTs === 0n && response.items.length === 0;
      if (!isHeartbeat) yield response;
    }
  }

  /**
   * Creates up to 10,000 items, and never modifies an existing one. It returns the IDs that existed, which after a
   * retry include those that the earlier send created.
   */
  async createItems(items: readonly Input<api.Item>[], options?: CallOptions): Promise<string[]> {
    return (await this.#invoke("write", catalogMethods.createItems, { items }, options)).existingItemIds;
  }

  /** Like `createItems`, for accounts. */
  async createAccounts(accounts: readonly Input<api.Account>[], options?: CallOptions): Promise<string[]> {
    return (await this.#invoke("write", catalogMethods.createAccounts, { accounts }, options)).existingShopperIds;
  }

  /** Like `createItems`, for coupons. */
  async createCoupons(couponCodes: readonly string[], options?: CallOptions): Promise<string[]> {
    return (await this.#invoke("write", catalogMethods.createCoupons, { couponCodes }, options)).existingCouponCodes;
  }

  /**
   * Permanently stops the unredeemed coupons among up to 10,000. The response lists the others. After a send without
   * an answer, an absent code gives an unknown NOT_FOUND instead, because that send may yet revoke it once it is created.
   */
  async revokeCoupons(couponCodes: readonly string[], options?: CallOptions): Promise<api.RevokeCouponsResponse> {
    const method = catalogMethods.revokeCoupons;
    const request = parseInput(method.input, { couponCodes });
    return this.#caller.runCall("capture", options?.signal, async (call) => {
      const response = await this.#caller.sendWithRetries(call, method, request);
      if (response instanceof Failure || !call.isAmbiguous || response.notFound.length === 0) return response;
      const absent = `${response.notFound.length} of the codes, such as ${JSON.stringify(response.notFound[0])}`;
      return new Failure(Code.NOT_FOUND, `${absent}, do not exist, but an earlier send may yet revoke them`);
    });
  }

  /** Blocks or unblocks the placements of up to 10,000 shoppers, atomically and once per `requestId`. */
  setAccountsBlocked(
    request: Input<api.SetAccountsBlockedRequest>,
    options?: CallOptions,
  ): Promise<api.SetAccountsBlockedResponse> {
    return this.#invoke("write", catalogMethods.setAccountsBlocked, request, options);
  }

  /**
   * Adds `delta` to an item's stock, once per `requestId`. Without `allowShortfall`, a result below zero gives a final
   * FAILED_PRECONDITION.
   */
  adjustStock(request: Input<api.AdjustStockRequest>, options?: CallOptions): Promise<api.AdjustStockResponse> {
    return this.#invoke("write", catalogMethods.adjustStock, request, options);
  }

  /** Like `adjustStock`, for an account's balance. */
  adjustBalance(request: Input<api.AdjustBalanceRequest>, options?: CallOptions): Promise<api.AdjustBalanceResponse> {
    return this.#invoke("write", catalogMethods.adjustBalance, request, options);
  }

  /** Changes the fields that `request` sets, and keeps the others, atomically and once per `requestId`. */
  setAvailability(
    request: Input<api.SetAvailabilityRequest>,
    options?: CallOptions,
  ): Promise<api.SetAvailabilityResponse> {
    return this.#invoke("write", catalogMethods.setAvailability, request, options);
  }

  async #invoke<I extends DescMessage, O extends DescMessage>(
    effect: Effect,
    method: DescMethodUnary<I, O>,
    request: unknown,
    options: CallOptions | undefined,
  ): Promise<MessageShape<O>> {
    const message = parseInput(method.input, request);
    return this.#caller.runCall(effect, options?.signal, (call) => this.#caller.sendWithRetries(call, method, message));
  }

  async *#listRows<I extends Message & PageRequest, O extends Message & Page, Row>(
    method: DescMethodUnary<GenMessage<I>, GenMessage<O>>,
    request: unknown,
    getRows: (page: O) => Row[],
    options: CallOptions | undefined,
  ): Rows<Row> {
    yield* iteratePages(
      parseInput(method.input, request),
      (page) => this.#invoke("read", method, page, options),
      getRows,
    );
  }

  async *#listChanges<I extends Message & PageRequest & { clusterId: string }, O extends Message & Page, Row>(
    method: DescMethodUnary<GenMessage<I>, GenMessage<O>>,
    request: unknown,
    getRows: (page: O) => Row[],
    options: CallOptions | undefined,
  ): Rows<Row> {
    const message = parseInput(method.input, request);
    // For an empty ID, a gateway of c7968569 takes the call's header, which shows nothing about a stored cursor.
    message.clusterId ||= unknownClusterId;
    try {
      yield* this.#listRows(method, message, getRows, options);
    } catch (error) {
      throw this.#convertCursorError(error);
    }
  }

  /** Gives OUT_OF_RANGE to the error of a listing or a watch whose cluster has been replaced. */
  #convertCursorError(error: unknown): unknown {
    if (!(error instanceof JorvikError) || !error.isClusterMismatch || this.clusterId === undefined) return error;
    return new JorvikError(Code.OUT_OF_RANGE, error.message, { isClusterMismatch: true });
  }
}

function getOutcomeOrThrow(response: api.ResolveOrderResponse | api.GetOutcomeResponse): OrderOutcome {
  const outcome = convertOutcome(response);
  if (outcome instanceof Failure) throw outcome.toError();
  return outcome;
}

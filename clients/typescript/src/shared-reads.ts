import { clone, create, type DescMessage, type MessageShape } from "@bufbuild/protobuf";

import { coalescedTimeoutMs, Coalescer } from "./coalescer.js";
import { Code, Failure } from "./errors.js";
import {
  AccountSchema,
  CatalogService,
  CouponSchema,
  type Item,
  ItemSchema,
  OrderSchema,
  OrderService,
  type ReadSnapshotRequest,
  type ReadSnapshotResponse,
} from "./generated/jorvik/v1/order_store_pb.js";
import type { UnaryCaller } from "./unary.js";

const { readSnapshot } = OrderService.method;
const { batchGetItems, getItem } = CatalogService.method;

/** Keeps a full shared message within the limit of 10,000 keys. */
const maxSharedKeyCount = 16;

/**
 * Returns whether `request` is a small, fresh read without holds. A read without keys is not shared, because only its
 * own timestamp has the cluster's tag, which a cursor needs.
 */
export function isSharable(request: ReadSnapshotRequest): boolean {
  const { itemIds, shopperIds, couponCodes, orderIds } = request;
  const keyCount = itemIds.length + shopperIds.length + couponCodes.length + orderIds.length;
  return keyCount > 0 && keyCount <= maxSharedKeyCount && request.snapshotTs === 0n && request.holdKeys.length === 0;
}

export function createReadCoalescer(caller: UnaryCaller): Coalescer<ReadSnapshotRequest, ReadSnapshotResponse> {
  return new Coalescer(
    (call, request) => caller.sendWithRetries(call, readSnapshot, request),
    (requests) => readTogether(caller, requests),
  );
}

/** Shares fresh reads of one item each. Its calls need only the role stock, unlike ReadSnapshot. */
export function createItemCoalescer(caller: UnaryCaller): Coalescer<string, Item> {
  return new Coalescer(
    (call, itemId) => caller.sendWithRetries(call, getItem, create(getItem.input, { itemId })),
    async (itemIds) => {
      const request = create(batchGetItems.input, { itemIds: [...new Set(itemIds)] });
      const response = await caller.sendOnce(batchGetItems, request, coalescedTimeoutMs);
      if (response instanceof Failure) return response;
      const selectItems = indexRows(ItemSchema, response.items, (item) => item.itemId);
      return itemIds.map(
        (id) => selectItems([id])[0] ?? new Failure(Code.NOT_FOUND, `item_id ${JSON.stringify(id)} does not exist`),
      );
    },
  );
}

/** Reads each distinct key once. Its snapshot is requested after every one of the calls began. */
async function readTogether(
  caller: UnaryCaller,
  requests: ReadSnapshotRequest[],
): Promise<ReadSnapshotResponse[] | Failure> {
  const union = create(readSnapshot.input);
  for (const name of ["itemIds", "shopperIds", "couponCodes", "orderIds"] as const) {
    union[name] = [...new Set(requests.flatMap((request) => request[name]))];
  }
  const rows = await caller.sendOnce(readSnapshot, union, coalescedTimeoutMs);
  if (rows instanceof Failure) return rows;
  const selectItems = indexRows(ItemSchema, rows.items, (item) => item.itemId);
  const selectAccounts = indexRows(AccountSchema, rows.accounts, (account) => account.shopperId);
  const selectCoupons = indexRows(CouponSchema, rows.coupons, (coupon) => coupon.couponCode);
  const selectOrders = indexRows(OrderSchema, rows.orders, (order) => order.orderId);
  return requests.map((request) =>
    create(readSnapshot.output, {
      snapshotTs: rows.snapshotTs,
      items: selectItems(request.itemIds),
      accounts: selectAccounts(request.shopperIds),
      coupons: selectCoupons(request.couponCodes),
      orders: selectOrders(request.orderIds),
    }),
  );
}

/** Returns a function that copies the existing rows of some IDs, since callers may modify them. */
function indexRows<Schema extends DescMessage>(
  schema: Schema,
  rows: MessageShape<Schema>[],
  getId: (row: MessageShape<Schema>) => string,
): (ids: string[]) => MessageShape<Schema>[] {
  const rowsById = new Map(rows.map((row) => [getId(row), row]));
  return (ids) =>
    ids.flatMap((id) => {
      const row = rowsById.get(id);
      return row === undefined ? [] : [clone(schema, row)];
    });
}

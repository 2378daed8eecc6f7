export { timestampDate } from "@bufbuild/protobuf/wkt";

export { type CallOptions, JorvikClient } from "./client.js";
export type { ClientOptions } from "./config.js";
export { Code, JorvikError } from "./errors.js";
export * from "./generated/jorvik/v1/order_store_pb.js";
export type { Input } from "./input.js";
export type { OrderOutcome, OrderResult } from "./result.js";
export type { SettlementResult } from "./settlements.js";

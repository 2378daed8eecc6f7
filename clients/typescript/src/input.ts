import { inspect, types } from "node:util";

import {
  create,
  type DescField,
  type DescMessage,
  isMessage,
  type Message,
  type MessageShape,
  ScalarType,
} from "@bufbuild/protobuf";
import { type Timestamp, timestampFromDate, TimestampSchema } from "@bufbuild/protobuf/wkt";

import { Code, JorvikError } from "./errors.js";

/** The fields that a caller must set. Protobuf would send an omitted one as 0 or "". */
const requiredFields = {
  "jorvik.v1.PlaceOrderRequest": ["orderId", "shopperId", "lines", "amount"],
  "jorvik.v1.OrderLine": ["itemId", "quantity"],
  "jorvik.v1.RefundOrderRequest": ["requestId", "orderId"],
  "jorvik.v1.ReleaseOrderRequest": ["requestId", "orderId"],
  "jorvik.v1.ExtendHoldRequest": ["orderId", "expiresAt"],
  "jorvik.v1.ReturnedLine": ["itemId", "quantity"],
  "jorvik.v1.CaptureOrderRequest": ["orderId"],
  "jorvik.v1.CancelOrderRequest": ["orderId"],
  "jorvik.v1.BatchCaptureOrdersRequest": ["orderIds"],
  "jorvik.v1.BatchCancelOrdersRequest": ["orderIds"],
  "jorvik.v1.CreateItemsRequest": ["items"],
  "jorvik.v1.CreateAccountsRequest": ["accounts"],
  "jorvik.v1.CreateCouponsRequest": ["couponCodes"],
  "jorvik.v1.Item": ["itemId", "stock"],
  "jorvik.v1.Account": ["shopperId", "balance"],
  "jorvik.v1.HoldKey": ["shopperId", "orderId"],
  "jorvik.v1.GetItemRequest": ["itemId"],
  "jorvik.v1.BatchGetItemsRequest": ["itemIds"],
  "jorvik.v1.GetOrderRequest": ["orderId"],
  "jorvik.v1.GetSaleSummaryRequest": ["saleId"],
  "jorvik.v1.AdjustStockRequest": ["requestId", "itemId", "delta"],
  "jorvik.v1.AdjustBalanceRequest": ["requestId", "shopperId", "delta"],
  "jorvik.v1.SetAvailabilityRequest": ["requestId", "itemIds"],
  "jorvik.v1.RevokeCouponsRequest": ["couponCodes"],
  "jorvik.v1.SetAccountsBlockedRequest": ["requestId", "shopperIds", "blocked"],
  "google.protobuf.Timestamp": ["seconds"],
} as const;

/** The fields that narrow a listing. Protobuf would send an empty one as no filter, which selects every row. */
const filterFields = {
  "jorvik.v1.ListOrdersRequest": ["shopperId", "itemId", "saleId", "state"],
  "jorvik.v1.ListLedgerEntriesRequest": ["shopperId", "itemId", "orderId"],
} as const;

type FilterKey<M extends Message> = M["$typeName"] extends keyof typeof filterFields
  ? (typeof filterFields)[M["$typeName"]][number]
  : never;

type RequiredKey<M extends Message> = M["$typeName"] extends keyof typeof requiredFields
  ? (typeof requiredFields)[M["$typeName"]][number]
  : never;

type FieldInput<Value> = Value extends bigint
  ? bigint | number
  : Value extends Timestamp
    ? Date | Timestamp
    : Value extends Message
      ? Input<Value>
      : Value extends (infer Element)[]
        ? readonly FieldInput<Element>[]
        : Value;

/** What a caller passes for the message `M`. A 64-bit field takes a bigint or a safe integer, and a time a Date. */
export type Input<M extends Message> = { readonly [Key in keyof M & RequiredKey<M>]: FieldInput<M[Key]> } & {
  readonly [Key in Exclude<keyof M, keyof Message | RequiredKey<M>>]?: M[Key] extends number | bigint
    ? FieldInput<M[Key]>
    : Key extends FilterKey<M>
      ? FieldInput<M[Key]>
      : FieldInput<M[Key]> | undefined;
};

/**
 * Returns a copy of `input` as a message. It throws INVALID_ARGUMENT for whatever protobuf would drop or coerce:
 * an unknown field, a missing required one, an empty filter, a value of another type, or a number that is not an
 * exact integer.
 */
export function parseInput<Schema extends DescMessage>(schema: Schema, input: unknown): MessageShape<Schema> {
  return parseMessage(schema, input, "request") as MessageShape<Schema>;
}

/** Converts the value at `path`, or throws. */
type Parser = (value: unknown, path: string) => unknown;

interface MessageRules {
  fields: Map<string, { parse: Parser; isNumber: boolean; isFilter: boolean }>;
  requiredNames: readonly string[];
}

const rulesBySchema = new Map<DescMessage, MessageRules>();

function getRules(schema: DescMessage): MessageRules {
  let rules = rulesBySchema.get(schema);
  if (rules === undefined) {
    const namesByType: Partial<Record<string, readonly string[]>> = requiredFields;
    const filterNamesByType: Partial<Record<string, readonly string[]>> = filterFields;
    rules = { fields: new Map(), requiredNames: namesByType[schema.typeName] ?? [] };
    for (const field of schema.fields) {
      const isNumber = field.fieldKind === "scalar" && integerRanges.has(field.scalar);
      const isFilter = filterNamesByType[schema.typeName]?.includes(field.localName) ?? false;
      rules.fields.set(field.localName, { parse: createFieldParser(field), isNumber, isFilter });
    }
    rulesBySchema.set(schema, rules);
  }
  return rules;
}

function parseObject(input: unknown, path: string): Record<string, unknown> {
  // The tag excludes null, arrays, maps and promises, whose fields would all be absent.
  if (Object.prototype.toString.call(input) !== "[object Object]") throw createValueError(path, input, "an object");
  return input as Record<string, unknown>;
}

function parseMessage(schema: DescMessage, input: unknown, path: string): Message {
  const values = parseObject(input, path);
  const { fields, requiredNames } = getRules(schema);
  const message: Message & Record<string, unknown> = create(schema);
  for (const name of Object.keys(values)) {
    if (!fields.has(name) && name !== "$typeName" && name !== "$unknown") {
      const expected = [...fields.keys()].join(", ");
      throw new JorvikError(Code.INVALID_ARGUMENT, `${path}.${name} is an unknown field, expected one of ${expected}`);
    }
  }
  for (const [name, field] of fields) {
    const value = values[name];
    // A protobuf message has "" in every field that was omitted.
    if (field.isFilter && name in values && (value === undefined || (value === "" && !isMessage(input, schema)))) {
      throw createValueError(`${path}.${name}`, value, "a value; omit the field to list the rows without this filter");
    }
    // A number that is present but undefined is usually a misspelled property, and 0 would remove a limit.
    if (value !== undefined || (field.isNumber && name in values)) {
      message[name] = field.parse(value, `${path}.${name}`);
    } else if (requiredNames.includes(name)) {
      throw new JorvikError(Code.INVALID_ARGUMENT, `${path}.${name} is required`);
    }
  }
  return message;
}

function createFieldParser(field: DescField): Parser {
  const parseElement = createElementParser(field);
  if (field.fieldKind === "map") return createMapParser(parseElement);
  if (field.fieldKind !== "list") return parseElement;
  return (value, path) => {
    if (!Array.isArray(value)) throw createValueError(path, value, "an array");
    const elements: unknown[] = [];
    // Unlike map, the loop visits the holes of a sparse array.
    for (let index = 0; index < value.length; index++) elements.push(parseElement(value[index], `${path}[${index}]`));
    return elements;
  };
}

function createMapParser(parseValue: Parser): Parser {
  return (input, path) =>
    Object.fromEntries(
      Object.entries(parseObject(input, path)).map(([key, value]) => [
        parseString(key, `a key of ${path}`) as string,
        parseValue(value, `${path}[${JSON.stringify(key)}]`),
      ]),
    );
}

function createElementParser(field: DescField): Parser {
  const { message: schema, enum: enumSchema, scalar } = field;
  if (schema?.typeName === TimestampSchema.typeName) return parseTimestamp;
  if (schema !== undefined) return (value, path) => parseMessage(schema, value, path);
  if (enumSchema !== undefined) {
    return createCheck(`a value of ${enumSchema.name}`, (value) =>
      enumSchema.values.some(({ number }) => number === value),
    );
  }
  if (scalar === ScalarType.BOOL) return createCheck("a boolean", (value) => typeof value === "boolean");
  if (scalar === ScalarType.STRING) return parseString;
  const range = integerRanges.get(scalar);
  if (range !== undefined) return createIntegerParser(range);
  return (_, path) => {
    throw new JorvikError(Code.INVALID_ARGUMENT, `${path} has a type that this client does not support`);
  };
}

function createCheck(expected: string, isValid: (value: unknown) => boolean): Parser {
  return (value, path) => {
    if (!isValid(value)) throw createValueError(path, value, expected);
    return value;
  };
}

// UTF-8 encoding replaces every lone surrogate with U+FFFD, so two different IDs would become one.
const parseString = createCheck("a well-formed string", (value) => typeof value === "string" && value.isWellFormed());

function parseTimestamp(value: unknown, path: string): Message {
  if (!types.isDate(value)) return parseMessage(TimestampSchema, value, path);
  if (Number.isNaN(value.getTime())) throw createValueError(path, value, "a valid Date");
  return timestampFromDate(value);
}

interface IntegerRange {
  min: bigint;
  max: bigint;
  convert: (value: number | bigint) => number | bigint;
}

const integerRanges = new Map<ScalarType, IntegerRange>([
  [ScalarType.INT32, { min: -(2n ** 31n), max: 2n ** 31n - 1n, convert: Number }],
  [ScalarType.UINT32, { min: 0n, max: 2n ** 32n - 1n, convert: Number }],
  [ScalarType.INT64, { min: -(2n ** 63n), max: 2n ** 63n - 1n, convert: BigInt }],
  [ScalarType.UINT64, { min: 0n, max: 2n ** 64n - 1n, convert: BigInt }],
]);

function createIntegerParser({ min, max, convert }: IntegerRange): Parser {
  return (value, path) => {
    if (typeof value !== "bigint" && (typeof value !== "number" || !Number.isSafeInteger(value))) {
      throw createValueError(
        path,
        value,
        Number.isInteger(value) ? "a bigint, because it may be rounded" : "an integer",
      );
    }
    if (value < min || value > max) throw createValueError(path, value, `${min} to ${max}`);
    return convert(value);
  };
}

function createValueError(path: string, value: unknown, expected: string): JorvikError {
  const actual = inspect(value, { depth: 0, maxStringLength: 64, maxArrayLength: 4 });
  return new JorvikError(Code.INVALID_ARGUMENT, `${path} is ${actual}, expected ${expected}`);
}

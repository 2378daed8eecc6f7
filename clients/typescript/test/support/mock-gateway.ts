import type { TestContext } from "node:test";
import { promisify } from "node:util";

import {
  create,
  type DescMessage,
  type DescMethodUnary,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { EmptySchema, Int32ValueSchema } from "@bufbuild/protobuf/wkt";
import {
  type handleBidiStreamingCall,
  type handleServerStreamingCall,
  type handleUnaryCall,
  Metadata,
  Server,
  ServerCredentials,
  type ServerDuplexStream,
} from "@grpc/grpc-js";

import {
  Code,
  OrderService,
  OrderState,
  OutcomeStatus,
  type PlaceOrderRequest,
  type PlaceOrdersRequest,
  type PlaceOrdersResponseSchema,
  type WatchOrdersRequest,
  type WatchOrdersResponseSchema,
} from "../../src/index.js";

type OrderStream = ServerDuplexStream<PlaceOrdersRequest, MessageInitShape<typeof PlaceOrdersResponseSchema>>;

type FeedHandler = handleServerStreamingCall<WatchOrdersRequest, MessageInitShape<typeof WatchOrdersResponseSchema>>;

/** A code answers the order, and OK commits it. "ignore" gives no result. */
type OrderHandler = (order: PlaceOrderRequest, stream: OrderStream) => Code | "ignore" | Promise<Code>;

/** A gateway whose answers a test selects, for sequences of failures that a real cluster gives only by chance. */
export class MockGateway {
  address = "";
  ignoresHealthChecks = false;
  handleOrder: OrderHandler = () => Code.OK;
  /** The orders of each message. */
  readonly batches: PlaceOrderRequest[][] = [];
  readonly #server = new Server();

  static async start(t: TestContext, host = "127.0.0.1", port = 0): Promise<MockGateway> {
    const gateway = new MockGateway();
    const server = gateway.#server;
    gateway.#serveHealth();
    gateway.#serveOrders();
    const bind = promisify(server.bindAsync.bind(server));
    gateway.address = `${host}:${await bind(`${host}:${port}`, ServerCredentials.createInsecure())}`;
    t.after(() => {
      gateway.stop();
    });
    return gateway;
  }

  get orders(): PlaceOrderRequest[] {
    return this.batches.flat();
  }

  stop(): void {
    this.#server.forceShutdown();
  }

  /** `handle` returns a response, or the code of an error. */
  serveMethod<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    handle: (request: MessageShape<I>) => MessageInitShape<O> | Code,
  ): void {
    const handler: handleUnaryCall<MessageShape<I>, MessageInitShape<O>> = ({ request }, respond) => {
      const response = handle(request);
      if (typeof response === "number") respond({ code: response, details: "mock error" });
      else respond(null, response);
    };
    this.#register(`/${method.parent.typeName}/${method.name}`, method, handler, "unary");
  }

  serveFeed(handler: FeedHandler): void {
    this.#register("/jorvik.v1.OrderService/WatchOrders", OrderService.method.watchOrders, handler, "serverStream");
  }

  #serveHealth(): void {
    const handler: handleUnaryCall<unknown, { value: number }> = (call, respond) => {
      if (this.ignoresHealthChecks) return;
      const header = new Metadata();
      header.set("jorvik-cluster-id", "00000000000000aa");
      call.sendMetadata(header);
      respond(null, { value: 1 });
    };
    this.#register("/grpc.health.v1.Health/Check", { input: EmptySchema, output: Int32ValueSchema }, handler, "unary");
  }

  #serveOrders(): void {
    const handler = (stream: OrderStream) => {
      let sequence = 0n;
      stream.on("data", ({ orders }: PlaceOrdersRequest) => {
        this.batches.push(orders);
        for (const order of orders) void this.#answerOrder(stream, order, sequence++);
      });
    };
    this.#register("/jorvik.v1.OrderService/PlaceOrders", OrderService.method.placeOrders, handler, "bidi");
  }

  async #answerOrder(stream: OrderStream, order: PlaceOrderRequest, sequence: bigint): Promise<void> {
    const errorCode = await this.handleOrder(order, stream);
    if (errorCode === "ignore") return;
    // The timestamp identifies the order, and does not fit in a number.
    const outcome = { status: OutcomeStatus.COMMITTED, commitTs: 2n ** 63n + order.amount };
    const result = errorCode === Code.OK ? { outcome, state: OrderState.HELD } : { errorCode };
    stream.write({ results: [{ sequence, ...result }] });
  }

  #register<Request, Response>(
    path: string,
    { input, output }: { input: DescMessage; output: DescMessage },
    handler:
      | handleUnaryCall<Request, Response>
      | handleBidiStreamingCall<Request, Response>
      | handleServerStreamingCall<Request, Response>,
    type: "unary" | "bidi" | "serverStream",
  ): void {
    const encode = (response: Response) =>
      Buffer.from(toBinary(output, create(output, response as MessageInitShape<DescMessage>)));
    this.#server.register(path, handler, encode, (bytes) => fromBinary(input, bytes) as Request, type);
  }
}

import { isIP } from "node:net";
import { checkServerIdentity } from "node:tls";

import {
  type DescMessage,
  type DescMethodBiDiStreaming,
  type DescMethodServerStreaming,
  type DescMethodUnary,
  fromBinary,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { Int32ValueSchema } from "@bufbuild/protobuf/wkt";
import {
  type ChannelCredentials,
  type ChannelOptions,
  Client,
  type ClientDuplexStream,
  type ClientReadableStream,
  type ClientUnaryCall,
  connectivityState,
  credentials,
  Metadata,
  type StatusObject,
} from "@grpc/grpc-js";

import { clusterIdHeader, createMismatchFailure, isClusterRefusal, unknownClusterId } from "./cluster-pin.js";
import { type Address, type Config, formatAddress } from "./config.js";
import { Code, Failure } from "./errors.js";
import { GatewayShare } from "./gateway-share.js";
import { ProgressCredentials } from "./reply-progress.js";

const channelOptions: ChannelOptions = {
  // gRPC would silently resend a call that ends with REFUSED_STREAM, which HAProxy also gives after forwarding it.
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.max_receive_message_length": -1,
  "grpc.keepalive_time_ms": 10_000,
  "grpc.keepalive_timeout_ms": 5000,
  "grpc.initial_reconnect_backoff_ms": 50,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc-node.flow_control_window": 16 << 20,
};

/** Matches grpc-js's own errors for a broken call. Their codes are INTERNAL or even those of refusals. */
const brokenCallPattern =
  /^(Received RST_STREAM|Bandwidth exhausted|Protocol not secure|No message received|Too many responses|Write error|Failed to start HTTP\/2)/;

/** grpc.health.v1.HealthCheckResponse has the wire format of an Int32Value, with this value for SERVING. */
const servingStatus = 1;

/** What a gateway needs to know of the client's other gateways. */
export interface GatewayPeers {
  readonly clusterId: string | undefined;
  hasAlternative(gateway: Gateway): boolean;
}

/** The connection to one gateway, and its health. */
export class Gateway {
  readonly address: string;
  readonly share = new GatewayShare();
  /** A preference in the selection of a gateway, never a requirement. */
  isAvailable = true;
  /** Its host name no longer lists it, and lists another gateway that is available. */
  isAvoided = false;
  isClosed = false;
  /** Set by every response, and cleared by `monitorHealth`. */
  hasResponded = false;
  /** The orders and unary calls that are queued or in flight. */
  requestCount = 0;
  watchCount = 0;

  readonly #config: Config;
  readonly #peers: GatewayPeers;
  readonly #client: Client;
  readonly #credentials: ProgressCredentials;
  readonly #activeCalls = new Set<ClientUnaryCall>();
  readonly #pinnedCalls = new WeakSet<ClientUnaryCall>();
  #connection: Promise<Failure | undefined> | undefined;
  #healthCheck: Promise<string | undefined> | undefined;
  /** The reason for which the last health check could not connect. */
  #connectionError = "";

  /** `address` has an IP address. `name` is the configured address that resolved to it, which TLS verifies. */
  constructor(config: Config, peers: GatewayPeers, address: Address, name: Address) {
    this.address = formatAddress(address);
    this.#config = config;
    this.#peers = peers;
    this.#credentials = new ProgressCredentials(createCredentials(config, name.host));
    this.#client = new Client(`ipv${isIP(address.host)}:${this.address}`, this.#credentials, {
      ...channelOptions,
      "grpc.default_authority": formatAddress(name),
      // This is only the TLS server name indication. grpc-js would pass an IP address, which Node.js 26 refuses.
      "grpc.ssl_target_name_override": isIP(name.host) === 0 ? name.host : "jorvik.invalid",
    });
  }

  get isSelectable(): boolean {
    return this.isAvailable && !this.isAvoided && !this.isClosed;
  }

  get isInUse(): boolean {
    return this.requestCount + this.watchCount > 0;
  }

  get isConnected(): boolean {
    return this.#client.getChannel().getConnectivityState(false) === connectivityState.READY;
  }

  /** Waits for a connection. Requests start only afterwards, so a failure proves that they were not sent. */
  connect(): Promise<Failure | undefined> {
    this.#connection ??= this.#waitForConnection().finally(() => (this.#connection = undefined));
    return this.#connection;
  }

  async #waitForConnection(): Promise<Failure | undefined> {
    const channel = this.#client.getChannel();
    const deadline = Date.now() + this.#config.failoverTimeoutMs;
    while (!this.isClosed) {
      const state = channel.getConnectivityState(true);
      if (state === connectivityState.READY) return undefined;
      if (state === connectivityState.TRANSIENT_FAILURE || Date.now() >= deadline) break;
      await new Promise((resolve) => {
        channel.watchConnectivityState(state, deadline, resolve);
      });
    }
    this.isAvailable = false;
    return new Failure(Code.UNAVAILABLE, this.describeFailure());
  }

  describeFailure(): string {
    return `gateway ${this.address}: ${this.#connectionError || "not connected to a cluster"}`;
  }

  /** Sends a request once. `deadline` is in the time of `performance.now()`. Silence does not cancel a pinned call. */
  sendCall<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    request: Uint8Array,
    deadline: number,
    isPinned = false,
  ): { result: Promise<MessageShape<O> | Failure>; cancel: () => void } {
    let call: ClientUnaryCall;
    const sentAt = performance.now();
    this.requestCount++;
    const result = new Promise<MessageShape<O> | Failure>((resolve) => {
      call = this.#client.makeUnaryRequest(
        getPath(method),
        wrapBytes,
        (bytes) => fromBinary(method.output, bytes),
        request,
        this.#createMetadata(),
        { deadline: Date.now() + Math.ceil(deadline - performance.now()) },
        (error, response) => {
          this.requestCount--;
          this.hasResponded ||= error === null;
          if (error === null) this.share.recordOutcome("call", performance.now() - sentAt);
          resolve(error === null ? (response as MessageShape<O>) : this.convertStatus(error));
        },
      );
      this.#trackCall(call);
      if (isPinned) this.#pinnedCalls.add(call);
    });
    return {
      result,
      cancel: () => {
        call.cancel();
      },
    };
  }

  openDuplexStream<I extends DescMessage, O extends DescMessage>(
    method: DescMethodBiDiStreaming<I, O>,
  ): ClientDuplexStream<Uint8Array, MessageShape<O>> {
    const decode = (bytes: Buffer) => fromBinary(method.output, bytes);
    return this.#trackCall(
      this.#client.makeBidiStreamRequest(getPath(method), wrapBytes, decode, this.#createMetadata()),
    );
  }

  openServerStream<I extends DescMessage, O extends DescMessage>(
    method: DescMethodServerStreaming<I, O>,
    request: MessageShape<I>,
  ): ClientReadableStream<MessageShape<O>> {
    const decode = (bytes: Buffer) => fromBinary(method.output, bytes);
    const metadata = this.#createMetadata();
    metadata.set("jorvik-heartbeat", "1");
    const bytes = toBinary(method.input, request);
    return this.#trackCall(this.#client.makeServerStreamRequest(getPath(method), wrapBytes, decode, bytes, metadata));
  }

  /** Returns the failure of a send, with the code that says what is known of its effect. */
  convertStatus(status: StatusObject): Failure {
    const message = `gateway ${this.address}: ${status.details}`;
    if (isClusterRefusal(status)) {
      this.isAvailable = false;
      const code = this.#peers.hasAlternative(this) ? Code.RESOURCE_EXHAUSTED : Code.PERMISSION_DENIED;
      return createMismatchFailure(code, message);
    }
    if (status.code === Code.OK || status.code === Code.CANCELLED) {
      return new Failure(Code.UNAVAILABLE, `gateway ${this.address} closed the stream or stopped responding`);
    }
    if (brokenCallPattern.test(status.details)) return new Failure(Code.UNAVAILABLE, message);
    return new Failure(status.code, status.details);
  }

  /**
   * Distinguishes an unresponsive gateway from a slow order, which may wait many seconds for a shard.
   * It sends no health check to a gateway that is idle or responding, unless its share is paused.
   */
  monitorHealth(): void {
    if (this.#healthCheck !== undefined) return;
    const isSilent = !this.hasResponded && this.isInUse;
    this.hasResponded = false;
    if (!this.isAvailable || this.share.isPaused || isSilent) void this.checkHealth();
  }

  /** Updates `isAvailable`, and returns the ID of the gateway's cluster if it reports one. */
  checkHealth(): Promise<string | undefined> {
    this.#healthCheck ??= this.#sendHealthCheck().finally(() => (this.#healthCheck = undefined));
    return this.#healthCheck;
  }

  #sendHealthCheck(): Promise<string | undefined> {
    if (this.isClosed) return Promise.resolve(undefined);
    return new Promise((resolve) => {
      let clusterId: string | undefined;
      const hasProgress = this.#credentials.measureProgress();
      const call = this.#client.makeUnaryRequest(
        "/grpc.health.v1.Health/Check",
        wrapBytes,
        (bytes) => fromBinary(Int32ValueSchema, bytes).value === servingStatus,
        new Uint8Array(),
        // The remaining quarter of failoverTimeoutMs is for noticing the silence.
        { deadline: Date.now() + Math.ceil(0.75 * this.#config.failoverTimeoutMs) },
        (error, isServing) => {
          this.#connectionError = error?.details ?? "";
          const isOwnCluster = clusterId !== undefined && clusterId === (this.#peers.clusterId ?? clusterId);
          if (error?.code === Code.DEADLINE_EXCEEDED) this.#handleSilence(hasProgress());
          else this.isAvailable = isServing === true && isOwnCluster;
          resolve(clusterId);
        },
      );
      call.on("metadata", (metadata: Metadata) => {
        clusterId = metadata
          .get(clusterIdHeader)
          .map(String)
          .find((id) => id !== unknownClusterId);
      });
    });
  }

  #handleSilence(hasProgress: boolean): void {
    if (this.hasResponded || hasProgress) return;
    this.isAvailable = false;
    // Without an alternative, resending would only add load to the same gateway.
    if (this.#peers.hasAlternative(this)) this.#cancelCalls();
  }

  close(): void {
    this.isClosed = true;
    this.#cancelCalls();
    this.#client.close();
  }

  #cancelCalls(): void {
    for (const call of this.#activeCalls) if (this.isClosed || !this.#pinnedCalls.has(call)) call.cancel();
  }

  #trackCall<ActiveCall extends ClientUnaryCall>(call: ActiveCall): ActiveCall {
    this.#activeCalls.add(call);
    call.on("status", () => this.#activeCalls.delete(call));
    // Each error also arrives as a status, and an error event without a listener would end the process.
    call.on("error", () => undefined);
    return call;
  }

  #createMetadata(): Metadata {
    const metadata = new Metadata();
    metadata.set(clusterIdHeader, this.#peers.clusterId ?? unknownClusterId);
    if (this.#config.token !== "") metadata.set("authorization", `Bearer ${this.#config.token}`);
    return metadata;
  }
}

function createCredentials({ secureContext }: Config, host: string): ChannelCredentials {
  if (secureContext === undefined) return credentials.createInsecure();
  return credentials.createFromSecureContext(secureContext, {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
}

function getPath(method: { parent: { typeName: string }; name: string }): string {
  return `/${method.parent.typeName}/${method.name}`;
}

function wrapBytes(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength);
}

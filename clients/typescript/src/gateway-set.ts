import { Balancer } from "./balancer.js";
import { createMismatchFailure } from "./cluster-pin.js";
import type { Config } from "./config.js";
import { Code, Failure } from "./errors.js";
import { Gateway, type GatewayPeers } from "./gateway.js";
import type { RequestKind } from "./gateway-share.js";
import { Host } from "./host.js";

/** A client's gateways, and the one cluster that it stays with. */
export class GatewaySet implements GatewayPeers {
  /** It never changes once it is set, and no request is sent before. */
  clusterId: string | undefined;
  readonly #hosts: Host[];
  readonly #balancer = new Balancer<Gateway>();
  #gateways: Gateway[] = [];
  #survey: Promise<Failure | undefined> | undefined;
  #isClosed = false;

  constructor(config: Config) {
    this.#hosts = config.addresses.map(
      (name) =>
        new Host(name, (ip) => {
          if (this.#isClosed) return undefined;
          const gateway = new Gateway(config, this, { host: ip, port: name.port }, name);
          // It is preferred only once a health check has shown that it serves the client's cluster.
          gateway.isAvailable = false;
          this.#gateways.push(gateway);
          return gateway;
        }),
    );
  }

  /** Asks every gateway for its cluster, and sets `clusterId` if all that answer agree. */
  surveyGateways(): Promise<Failure | undefined> {
    this.#survey ??= this.#adoptCluster().finally(() => (this.#survey = undefined));
    return this.#survey;
  }

  async #adoptCluster(): Promise<Failure | undefined> {
    await Promise.all(this.#hosts.map((host) => host.firstLookup));
    const answers = await Promise.all(
      this.#gateways.map(async (gateway) => ({ address: gateway.address, id: await gateway.checkHealth() })),
    );
    const first = answers.find(({ id }) => id !== undefined);
    if (first?.id === undefined) return this.#createUnavailableFailure();
    const other = answers.find(({ id }) => id !== undefined && id !== first.id);
    if (other?.id !== undefined) {
      const clusters = `${first.address} serves cluster ${first.id}, and ${other.address} serves cluster ${other.id}`;
      return createMismatchFailure(Code.PERMISSION_DENIED, `${clusters}; list the gateways of one cluster`);
    }
    this.clusterId ??= first.id;
    return undefined;
  }

  /** Returns `previous` only if no other is available, and an unavailable gateway only if all are. */
  selectGateway(previous: Gateway | undefined, kind: RequestKind): Gateway | Failure {
    const selected = this.#balancer.selectGateway(this.#gateways, performance.now(), kind, previous);
    if (selected !== undefined) return selected;
    if (previous?.isSelectable) return previous;
    const listed = this.#gateways.filter((gateway) => !gateway.isAvoided);
    return listed[Math.floor(Math.random() * listed.length)] ?? this.#createUnavailableFailure();
  }

  /** Returns a connected gateway. After a failure, nothing has been sent. */
  async connectGateway(previous: Gateway | undefined, kind: RequestKind = "call"): Promise<Gateway | Failure> {
    const surveyFailure = this.clusterId === undefined ? await this.surveyGateways() : undefined;
    const gateway = surveyFailure ?? this.selectGateway(previous, kind);
    if (gateway instanceof Failure || gateway.isConnected) return gateway;
    return (await gateway.connect()) ?? gateway;
  }

  hasAlternative(gateway: Gateway): boolean {
    return this.#gateways.some((other) => other !== gateway && other.isSelectable);
  }

  maintainGateways(now: number): void {
    for (const host of this.#hosts) host.maintainGateways(now);
    this.#gateways = this.#gateways.filter((gateway) => !gateway.isClosed);
    // Until then only the survey checks health, so that it sees all gateways at one time.
    if (this.clusterId === undefined) return;
    for (const gateway of this.#gateways) gateway.monitorHealth();
  }

  close(): void {
    this.#isClosed = true;
    for (const gateway of this.#gateways) gateway.close();
  }

  #createUnavailableFailure(): Failure {
    const causes = [
      ...this.#hosts.map((host) => host.lookupError).filter((error) => error !== ""),
      ...this.#gateways.map((gateway) => gateway.describeFailure()),
    ];
    return new Failure(Code.UNAVAILABLE, causes.join("; "));
  }
}

import dns from "node:dns/promises";
import { isIP } from "node:net";

import type { Address } from "./config.js";
import type { Gateway } from "./gateway.js";

/** It applies while the host has an available gateway. Otherwise the delay doubles from the minimum to the maximum. */
const lookupIntervalMs = 30_000;
const minLookupDelayMs = 250;
const maxLookupDelayMs = 5000;

/** Keeps one gateway for each IP address of one of the configured addresses. */
export class Host {
  /** By IP address. */
  readonly gateways = new Map<string, Gateway>();
  /** Settles once the first lookup has succeeded or failed. */
  readonly firstLookup: Promise<void>;
  lookupError = "";
  #listedIps: string[] = [];
  #lookupEndTime = Infinity;
  #retryDelayMs = minLookupDelayMs;

  /** `createGateway` returns undefined once the client is closed. */
  constructor(
    readonly address: Address,
    readonly createGateway: (ip: string) => Gateway | undefined,
  ) {
    this.firstLookup = this.#resolveName();
  }

  /** Repeats the lookup when it is due, and closes each gateway that the name has dropped after its last request. */
  maintainGateways(now: number): void {
    if (isIP(this.address.host) !== 0) return;
    const isAvailable = this.#listedIps.some((ip) => this.gateways.get(ip)?.isAvailable);
    for (const [ip, gateway] of this.gateways) {
      gateway.isAvoided = !this.#listedIps.includes(ip) && (isAvailable || !gateway.isConnected);
      if (gateway.isAvoided && !gateway.isInUse) {
        gateway.close();
        this.gateways.delete(ip);
      }
    }
    if (now - this.#lookupEndTime >= (isAvailable ? lookupIntervalMs : this.#retryDelayMs)) {
      this.#retryDelayMs = isAvailable ? minLookupDelayMs : Math.min(2 * this.#retryDelayMs, maxLookupDelayMs);
      void this.#resolveName();
    }
  }

  /** A failed lookup changes no gateway. */
  async #resolveName(): Promise<void> {
    this.#lookupEndTime = Infinity;
    try {
      this.#listedIps = (await dns.lookup(this.address.host, { all: true })).map(({ address }) => address);
      this.lookupError = "";
    } catch (error) {
      this.lookupError = String(error);
    }
    this.#lookupEndTime = performance.now();
    for (const ip of this.#listedIps) {
      const gateway = this.gateways.get(ip) ?? this.createGateway(ip);
      if (gateway !== undefined) this.gateways.set(ip, gateway);
    }
  }
}

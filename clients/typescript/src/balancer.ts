import { GatewayShare, minShare, type RequestKind } from "./gateway-share.js";

// This is the rule of internal/serving/balancer, which journal/gateway-selection.md describes.

const comparisonIntervalMs = 50;
/** A client uses `minActiveCount` gateways, or one for every `requestsPerGateway` open requests. */
const minActiveCount = 3;
const requestsPerGateway = 512;
/** The least time between a change of the number of active gateways and its next decrease. */
const shrinkIntervalMs = 1000;
/** So often a standby that is as good replaces one active gateway, so that a new or recovered one gets traffic. */
const rotationIntervalMs = 10_000;
/** Each standby gets `minShare` of the requests as probes, and all of them at most this fraction. */
const maxProbeFraction = 1 / 64;
/** A gateway below this share gets only the kind of request that shows its recovery. */
const minUnmeasuredShare = 1 / 8;
/** Unary calls are measured only after this time without orders, because their latency depends on their kind. */
const orderTimeoutMs = 1000;

export interface BalancedGateway {
  readonly share: GatewayShare;
  /** The orders and unary calls that are queued or in flight. */
  readonly requestCount: number;
  readonly isSelectable: boolean;
}

const drawIndex = (length: number) => Math.floor(Math.random() * length);

/** One client's choice among gateways. */
export class Balancer<Gateway extends BalancedGateway> {
  #active: Gateway[] = [];
  #standby: Gateway[] = [];
  #activeCount = minActiveCount;
  #measuredKind: RequestKind = "call";
  #comparedAt = -Infinity;
  #resizedAt = -Infinity;
  #lastOrderAt = -Infinity;
  #rotatedAt: number | undefined;

  /** Returns a selectable one of `gateways` other than `excluded`, if there is any. */
  selectGateway(gateways: readonly Gateway[], now: number, kind: RequestKind, excluded?: Gateway): Gateway | undefined {
    if (now - this.#comparedAt >= comparisonIntervalMs) this.#compareGateways(gateways, now);
    const isUsable = (gateway: Gateway) => gateway !== excluded && gateway.isSelectable;
    if (kind === this.#measuredKind && Math.random() < Math.min(this.#standby.length * minShare, maxProbeFraction)) {
      const probed = this.#standby[drawIndex(this.#standby.length)];
      if (probed?.requestCount === 0 && !probed.share.isPaused && isUsable(probed)) return probed;
    }
    let selected: Gateway | undefined;
    for (let offset = 0, start = drawIndex(this.#active.length); offset < this.#active.length; offset++) {
      const candidate = this.#active[(start + offset) % this.#active.length];
      if (candidate === undefined || !isUsable(candidate) || !candidate.share.drawCandidacy()) continue;
      if (kind !== this.#measuredKind && candidate.share.value < minUnmeasuredShare) continue;
      if (selected !== undefined) return candidate.requestCount < selected.requestCount ? candidate : selected;
      selected = candidate;
    }
    return selected ?? rankGateways(gateways.filter(isUsable), (gateway) => gateway.share.value)[0];
  }

  #compareGateways(gateways: readonly Gateway[], now: number): void {
    this.#comparedAt = now;
    if (gateways.some((gateway) => gateway.share.hasOrderResults)) this.#lastOrderAt = now;
    const kind = now - this.#lastOrderAt > orderTimeoutMs ? "call" : "order";
    GatewayShare.updateShares(gateways, now, kind === this.#measuredKind ? kind : undefined);
    this.#measuredKind = kind;
    const requestCount = gateways.reduce((sum, gateway) => sum + gateway.requestCount, 0);
    const busyCount = Math.min(Math.floor(requestCount / requestsPerGateway), gateways.length);
    const neededCount = Math.max(busyCount, minActiveCount);
    if (neededCount >= this.#activeCount || now - this.#resizedAt >= shrinkIntervalMs) {
      this.#activeCount = Math.max(neededCount, this.#activeCount - 1);
      this.#resizedAt = now;
    }
    this.#chooseActive(gateways, now);
  }

  #chooseActive(gateways: readonly Gateway[], now: number): void {
    // An active gateway keeps its rank against a standby with less than twice its share.
    const getPriority = (gateway: Gateway) => gateway.share.value * (this.#active.includes(gateway) ? 1.99 : 1);
    const selectable = gateways.filter((gateway) => gateway.isSelectable);
    const ranked = rankGateways(selectable, getPriority);
    const [last, next] = ranked.slice(this.#activeCount - 1);
    if (now - (this.#rotatedAt ??= now) >= rotationIntervalMs) {
      this.#rotatedAt = now;
      if (last && next && next.share.value >= last.share.value) ranked.splice(this.#activeCount - 1, 2, next, last);
    }
    this.#active = ranked.slice(0, this.#activeCount);
    this.#standby = ranked.slice(this.#activeCount);
  }
}

/** Sorts by descending priority. Equals are ordered at random, so clients choose differently. */
function rankGateways<Gateway>(gateways: readonly Gateway[], getPriority: (gateway: Gateway) => number): Gateway[] {
  return gateways
    .map((gateway) => ({ gateway, priority: getPriority(gateway), tieBreaker: Math.random() }))
    .sort((a, b) => b.priority - a.priority || a.tieBreaker - b.tieBreaker)
    .map(({ gateway }) => gateway);
}

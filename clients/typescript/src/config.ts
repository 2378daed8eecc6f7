import { BlockList, isIP } from "node:net";
import { createSecureContext, type SecureContext, type SecureContextOptions } from "node:tls";
import { inspect } from "node:util";

/** Configures a JorvikClient. Only `addresses` is required. */
export interface ClientOptions {
  /** The gRPC addresses of gateways, as HOST:PORT. Each IP address of a name is one gateway. */
  readonly addresses: readonly string[];
  /** Enables TLS. `{}` trusts Node.js's certificate authorities, and `{ ca }` a cluster's own. */
  readonly tls?: SecureContextOptions | undefined;
  /** The bearer token, if the gateways require one. Without `tls` it is sent only over loopback. */
  readonly token?: string | undefined;
  /**
   * Sends `token` without TLS to any address, which saves certificates. It is off because anyone on the path can
   * then copy the token. Turn it on if the network is isolated or encrypts by itself. See journal/tokens.md.
   */
  readonly allowPlaintextToken?: boolean | undefined;
  /** Bounds each order, call or page, including its retries. The default is 30,000. */
  readonly timeoutMs?: number | undefined;
  /** Requests leave a gateway that answers neither them nor health checks for this long. The default is 1,000. */
  readonly failoverTimeoutMs?: number | undefined;
  /** Bounds memory: further orders are refused with RESOURCE_EXHAUSTED. The default is 262,144. */
  readonly maxPendingOrders?: number | undefined;
}

export interface Address {
  readonly host: string;
  readonly port: number;
}

export interface Config {
  readonly addresses: readonly Address[];
  /** Undefined for plaintext. */
  readonly secureContext: SecureContext | undefined;
  readonly token: string;
  readonly timeoutMs: number;
  readonly failoverTimeoutMs: number;
  readonly maxPendingOrders: number;
}

/** Applies the defaults. It throws a TypeError for an unknown or invalid option. */
export function parseOptions(options: ClientOptions): Config {
  const {
    addresses,
    tls,
    token = "",
    allowPlaintextToken,
    timeoutMs = 30_000,
    failoverTimeoutMs = 1000,
    maxPendingOrders = 2 ** 18,
    ...unknownOptions
  } = options;
  const [unknownName] = Object.keys(unknownOptions);
  if (unknownName !== undefined) throw new TypeError(`${unknownName} is an unknown option`);
  if (!Array.isArray(addresses) || addresses.length === 0) {
    throw new TypeError(`addresses is ${inspect(addresses)}, expected an array of one or more HOST:PORT`);
  }
  for (const [name, value] of Object.entries({ timeoutMs, failoverTimeoutMs, maxPendingOrders })) {
    if (!Number.isInteger(value) || value < 1 || value >= 2 ** 31) {
      throw new TypeError(`${name} is ${inspect(value)}, expected a positive 32-bit integer`);
    }
  }
  if (!/^[!-~]*$/.test(token)) throw new TypeError("token has white space or a character that is not ASCII");
  const parsedAddresses = addresses.map(parseAddress);
  const remote = parsedAddresses.find(({ host }) => !isLoopback(host));
  if (token !== "" && !tls && allowPlaintextToken !== true && remote !== undefined) {
    throw new TypeError(
      `refusing to send the token without TLS to ${formatAddress(remote)}, which is not a loopback address; ` +
        "set tls or allowPlaintextToken",
    );
  }
  return {
    addresses: parsedAddresses,
    secureContext: tls ? createSecureContext(tls) : undefined,
    token,
    timeoutMs,
    failoverTimeoutMs,
    maxPendingOrders,
  };
}

function parseAddress(address: string): Address {
  const [, ipv6Host, otherHost, digits] = /^(?:\[([\da-f:.]+)\]|([\w.-]+)):(\d+)$/i.exec(address) ?? [];
  const host = ipv6Host ?? otherHost;
  const port = Number(digits);
  if (host === undefined || port < 1 || port > 65_535) {
    throw new TypeError(`addresses has ${inspect(address)}, expected HOST:PORT`);
  }
  return { host, port };
}

export function formatAddress({ host, port }: Address): string {
  return isIP(host) === 6 ? `[${host}]:${port}` : `${host}:${port}`;
}

function isLoopback(host: string): boolean {
  const loopback = new BlockList();
  loopback.addSubnet("127.0.0.0", 8);
  loopback.addAddress("::1", "ipv6");
  return host.toLowerCase() === "localhost" || loopback.check(host, isIP(host) === 6 ? "ipv6" : "ipv4");
}

import type { Socket } from "node:net";

import { type CallCredentials, ChannelCredentials, type ChannelOptions, type experimental } from "@grpc/grpc-js";

/** Exceeds the reply to a health check, and a load balancer's error page. */
const minProgressBytes = 1 << 10;

/**
 * Credentials that show whether a large reply is arriving. On a slow link that takes longer than a health check, whose
 * answer waits behind the reply. grpc-js reports only whole messages, and only credentials see its socket.
 */
export class ProgressCredentials extends ChannelCredentials {
  #socket: Socket | undefined;

  constructor(readonly inner: ChannelCredentials) {
    super();
  }

  /**
   * Returns a function that reports whether replies have arrived since this call. A proxy itself answers pings and
   * updates windows, but with fewer bytes than it receives.
   */
  measureProgress(): () => boolean {
    const socket = this.#socket;
    if (socket === undefined) return () => false;
    const startSurplus = socket.bytesRead - socket.bytesWritten;
    return () => socket.bytesRead - socket.bytesWritten - startSurplus >= minProgressBytes;
  }

  override _isSecure(): boolean {
    return this.inner._isSecure();
  }

  override _equals(other: ChannelCredentials): boolean {
    return other === this;
  }

  override _createSecureConnector(
    target: experimental.GrpcUri,
    options: ChannelOptions,
    callCredentials?: CallCredentials,
  ): experimental.SecureConnector {
    const connector = this.inner._createSecureConnector(target, options, callCredentials);
    return {
      connect: (socket) => connector.connect((this.#socket = socket)),
      waitForReady: () => connector.waitForReady(),
      getCallCredentials: () => connector.getCallCredentials(),
      destroy: () => {
        connector.destroy();
      },
    };
  }
}

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream/promises";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { CatalogService, Code } from "../src/index.js";
import { createClient } from "./support/cluster.js";
import { MockGateway } from "./support/mock-gateway.js";

const methods = CatalogService.method;
const linkBytesPerSecond = 200_000;

async function* throttleChunks(chunks: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  const partBytes = 4000;
  for await (const chunk of chunks) {
    for (let offset = 0; offset < chunk.length; offset += partBytes) {
      const part = chunk.subarray(offset, offset + partBytes);
      await sleep((1000 * part.length) / linkBytesPerSecond);
      yield part;
    }
  }
}

/** Returns an address that leads to `gateway` over a slow link. */
async function startSlowLink(t: TestContext, gateway: MockGateway): Promise<string> {
  const server = createServer((client) => {
    const upstream = connect(Number(gateway.address.split(":")[1]), "127.0.0.1");
    pipeline(client, upstream).catch(() => undefined);
    pipeline(upstream, throttleChunks, client).catch(() => undefined);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a reply that is arriving over a slow link is not cancelled", async (t) => {
  const itemId = "x".repeat(3 * linkBytesPerSecond);
  const addresses = [];
  for (const gateway of [await MockGateway.start(t), await MockGateway.start(t), await MockGateway.start(t)]) {
    gateway.serveMethod(methods.listItems, () => ({ items: [{ itemId }] }));
    addresses.push(await startSlowLink(t, gateway));
  }
  const { value: item } = await createClient(t, addresses).listItems().next();
  assert.equal(item?.itemId.length, itemId.length);
});

test("a request above the gateways' limit fails without a retry", async (t) => {
  const client = createClient(t, [(await MockGateway.start(t)).address]);
  await assert.rejects(client.createCoupons(["x".repeat(16 << 20)]), {
    code: Code.RESOURCE_EXHAUSTED,
    message: /the maximum is 16777216/,
  });
});

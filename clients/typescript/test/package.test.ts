import assert from "node:assert/strict";
import { copyFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Cluster, createClient, createTemporaryDirectory, packageDirectory, runProgram } from "./support/cluster.js";

test("the checkout example compiles and runs against the packed tarball", async (t) => {
  const cwd = await createTemporaryDirectory(t);
  const packOutput = await runProgram("npm", ["pack", "--json", "--pack-destination", cwd], { cwd: packageDirectory });
  const [tarball] = JSON.parse(packOutput.stdout) as [{ filename: string }];
  await writeFile(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  // With this lock file npm installs the pinned versions of the tarball's dependencies, and drops the other packages.
  await copyFile(join(packageDirectory, "package-lock.json"), join(cwd, "package-lock.json"));
  await runProgram("npm", ["install", "--prefer-offline", "--no-audit", `./${tarball.filename}`], { cwd });
  await copyFile(join(packageDirectory, "examples/checkout.ts"), join(cwd, "checkout.ts"));
  const compiler = join(packageDirectory, "node_modules/.bin/tsc");
  await runProgram(compiler, ["--strict", "--module", "nodenext", "--types", "node", "checkout.ts"], { cwd });
  const commonJs = await runProgram(
    "node",
    ["--input-type=commonjs", "-p", "require('@jorvik/client').JorvikClient.name"],
    { cwd },
  );
  assert.equal(commonJs.stdout, "JorvikClient\n");

  const cluster = await Cluster.start(t);
  for (const table of ["items", "accounts"]) {
    await cluster.runCommand("import", table, join(packageDirectory, `../../examples/catalog/${table}.csv`));
  }
  for (let repetition = 0; repetition < 2; repetition++) {
    const { stdout } = await runProgram("node", ["checkout.js", "order-1", ...cluster.addresses], { cwd });
    assert.equal(stdout, "captured 1999 for order order-1\n");
  }
  const item = await createClient(t, cluster.addresses).getItem({ itemId: "lamp" });
  assert.equal(item.totalSupplied - item.stock, 1n);
});

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { type ClientOptions, JorvikClient } from "../../src/index.js";
import { testTimeoutMs, waitUntil } from "./wait.js";

export const packageDirectory = fileURLToPath(new URL("../../..", import.meta.url));
/** `npm test` builds it. */
const binary = join(packageDirectory, "build/jorvik");

export const runProgram = promisify(execFile);

export async function runJorvik(...args: string[]): Promise<string> {
  return (await runProgram(binary, args)).stdout;
}

export async function createTemporaryDirectory(t: TestContext): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "jorvik-client-"));
  t.after(() => rm(directory, { recursive: true }));
  return directory;
}

/** Returns a client that is closed when the test ends. */
export function createClient(t: TestContext, addresses: string[], options?: Partial<ClientOptions>): JorvikClient {
  const client = new JorvikClient({ addresses, timeoutMs: testTimeoutMs, ...options });
  t.after(() => {
    client.close();
  });
  return client;
}

/** An entry of cluster.json. */
export interface ClusterProcess {
  role: "server" | "gateway";
  pid: number;
  address: string;
  command: [string, ...string[]];
  /** Its `pid` may belong to another process by now. */
  hasExited?: boolean;
}

/** The output of `jorvik status --json`. */
interface ClusterStatus {
  meta_leader?: string;
  nodes?: { live?: boolean; awaited_addresses?: string[] }[];
  shards?: { leader?: string }[];
}

/** The processes of `jorvik cluster up`, which stop when the test ends. */
export class Cluster {
  processes: ClusterProcess[] = [];
  readonly #children: ChildProcess[] = [];

  static async start(t: TestContext, ...flags: string[]): Promise<Cluster> {
    const cluster = new Cluster();
    t.after(() => cluster.#stopProcesses());
    const directory = await createTemporaryDirectory(t);
    const supervisor = spawn(binary, ["cluster", "up", "--dir", directory, "--base-port", "0", ...flags]);
    cluster.#children.push(supervisor);
    let log = "";
    supervisor.stderr.setEncoding("utf8").on("data", (text: string) => (log += text));
    for await (const line of createInterface(supervisor.stdout)) {
      if (!line.startsWith("ready")) continue;
      const manifest = await readFile(join(directory, "cluster.json"), "utf8");
      cluster.processes = (JSON.parse(manifest) as { processes: ClusterProcess[] }).processes;
      return cluster;
    }
    throw new Error(`jorvik cluster up exited before it was ready:\n${log}`);
  }

  get gateways(): ClusterProcess[] {
    return this.processes.filter(({ role }) => role === "gateway");
  }

  get addresses(): string[] {
    return this.gateways.map(({ address }) => address);
  }

  runCommand(...args: string[]): Promise<string> {
    return runJorvik(...args, "--address", this.addresses.join(","), "--timeout", `${testTimeoutMs}ms`);
  }

  /** Returns the server that leads the shard of `itemId`, or else the one that issues timestamps. */
  async findLeader(itemId?: string): Promise<ClusterProcess> {
    let leader: ClusterProcess | undefined;
    await waitUntil("the status names a leader", async () => {
      const status = await this.#getStatus(...(itemId === undefined ? [] : ["--item", itemId]));
      const address = itemId === undefined ? status.meta_leader : status.shards?.[0]?.leader;
      leader = this.processes.find((each) => each.address === address);
      return leader !== undefined;
    });
    assert(leader);
    return leader;
  }

  /** Waits until the cluster can lose another server. */
  async waitForRecovery(): Promise<void> {
    await waitUntil("every server is live and has rejoined its groups", async () => {
      const { nodes } = await this.#getStatus();
      return nodes?.every((node) => node.live && !node.awaited_addresses?.length) ?? false;
    });
  }

  async #getStatus(...flags: string[]): Promise<ClusterStatus> {
    return JSON.parse(await this.runCommand("status", "--json", ...flags)) as ClusterStatus;
  }

  /** Sends `signal`, and waits until the process has exited. */
  async stopProcess(entry: ClusterProcess, signal: "SIGKILL" | "SIGTERM"): Promise<void> {
    const { pid } = entry;
    process.kill(pid, signal);
    await waitUntil(`process ${pid} has exited`, () => !isRunning(pid));
    entry.hasExited = true;
  }

  restartProcess(entry: ClusterProcess): void {
    const [program, ...args] = entry.command;
    const child = spawn(program, args, { stdio: "ignore" });
    assert(child.pid !== undefined);
    entry.pid = child.pid;
    entry.hasExited = false;
    this.#children.push(child);
  }

  async #stopProcesses(): Promise<void> {
    for (const { pid, hasExited } of this.processes) if (!hasExited && isRunning(pid)) process.kill(pid, "SIGKILL");
    for (const child of this.#children) if (child.kill()) await once(child, "exit");
  }
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

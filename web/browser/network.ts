import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { test as base, expect } from "@playwright/test";
import { Client, Member, type Operation, parseKeyFile, queries, supermajority } from "../src/index.ts";
import { claimPorts } from "./ports.ts";

const DAY_MILLIS = 86_400_000;
export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const COMMONS = process.env.COMMONS ?? join(ROOT, "commons");
export const PAGE_ON_DISK = pathToFileURL(
  join(ROOT, "node/src/main/resources/coop/tidewater/node/api/index.html"),
).href;

export const test = base.extend<{
  seats: number;
  foundedAt: number | undefined;
  isPrivate: boolean;
  decimals: number;
  network: Network;
}>({
  seats: [4, { option: true }],
  foundedAt: [undefined, { option: true }],
  // Not for a test with a relay: a pass that was signed for its address is refused by the node behind it.
  isPrivate: [false, { option: true }],
  decimals: [0, { option: true }],
  network: async ({ seats, foundedAt, isPrivate, decimals, browser }, use) => {
    const network = new Network(foundedAt, isPrivate, decimals);
    try {
      await network.start(seats);
      await use(network);
    } finally {
      for (const context of browser.contexts()) await context.close();
      await network.stop();
    }
  },
});

/** Real node processes, started as a newcomer would start them. */
export class Network {
  readonly folder = mkdtempSync(join(tmpdir(), "commons-web-"));
  readonly urls: string[] = [];
  readonly stopping = new AbortController();
  id = "";
  readonly #processIds: number[] = [];
  readonly #paused = new Set<number>();
  readonly #stopped = new AbortController();
  #up: ChildProcess | undefined;
  #port: number | undefined;
  #daysAhead = 0;

  /** @param foundedAt what the nodes' clocks say at first */
  constructor(
    foundedAt?: number,
    private readonly isPrivate = false,
    private readonly decimals = 0,
  ) {
    if (foundedAt) this.#daysAhead = (foundedAt - Date.now()) / DAY_MILLIS;
  }

  get aheadMillis(): number {
    return Math.round(this.#daysAhead * DAY_MILLIS);
  }

  async start(nodes: number): Promise<void> {
    this.#port ??= await claimPorts(this.#stopped.signal);
    const options = ["--dir", this.folder, "--nodes", nodes, "--port", this.#port, "--days-ahead", this.#daysAhead];
    const up = spawn(
      COMMONS,
      ["up", ...options.map(String), `--private=${this.isPrivate}`, `--decimals=${this.decimals}`],
      {
        stdio: ["ignore", "pipe", "inherit"],
      },
    );
    this.#up = up;
    const said = [];
    for await (const line of createInterface(up.stdout)) {
      said.push(line);
      this.id = /^Network (\w+) is up/.exec(line)?.[1] ?? this.id;
      const [, url, processId] = /node \d+ +(\S+)\/ +process (\d+)/.exec(line) ?? [];
      if (url && this.urls.push(url)) this.#processIds.push(Number(processId));
      if (this.urls.length === nodes) return void up.stdout.resume();
    }
    throw new Error(`the network did not start:\n${said.join("\n")}`);
  }

  /** Stops every node, and starts them again so many days later by their clocks. Gives how far ahead those then are. */
  async skipDays(days: number, meanwhile?: () => unknown): Promise<number> {
    if (this.#up?.kill()) await once(this.#up, "exit");
    await meanwhile?.();
    this.#daysAhead += days;
    this.#processIds.length = 0;
    await this.start(this.urls.splice(0).length);
    return this.aheadMillis;
  }

  signal(node: number, signal: "SIGKILL" | "SIGSTOP" | "SIGCONT"): void {
    try {
      process.kill(this.#processIds[node] as number, signal);
    } catch (cause) {
      const up = this.#up?.signalCode ?? this.#up?.exitCode ?? "running";
      const log = readFileSync(join(this.folder, `node${node}`, "node.log"), "utf8").slice(-2_000);
      throw new Error(`node ${node} is gone (commons up: ${up}). Its log ends:\n${log}`, { cause });
    }
    if (signal === "SIGSTOP") this.#paused.add(node);
    else this.#paused.delete(node);
  }

  /** Restarts a node as the lab's liar, and tells it to forge signatures. It ends with the rest. */
  async corrupt(node: number): Promise<void> {
    const command = readFileSync(`/proc/${this.#processIds[node]}/cmdline`, "utf8");
    const [java = "", ...words] = command.replace("node.NodeProcess", "lab.liar.LyingNode").split("\0").slice(0, -1);
    this.signal(node, "SIGKILL");
    await expect.poll(() => existsSync(`/proc/${this.#processIds[node]}`)).toBe(false);
    writeFileSync(join(this.folder, `node${node}`, "lie"), `forge 0 ${node}\n`);
    spawn(java, words, { stdio: "ignore" }).unref();
  }

  async stop(): Promise<void> {
    this.stopping.abort();
    try {
      for (const node of this.#paused) this.signal(node, "SIGCONT");
    } finally {
      if (this.#up?.kill()) await once(this.#up, "exit");
      this.#stopped.abort();
      rmSync(this.folder, { recursive: true, force: true, maxRetries: 5 });
    }
  }

  keyFile(name: string): string {
    return join(this.folder, "keys", `${name}.key`);
  }

  /** It reads as an operator, who may see everything. */
  client(): Client {
    const { key } = parseKeyFile(readFileSync(this.keyFile("operator0"), "utf8"));
    return new Client({ network: this.id, nodes: this.urls }).readAs(0n, key);
  }

  /** Ends once every node has applied that position. */
  async reach(position: bigint): Promise<void> {
    await expect
      .poll(async () => Math.min(...(await this.#positions())), { intervals: [20, 100] })
      .toBeGreaterThanOrEqual(Number(position));
  }

  /** Ends once every node has what any has. Only one device's own reads never go backward. */
  async settle(): Promise<void> {
    await this.reach(BigInt(Math.max(...(await this.#positions()))));
  }

  #positions(): Promise<number[]> {
    return Promise.all(
      this.urls.map(async (url) => Number((await (await fetch(`${url}/v1/accounts/0/card`)).json()).position ?? 0)),
    );
  }

  member(name: string, otherAccount?: bigint): Member {
    const { key, account } = parseKeyFile(readFileSync(this.keyFile(name), "utf8"));
    return new Member(new Client({ network: this.id, nodes: this.urls }), (otherAccount ?? account) as bigint, key);
  }

  /** Has just enough operators propose, approve and enact a change. */
  async decide(change: (Operation & { kind: "propose" })["change"]): Promise<void> {
    const operators = (await this.client().read(queries.governance())).value?.operators ?? [];
    const enough = operators.slice(0, supermajority(operators.length));
    const [first, ...others] = enough.map(({ seatId, account }) => this.member(`operator${seatId}`, account)) as [
      Member,
      ...Member[],
    ];
    const proposal = (await first.act({ kind: "propose", change })).receipt.inclusion.outcome.created as bigint;
    for (const other of others) await other.act({ kind: "approve", proposal, change });
    expect((await first.act({ kind: "enact", proposal, change })).receipt.inclusion.outcome.verdict).toBe("done");
  }

  async commons(...words: string[]): Promise<string> {
    return (
      await promisify(execFile)(COMMONS, words, {
        maxBuffer: 1 << 28,
        env: { ...process.env, COMMONS_DIR: this.folder },
      })
    ).stdout;
  }
}

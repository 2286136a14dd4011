/**
 * How soon a slow phone shows a verified balance, with a roster of 300. The keys, certificates and proofs are real, and
 * come over HTTP on loopback from a stand-in that runs no consensus. The browser's processor is slowed, its link is not.
 */
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type Browser, type BrowserContext, test } from "@playwright/test";
import { rosterHash } from "../src/blocks.ts";
import { Frame } from "../src/frames.ts";
import { pause, type Roster, supermajority, toHex } from "../src/index.ts";
import { concat } from "../src/wire.ts";
import { editOf, Federation, KEY, rosterOf, upTo } from "../test/federation.ts";
import { PAGE_ON_DISK } from "./network.ts";

const SEATS = 300;
const VISITS = 5;
const SLOWDOWN = Number(process.env.SLOWDOWN ?? 4);

/** On a busy machine Chromium slows a page by less than it is asked to, so each visit measures by how much. */
const BUSY_WORK = `{ const start = performance.now(); let sum = 3n; for (let i = 0; i < 2e5; i++) sum = sum * sum % (2n ** 381n - 1n);
  performance.now() - start }`;
const slowdowns: number[] = [];

class StandIn {
  readonly coops: Federation;
  readonly #rosterFrames: Uint8Array[];
  readonly #roster: Roster;
  readonly server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(String(request.url), "http://any");
    const file = new URL(pathname === "/" ? "index.html" : pathname.slice(1), PAGE_ON_DISK);
    if (pathname === "/v1/batch") {
      const body = concat(...this.#rosterFrames.slice(Number(searchParams.get("rosters"))), this.#answer);
      this.reads.push(body.length);
      response.end(body);
    } else if (!existsSync(file)) {
      response.writeHead(404).end();
    } else {
      response.setHeader("content-type", pathname === "/" ? "text/html" : "text/javascript").end(readFileSync(file));
    }
  });
  /** The size of each answer. */
  reads: number[] = [];
  #answer: Uint8Array = new Uint8Array();
  #height = 1_000n;

  /** Each change puts a new node in the place of an old one. */
  constructor(changes: number) {
    const { seats } = rosterOf(0n, upTo(SEATS + changes));
    const rosterAt = (epoch: number) => ({
      epoch: BigInt(epoch),
      version: 1n,
      seats: seats.slice(epoch, epoch + SEATS),
    });
    this.coops = new Federation(rosterAt(0));
    this.#roster = rosterAt(changes);
    this.#rosterFrames = upTo(changes).map((epoch) => {
      const next = rosterAt(epoch + 1);
      const header = this.coops.header({ epoch: BigInt(epoch), height: next.epoch, nextRoster: rosterHash(next) });
      const last = this.#certify(header, rosterAt(epoch));
      return Frame.encode({ kind: "nextEpoch", edit: editOf(rosterAt(epoch), { last, next }) });
    });
    this.#rosterFrames.unshift(Frame.encode({ kind: "genesis", genesis: this.coops.genesis }));
  }

  /** A new block, which another two thirds have signed. */
  advance(): void {
    const header = this.coops.header({ epoch: this.#roster.epoch, height: this.#height++, time: BigInt(Date.now()) });
    const reply = { kind: "value", proof: this.coops.proof([["accounts", 0]]) } as const;
    const anchor = this.#certify(header, this.#roster);
    this.#answer = concat(Frame.encode({ kind: "at", anchor }), Frame.encode({ kind: "reply", tag: 0n, reply }));
  }

  #certify(header: Parameters<Federation["certify"]>[0], roster: Roster) {
    const lots = upTo(SEATS).map(Math.random);
    const signers = upTo(SEATS).sort((left, right) => Number(lots[left]) - Number(lots[right]));
    return this.coops.certify(header, roster, signers.slice(0, supermajority(SEATS)));
  }

  get url(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }
}

/** A browser that holds only what a member types in: the network's id, a node, and the key. */
function newDevice(browser: Browser, node: StandIn): Promise<BrowserContext> {
  const network = toHex(node.coops.network);
  const typed = {
    network,
    nodes: node.url,
    [`${network}/keeps-to-list`]: "yes",
    [`${network}/member/public-key`]: toHex(KEY.publicKey),
    [`${network}/member/${toHex(KEY.publicKey)}/account`]: "0",
  };
  const localStorage = Object.entries(typed).map(([name, value]) => ({ name: `commons/${name}`, value }));
  return browser.newContext({ storageState: { cookies: [], origins: [{ origin: node.url, localStorage }] } });
}

/** Milliseconds from the start of the navigation until the balance has been painted. */
async function visit(device: BrowserContext, node: StandIn, stayMillis = 2_000): Promise<number> {
  node.advance();
  const page = await device.newPage();
  await page.addInitScript(`window.shown = new Promise((done) => new MutationObserver(() =>
    document.querySelector("[data-testid=balance]")?.textContent.includes("credits") &&
    requestAnimationFrame(() => setTimeout(() => done(performance.now())))
  ).observe(document, { subtree: true, childList: true, characterData: true }))`);
  const control = await device.newCDPSession(page);
  await control.send("Emulation.setCPUThrottlingRate", { rate: SLOWDOWN });
  await page.goto(node.url);
  const millis = await page.evaluate<number>("window.shown");
  await pause(stayMillis);
  const slowed = await page.evaluate<number>(BUSY_WORK);
  await control.send("Emulation.setCPUThrottlingRate", { rate: 1 });
  slowdowns.push(Math.round((10 * slowed) / (await page.evaluate<number>(BUSY_WORK))) / 10);
  await page.close();
  return Math.round(millis);
}

async function standIn(changes: number): Promise<StandIn> {
  const node = new StandIn(changes);
  await once(node.server.listen(0, "127.0.0.1").unref(), "listening");
  return node;
}

for (const changes of [0, 50]) {
  test(`the first balance after ${changes} changes of roster`, async ({ browser }) => {
    const node = await standIn(changes);
    const [first, later]: [number[], number[]] = [[], []];
    for (const _ of upTo(VISITS)) {
      const device = await newDevice(browser, node);
      first.push(await visit(device, node));
      later.push(await visit(device, node));
      await device.close();
    }
    const sorted = (all: number[]) => all.sort((left, right) => left - right).join(", ");
    console.log(`first visit ever: ${sorted(first)} ms, ${node.reads[0]} bytes; second visit: ${sorted(later)} ms`);
    console.log(`slowed down in fact by ${sorted(slowdowns.splice(0))}`);
  });
}

test("what a page asks while it is left open for two minutes", async ({ browser }) => {
  const node = await standIn(0);
  const blocks = setInterval(() => node.advance(), 10_000);
  await visit(await newDevice(browser, node), node, 120_000);
  clearInterval(blocks);
  console.log(`${node.reads.length} reads`);
});

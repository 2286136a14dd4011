/**
 * A gateway's rate by the guide's plain call, `member.act`, against four real nodes:
 *
 *     npm run build:library && npx tsx test/gateway.benchmark.ts MEMBERS OPEN SECONDS
 *
 * So many members pay one another, with OPEN calls under way at a time.
 */
import assert from "node:assert/strict";
import { Network } from "../browser/network.ts";
import type { Member, Operation } from "../src/index.ts";

// The library as it is installed. Run from its sources, it would have every closure given a name as it is made.
const library: typeof import("../src/index.ts") = await import(new URL("../dist/index.js", import.meta.url).href);

const [memberCount = 200, open = 1_000, seconds = 20] = process.argv.slice(2).map(Number);
const WARM_UP_MILLIS = 15_000;
const FUNDS = 1_000n;

const inLanes = <T>(length: number, lane: () => Promise<T>) => Promise.all(Array.from({ length }, lane));

async function done(member: Member, operation: Operation): Promise<bigint> {
  const { verdict, created } = (await member.act(operation)).receipt.inclusion.outcome;
  assert.equal(verdict, "done");
  return created as bigint;
}

async function enrolMembers(network: Network): Promise<Member[]> {
  const steward = network.member("steward");
  await network.decide({ kind: "issue", recipient: steward.account, amount: FUNDS * BigInt(memberCount) });
  const gateway = new library.Client({ network: network.id, nodes: network.urls });
  return inLanes(memberCount, async () => {
    const key = library.SigningKey.generate();
    const account = await done(steward, { kind: "enrol", newKey: await library.provePossession(key) });
    await done(steward, { kind: "transfer", recipient: account, amount: FUNDS });
    return new library.Member(gateway, account, key);
  });
}

async function measure(members: readonly Member[]): Promise<void> {
  const from = performance.now() + WARM_UP_MILLIS;
  const until = from + 1000 * seconds;
  const waits: number[] = [];
  let turn = 0;
  let usage: NodeJS.CpuUsage | undefined;
  await inLanes(open, async () => {
    for (let begun = performance.now(); begun < until; begun = performance.now()) {
      const [payer, payee] = [members[turn++ % memberCount], members[turn % memberCount]] as [Member, Member];
      await done(payer, { kind: "transfer", recipient: payee.account, amount: 1n });
      const ended = performance.now();
      if (ended < from || ended >= until) continue;
      usage ??= process.cpuUsage();
      waits.push(ended - begun);
    }
  });
  const { user, system } = process.cpuUsage(usage);
  waits.sort((one, other) => one - other);
  const waitAt = (share: number) => Math.round(waits[Math.floor(share * waits.length)] ?? 0);
  console.log(`${Math.round(waits.length / seconds)} actions a second, p50 ${waitAt(0.5)} ms, p99 ${waitAt(0.99)} ms`);
  console.log(`${Math.round((user + system) / waits.length)} µs of the gateway's processor time an action`);
}

const network = new Network();
try {
  await network.start(4);
  await measure(await enrolMembers(network));
} finally {
  await network.stop();
}

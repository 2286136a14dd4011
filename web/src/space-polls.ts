/** Drawing up a roll, and reading it and the ballots. To open a poll, vote or elect, send that operation like any other. */
import type { Operation } from "./actions.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { entriesFrom } from "./lists.ts";
import type { Member } from "./member.ts";
import type { Verdict } from "./outcome.ts";
import { type PollKey, ROLL_PAGE, ROLL_PART } from "./polls.ts";
import { queries } from "./queries.ts";
import type { Receipt } from "./receipts.ts";
import { sorts } from "./sorts.ts";
import type { Sort } from "./tree.ts";
import { hasBit, whole } from "./wire.ts";

/** A sixth of a second's touches. */
const PARTS_AT_ONCE = 16;

/** One of a job's actions has a receipt which says that the rules refused it. */
export class Refused extends Error {
  constructor(readonly verdict: Verdict) {
    super(`the rules say: ${verdict}`);
  }
}

function createdBy({ inclusion: { outcome } }: Receipt): bigint | undefined {
  if (outcome.verdict !== "done") throw new Refused(outcome.verdict);
  return outcome.created;
}

/**
 * Publishes a roll of those accounts that are a person's, and gives its number. After a failure call it again: what is left of the
 * first try is not fixed, so no poll can use it, and `clearPoll` removes it.
 */
export async function drawRoll(
  member: Member,
  space: bigint,
  accounts: Iterable<bigint>,
  trying: Trying = {},
): Promise<bigint> {
  const sorted = BigUint64Array.from(new Set(Array.from(accounts, (account) => whole(account, "an account")))).sort();
  const last = Math.ceil(sorted.length / ROLL_PART) - 1;
  if (last < 0) throw new RangeError("a roll needs at least one account");
  const firstNumber = await member.takeNumbers(last + 1, trying);
  const send = async (index: number, roll?: bigint) => {
    const part = [...sorted.subarray(index * ROLL_PART, (index + 1) * ROLL_PART)];
    const operation: Operation = { kind: "drawRoll", space, roll, accounts: part, isLast: index === last };
    return createdBy(await member.client.submit(await member.signAs(firstNumber + BigInt(index), operation), trying));
  };
  const roll = (await send(0)) as bigint;
  let next = 1;
  const lane = async () => {
    while (next < last) await send(next++, roll);
  };
  await Promise.all(Array.from({ length: PARTS_AT_ONCE }, lane));
  if (last > 0) await send(last, roll);
  return roll;
}

/** Gives back the memory of the member's old poll, or of their roll that nothing uses. */
export async function clearPoll(member: Member, space: bigint, number: bigint, trying: Trying = {}): Promise<void> {
  const either = [sorts.polls, sorts.rolls].map((sort: Sort<bigint, unknown>) => queries.entry(sort, space, number));
  do createdBy((await member.act({ kind: "clearPoll", space, number }, trying)).receipt);
  while ((await member.client.readAll(either, trying)).some(({ value }) => value));
}

export async function* votersOf(
  client: Client,
  space: bigint,
  roll: bigint,
  trying: Trying = {},
): AsyncGenerator<bigint> {
  for await (const { key, value } of under(client, sorts.voters, space, roll, trying)) {
    for (let place = 0; place < 8 * value.length; place++) if (hasBit(value, place)) yield key.account + BigInt(place);
  }
}

export async function isOnRoll(
  client: Client,
  space: bigint,
  roll: bigint,
  account: bigint,
  trying: Trying = {},
): Promise<boolean> {
  const place = account % ROLL_PAGE;
  const { value } = await client.read(
    queries.entry(sorts.voters, space, { number: roll, account: account - place }),
    trying,
  );
  return value !== undefined && hasBit(value, Number(place));
}

export async function* ballotsOf(
  client: Client,
  space: bigint,
  poll: bigint,
  trying: Trying = {},
): AsyncGenerator<{ readonly account: bigint; readonly choices: readonly bigint[] }> {
  for await (const { key, value } of under(client, sorts.ballots, space, poll, trying))
    yield { account: key.account, choices: value.choices };
}

async function* under<V>(client: Client, sort: Sort<PollKey, V>, space: bigint, number: bigint, trying: Trying) {
  for await (const entry of entriesFrom(client, sort, space, { number, account: 0n }, trying)) {
    if (entry.key.number !== whole(number)) return;
    yield entry;
  }
}

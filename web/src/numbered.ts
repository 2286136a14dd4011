/**
 * Accounts, spaces, posts, rolls and polls are numbered as they are made. A rescue that gives blocks up gives their numbers out again,
 * so a lost action may now name something that its signer never saw.
 */
import type { Operation } from "./actions.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { queries } from "./queries.ts";
import { sorts } from "./sorts.ts";
import { toHex } from "./wire.ts";

/** A restart adds so many closed ones, from version 3. */
const RETIRED_ACCOUNTS = 1000n;

/** The fields of operations, at any depth, that hold such numbers. */
const FIELDS = {
  accounts: [
    "account",
    "accounts",
    "recipient",
    "payer",
    "member",
    "reader",
    "treasury",
    "party",
    "bookkeeper",
    "creditor",
    "debtor",
  ],
  spaces: ["space"],
  posts: ["post"],
  polls: ["poll", "roll", "number"],
};

function numbersIn(value: unknown, fields: readonly string[], isWanted = false): bigint[] {
  if (typeof value === "bigint") return isWanted ? [value] : [];
  if (Array.isArray(value)) return value.flatMap((item) => numbersIn(item, fields, isWanted));
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return [];
  return Object.entries(value).flatMap(([name, part]) => numbersIn(part, fields, fields.includes(name)));
}

/** Whether all that the operation names is proved to have been there before any rescue. */
export async function namesOnlyOlderThings(client: Client, operation: Operation, trying: Trying): Promise<boolean> {
  const [now] = await client.readNewest([queries.governance()], trying);
  // Any of them may be the one that gave the action up.
  const restarts = client.verifier.restartsFrom(0n);
  const [restart] = restarts;
  if (!now?.value || !restart || now.position < restart.position) return false;
  // Each thing that was made since has taken a position.
  const older = (count: bigint, position = now.position) => count - (position - restart.position);
  const areBelow = (limit: bigint, fields: readonly string[]) => numbersIn(operation, fields).every((n) => n < limit);

  const { accounts, spaces, posts } = now.answer.proof.summary;
  // The founders' operators come after all founding members.
  const founders = new Map(client.verifier.roster(0n).seats.map(({ id, operatorKey }) => [id, toHex(operatorKey)]));
  const remaining = now.value.roster.seats.filter(({ id, operatorKey }) => founders.get(id) === toHex(operatorKey));
  const operators = now.value.operators.filter(({ seatId }) => remaining.some(({ id }) => id === seatId));
  const [first = -1n] = operators.map(({ account }) => account).sort((one, other) => Number(one - other));
  const counted = older(accounts.count - RETIRED_ACCOUNTS * BigInt(restarts.length));
  const oldAccounts = first < counted ? counted : first + 1n;
  if (!areBelow(oldAccounts, FIELDS.accounts)) return false;
  if (!areBelow(older(spaces.count), FIELDS.spaces) || !areBelow(older(posts.count), FIELDS.posts)) return false;

  const [space] = numbersIn(operation, FIELDS.spaces);
  if (space === undefined || numbersIn(operation, FIELDS.polls).length === 0) return true;
  const [polls] = await client.readNewest([queries.entry(sorts.pollCount, space, true)], trying);
  return areBelow(older(polls?.value ?? 0n, polls?.position), FIELDS.polls);
}

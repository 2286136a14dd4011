/**
 * Accounts, spaces, posts, rolls and polls are numbered as they are made. A rescue that gives blocks up gives their numbers out again,
 * so a lost action may now name something that its signer never saw.
 */
import type { Operation } from "./actions.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { queries } from "./queries.ts";
import { sorts } from "./sorts.ts";

/** The fields of operations, at any depth, that hold such numbers. */
const FIELDS = {
  accounts: ["account", "accounts", "recipient", "payer", "member", "reader", "treasury", "party", "bookkeeper"],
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

/** Whether all that the operation names is proved to have been there before the last rescue. */
export async function namesOnlyOlderThings(client: Client, operation: Operation, trying: Trying): Promise<boolean> {
  const [now] = await client.readNewest([queries.governance()], trying);
  const restart = client.lastRestart();
  if (!now?.value || !restart || now.position < restart.position) return false;
  // Each thing that was made since has taken a position.
  const older = (count: bigint, position = now.position) => count - (position - restart.position);
  const areBelow = (limit: bigint, fields: readonly string[]) => numbersIn(operation, fields).every((n) => n < limit);

  const { accounts, spaces, posts } = now.answer.proof.summary;
  // An operator's account is opened only as an epoch ends. The founders' come after those of all founding members.
  const operators = now.value.roster.epoch === restart.epoch + 1n ? now.value.operators : [];
  const oldAccounts = operators.reduce(
    (most, { account }) => (account < most ? most : account + 1n),
    older(accounts.count),
  );
  if (!areBelow(oldAccounts, FIELDS.accounts)) return false;
  if (!areBelow(older(spaces.count), FIELDS.spaces) || !areBelow(older(posts.count), FIELDS.posts)) return false;

  const [space] = numbersIn(operation, FIELDS.spaces);
  if (space === undefined || numbersIn(operation, FIELDS.polls).length === 0) return true;
  const [polls] = await client.readNewest([queries.entry(sorts.pollCount, space, true)], trying);
  return areBelow(older(polls?.value ?? 0n, polls?.position), FIELDS.polls);
}

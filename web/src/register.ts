/**
 * Opens an account for each row of a register, as Java's `RegisterInviter` does. The steward's statement shows which rows have theirs, and
 * the ledger opens none twice. So it keeps no record, and is safe to run again at any time.
 */
import { accessOf, hasKey, hasLapsed, isOffered } from "./access.ts";
import type { Operation, Outcome } from "./actions.ts";
import { hash, labelledHash, SigningKey } from "./crypto.ts";
import { pause, type Trying } from "./failover.ts";
import { changeOf, type Line } from "./lines.ts";
import { INVITATION_DAYS, type LinkOf, linkTo } from "./links.ts";
import { ACTION_LIFE_MILLIS, type Member } from "./member.ts";
import { accountName } from "./names.ts";
import { provePossession } from "./new-key.ts";
import { foldName, isSameName } from "./payment-name.ts";
import { queries } from "./queries.ts";
import { PersonsName } from "./run-id.ts";
import { ActionClosed } from "./setback.ts";
import { type Account, type AccountCard, spendable } from "./state.ts";
import { rowsBefore } from "./statement.ts";
import { concat, text, toHex, varint } from "./wire.ts";

export const USUAL_REGISTER = "Brought forward";
const MAX_NAME_BYTES = 40;
const REFERENCE = /^(.+) \(([0-9a-f]{16})\)$/;
const OPEN_AT_ONCE = 512;
const MAX_SIGNINGS = 4;
/** A page must be able to respond meanwhile. */
const KEYS_BETWEEN_PAUSES = 500;

export interface RegisterRow {
  /** It is never sent. */
  readonly name: string;
  readonly balance: bigint;
  readonly creditLimit: bigint;
}

/** One that is `replaced` waits behind a link that was made since. */
export interface Invited {
  readonly account: bigint;
  readonly status: "waiting" | "taken" | "lapsed" | "replaced";
  readonly link?: LinkOf<"join">;
}

interface Planned extends RegisterRow {
  readonly seed: Uint8Array;
  /** If it has been opened. */
  account?: bigint;
}

export interface RegisterPlan {
  readonly register: string;
  readonly rows: readonly Planned[];
  /** Of the rows that have no account yet: how many they are, what the steward pays, and what they take of the ceiling. */
  readonly fresh: { readonly count: number; readonly net: bigint; readonly backed: bigint };
}

/** What the links follow from. Keep the first: a steward's key may change, and some browsers never give one signature twice. */
export async function registerSecret({ client, account, key }: Member): Promise<Uint8Array> {
  return hash(
    await key.sign(concat(text.encode("commons/register/1"), client.verifier.network, varint.encode(account))),
  );
}

export const isOpeningBalance = ({ reference }: Line) => REFERENCE.test(reference);

const markOf = ({ publicKey }: SigningKey) => toHex(publicKey.subarray(0, 8));
const larger = (one: bigint, other: bigint) => (one > other ? one : other);
const refusal = (reason: string) => new RangeError(`nothing was sent, because ${reason}`);

/** Sends nothing. It throws a `RangeError` if the rows do not fit what was opened before, the steward's funds or the co-op's ceiling. */
export async function planRegister(
  steward: Member,
  people: readonly RegisterRow[],
  secret: Uint8Array,
  { register = USUAL_REGISTER, ...trying }: Trying & { readonly register?: string } = {},
): Promise<RegisterPlan> {
  const { client } = steward;
  if (PersonsName.encode(register).length > 1 + MAX_NAME_BYTES)
    throw refusal(`a register's name has at most ${MAX_NAME_BYTES} bytes`);
  if (await client.isInVersion1(trying)) throw refusal("the network has not yet moved to version 2");
  const own = (await client.readNewest([queries.account(steward.account)], trying))[0]?.value;
  if (!own?.steward) throw refusal("only a steward may enrol members");
  const rows = withSeeds(people, secret, register);
  await noteOpened(steward, own, { register, rows }, trying);

  const fresh = rows.filter(({ account }) => account === undefined);
  const net = fresh.reduce((sum, { balance }) => sum + balance, 0n);
  const backed = fresh.reduce((sum, { balance, creditLimit }) => sum + larger(creditLimit, -balance), 0n);
  const backing = (await client.readNewest([queries.coop(own.coop)], trying))[0]?.value?.backing;
  const [room, unit] = [backing ? larger(0n, backing.ceiling - backing.backed) : 0n, await client.unit()];
  if (net > spendable(own))
    throw refusal(`the balances come to ${unit.format(net)}, and the steward can spend ${unit.format(spendable(own))}`);
  if (backed > room)
    throw refusal(
      `the debts and limits come to ${unit.format(backed)}, and the co-op's ceiling has room for ${unit.format(room)}`,
    );
  return { register, rows, fresh: { count: fresh.length, net, backed } };
}

/** Each row's key follows from the person's name, and from how many before them have that name. So rows may be added, or sorted. */
function withSeeds(people: readonly RegisterRow[], secret: Uint8Array, register: string): Planned[] {
  const namesakes = new Map<string, bigint>();
  const ofRegister = text.encode(foldName(register));
  return people.map(({ name, balance, creditLimit }) => {
    PersonsName.encode(name);
    if (typeof balance !== "bigint" || typeof creditLimit !== "bigint" || creditLimit < 0n)
      throw refusal(`the balance and the limit of ${name} must be bigints, and the limit not negative`);
    const person = foldName(name);
    const count = (namesakes.get(person) ?? 0n) + 1n;
    namesakes.set(person, count);
    return {
      name,
      balance,
      creditLimit,
      seed: labelledHash("commons/ticket/1", secret, ofRegister, text.encode(person), varint.encode(count)),
    };
  });
}

async function noteOpened(
  { client, account }: Member,
  own: Account,
  { register, rows }: Omit<RegisterPlan, "fresh">,
  trying: Trying,
): Promise<void> {
  const unmatched = new Map<string, Line>();
  for await (const page of rowsBefore(client, account, own, trying)) {
    for (const { line } of page) {
      const [, name = "", mark] = REFERENCE.exec(line.reference) ?? [];
      if (mark && line.number !== undefined && line.verdict === "done" && isSameName(name, register))
        unmatched.set(mark, line);
    }
  }
  for (const [index, row] of rows.entries()) {
    if (unmatched.size === 0) return;
    if (index % KEYS_BETWEEN_PAUSES === 0) await pause(0);
    const mark = markOf(new SigningKey(row.seed));
    const line = unmatched.get(mark);
    if (!line) continue;
    if (changeOf(line) !== -row.balance) {
      const opening = (await client.unit()).format(-changeOf(line));
      throw refusal(
        `${row.name} has account ${accountName(line.counterparty)} already, which was opened with ${opening}. Put that back, and pay any difference`,
      );
    }
    unmatched.delete(mark);
    row.account = line.counterparty;
  }
  const [[stranger], fresh] = [unmatched.values(), rows.find((row) => row.account === undefined)];
  if (stranger && fresh) {
    throw refusal(
      `this register has opened account ${accountName(stranger.counterparty)} for a name that is not in the file, or from another device, and that could be ${fresh.name}. ` +
        "Use the names and the device as they were, or give only the new members, as a register of another name",
    );
  }
}

export interface InvitingMany extends Trying {
  readonly lifeSeconds?: bigint;
  /** Gives a new link to each earlier account that is not taken, and ends its old one. Nothing can make these links again. */
  readonly renews?: boolean;
  readonly onProgress?: (doneRows: number) => void;
}

/** In the order of the rows. */
export async function inviteRegister(
  steward: Member,
  { register, rows, fresh }: RegisterPlan,
  nodes: readonly string[],
  { lifeSeconds = INVITATION_DAYS * 86_400n, renews, onProgress, ...trying }: InvitingMany = {},
): Promise<Invited[]> {
  const perform = await performer(steward, renews ? rows.length : fresh.count, trying);
  const waiting = async (account: bigint, row: Planned): Promise<Invited> => ({
    account,
    status: "waiting",
    link: await linkTo(steward, account, row, nodes),
  });
  const lookUp = async (account: bigint, row: Planned): Promise<Invited> => {
    const [card] = await steward.client.readNewest([queries.card(account)], trying);
    const access = accessOf(card?.value as AccountCard, card?.time ?? 0n);
    if (!isOffered(access)) return { account, status: hasLapsed(access) ? "lapsed" : "taken" };
    return hasKey(access, new SigningKey(row.seed).publicKey) ? waiting(account, row) : { account, status: "replaced" };
  };
  const open = async (row: Planned): Promise<Invited> => {
    const ticket = new SigningKey(row.seed);
    const terms = { held: larger(0n, row.balance), owed: larger(0n, -row.balance), creditLimit: row.creditLimit };
    const reference = `${register} (${markOf(ticket)})`;
    const { verdict, created } = await perform({
      kind: "offerWithBalance",
      newKey: await provePossession(ticket),
      lifeSeconds,
      ...terms,
      reference,
    });
    if (created === undefined)
      throw new Error(`it has stopped at ${row.name}: ${verdict}. A repeat goes on from there`);
    return verdict === "done" ? waiting(created, row) : lookUp(created, row);
  };
  const revisit = async (account: bigint, row: Planned): Promise<Invited> => {
    const before = await lookUp(account, row);
    if (!renews || before.status === "taken") return before;
    const ticket = SigningKey.generate();
    await perform({ kind: "offerAccount", newKey: await provePossession(ticket), lifeSeconds, account });
    return lookUp(account, { ...row, seed: ticket.revealSeed() });
  };

  const invited = new Map<Planned, Invited>();
  // The debts come first, since they pay the steward.
  for (const isDebt of [true, false]) {
    await sideBySide(
      rows.filter(({ balance }) => balance < 0n === isDebt),
      async (row) => {
        invited.set(row, await (row.account === undefined ? open(row) : revisit(row.account, row)));
        onProgress?.(invited.size);
      },
    );
  }
  return rows.map((row) => invited.get(row) as Invited);
}

/** For so many actions, each of which is safe to sign again. Another of the steward's devices may use a number first. */
async function performer(steward: Member, count: number, trying: Trying) {
  let next = await steward.takeNumbers(count, trying);
  return async (operation: Operation): Promise<Outcome> => {
    for (let signings = 1; ; signings++) {
      const action = await (signings === 1 ? steward.signAs(next++, operation) : steward.sign(operation, trying));
      try {
        return (await steward.client.submit(action, { patienceMillis: 2 * ACTION_LIFE_MILLIS, ...trying })).inclusion
          .outcome;
      } catch (error) {
        if (!(error instanceof ActionClosed) || signings === MAX_SIGNINGS) throw error;
      }
    }
  };
}

/** After a failure it begins no more. */
async function sideBySide<T>(items: readonly T[], work: (item: T) => Promise<void>): Promise<void> {
  let next = 0;
  const worker = async () => {
    while (next < items.length) await work(items[next++] as T);
  };
  await Promise.all(Array.from({ length: OPEN_AT_ONCE }, worker)).finally(() => (next = items.length));
}

/**
 * Opens an account for each row of a register, as Java's `RegisterInviter` does. The steward's statement shows which rows have theirs, and
 * the ledger opens none twice. So it keeps no record, and is safe to run again at any time.
 */
import { accessOf, hasKey, hasLapsed, isOffered } from "./access.ts";
import type { Operation } from "./actions.ts";
import { hash, labelledHash, SigningKey } from "./crypto.ts";
import { pause, type Trying } from "./failover.ts";
import { changeOf, type Line } from "./lines.ts";
import { INVITATION_DAYS, type LinkOf, linkTo } from "./links.ts";
import type { Member } from "./member.ts";
import { accountName } from "./names.ts";
import { provePossession } from "./new-key.ts";
import type { Outcome } from "./outcome.ts";
import { foldName } from "./payment-name.ts";
import { queries, type Reading } from "./queries.ts";
import type { Coop } from "./quotas.ts";
import { PersonsName } from "./run-id.ts";
import { ActionClosed } from "./setback.ts";
import { type Account, type AccountCard, spendable } from "./state.ts";
import { rowsBefore } from "./statement.ts";
import { concat, text, toHex, varint } from "./wire.ts";

export const USUAL_REGISTER = "Brought forward";
const MAX_NAME_BYTES = 40;
const REFERENCE = /^(.+) \(([0-9a-f]{16})\)$/;
const ROWS_PER_EXCHANGE = 256;
const EXCHANGES_AT_ONCE = 4;
/** These go ahead. Whatever has all rows refused is then found before it uses up the steward's allowance for failures. */
const FIRST_ROWS = 16;
/** What an account takes of its co-op's budget. */
const ACCOUNT_BYTES = 16n << 10n;
const MAX_SIGNINGS = 4;
/** A page must be able to respond meanwhile. */
const KEYS_BETWEEN_PAUSES = 500;

export interface RegisterRow {
  /** It is never sent. */
  readonly name: string;
  readonly balance: bigint;
  readonly creditLimit: bigint;
  /** Whatever else is known of the person, such as an address. It tells namesakes apart, and is never sent. */
  readonly details?: readonly string[];
}

/** One that is `replaced` waits behind a link that was made since. */
export interface Invited {
  readonly account: bigint;
  readonly status: "waiting" | "taken" | "lapsed" | "replaced";
  readonly link?: LinkOf<"join">;
}

/** An account, and the key that it is offered to. */
interface Opened {
  readonly account: bigint;
  readonly key: Uint8Array;
}

interface Planned extends RegisterRow {
  readonly seed: Uint8Array;
  opened?: Opened;
}

type Numbered = Planned & { readonly index: number };
type Offer = Operation & { kind: "offerAccount" | "offerWithBalance" };

export interface RegisterPlan {
  readonly register: string;
  readonly rows: readonly Planned[];
  /** Of the rows that have no account yet: how many they are, what the steward pays, and what they take of the ceiling. */
  readonly fresh: { readonly count: number; readonly net: bigint; readonly backed: bigint };
  /** Those of them for whose name the steward has opened an account under another register's name. */
  readonly namesakes: readonly { readonly name: string; readonly account: bigint; readonly register: string }[];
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
  const openings = await openingsOf(steward, own, trying);
  await noteOpened(steward, rows, openings.get(foldName(register))?.lines ?? new Map());
  openings.delete(foldName(register));

  const fresh = rows.filter(({ opened }) => !opened);
  const net = fresh.reduce((sum, { balance }) => sum + balance, 0n);
  const backed = fresh.reduce((sum, { balance, creditLimit }) => sum + larger(creditLimit, -balance), 0n);
  const [coop] = await client.readNewest([queries.coop(own.coop)], trying);
  const { backing, budget, usage } = (coop as Reading<Coop>).value;
  const places = larger(0n, (budget.memory - usage.memory) / ACCOUNT_BYTES - 1n);
  if (fresh.length > places)
    throw refusal(
      `the co-op's memory budget has room for ${places} more accounts. The operators can vote it a larger one`,
    );
  const [room, unit] = [backing ? larger(0n, backing.ceiling - backing.backed) : 0n, await client.unit()];
  if (net > spendable(own))
    throw refusal(`the balances come to ${unit.format(net)}, and the steward can spend ${unit.format(spendable(own))}`);
  if (backed > room)
    throw refusal(
      `the debts and limits come to ${unit.format(backed)}, and the co-op's ceiling has room for ${unit.format(room)}`,
    );
  return {
    register,
    rows,
    fresh: { count: fresh.length, net, backed },
    namesakes: await namesakesOf(rows, secret, openings),
  };
}

/**
 * Each row's key follows from the person's name, and for namesakes also from their details. So rows may be added, or sorted. Only rows
 * that are alike in both go by their order.
 */
function withSeeds(people: readonly RegisterRow[], secret: Uint8Array, register: string): Planned[] {
  const isShared = new Map<string, boolean>();
  for (const person of people.map(({ name }) => foldName(name))) isShared.set(person, isShared.has(person));
  const detailsOf = (details: readonly string[] = []) => details.map(foldName).filter(Boolean).sort().join("\n");
  const described = new Set(people.filter(({ details }) => detailsOf(details)).map(({ name }) => foldName(name)));
  const alike = new Map<string, bigint>();
  const ofRegister = text.encode(foldName(register));
  return people.map(({ name, balance, creditLimit, details }) => {
    PersonsName.encode(name);
    if (typeof balance !== "bigint" || typeof creditLimit !== "bigint" || creditLimit < 0n)
      throw refusal(`the balance and the limit of ${name} must be bigints, and the limit not negative`);
    const folded = foldName(name);
    const person = isShared.get(folded) && described.has(folded) ? `${folded}\n${detailsOf(details)}` : folded;
    const count = (alike.get(person) ?? 0n) + 1n;
    alike.set(person, count);
    return {
      name,
      balance,
      creditLimit,
      seed: labelledHash("commons/ticket/1", secret, ofRegister, text.encode(person), varint.encode(count)),
    };
  });
}

/** By a register's folded name, the lines of the accounts that it has opened, each by its ticket's mark. */
type Openings = Map<string, { readonly register: string; readonly lines: Map<string, Line> }>;

async function openingsOf({ client, account }: Member, own: Account, trying: Trying): Promise<Openings> {
  const openings: Openings = new Map();
  for await (const page of rowsBefore(client, account, own, trying)) {
    for (const { line } of page) {
      const [, register = "", mark] = REFERENCE.exec(line.reference) ?? [];
      if (!mark || line.number === undefined || line.verdict !== "done") continue;
      const found = openings.get(foldName(register)) ?? { register, lines: new Map<string, Line>() };
      openings.set(foldName(register), found);
      found.lines.set(mark, line);
    }
  }
  return openings;
}

async function namesakesOf(rows: readonly Planned[], secret: Uint8Array, others: Openings) {
  const namesakes: RegisterPlan["namesakes"][number][] = [];
  for (const { register, lines } of others.values()) {
    for (const [index, { name, seed }] of withSeeds(rows, secret, register).entries()) {
      if (rows[index]?.opened) continue;
      if (index % KEYS_BETWEEN_PAUSES === 0) await pause(0);
      const line = lines.get(markOf(new SigningKey(seed)));
      if (line) namesakes.push({ name, account: line.counterparty, register });
    }
  }
  return namesakes;
}

async function noteOpened({ client }: Member, rows: readonly Planned[], unmatched: Map<string, Line>): Promise<void> {
  for (const [index, row] of rows.entries()) {
    if (unmatched.size === 0) return;
    if (index % KEYS_BETWEEN_PAUSES === 0) await pause(0);
    const ticket = new SigningKey(row.seed);
    const mark = markOf(ticket);
    const line = unmatched.get(mark);
    if (!line) continue;
    if (changeOf(line) !== -row.balance) {
      const opening = (await client.unit()).format(-changeOf(line));
      throw refusal(
        `${row.name} has account ${accountName(line.counterparty)} already, which was opened with ${opening}. Put that back, and pay any difference`,
      );
    }
    unmatched.delete(mark);
    row.opened = { account: line.counterparty, key: ticket.publicKey };
  }
  const [[stranger], fresh] = [unmatched.values(), rows.find((row) => !row.opened)];
  if (stranger && fresh) {
    throw refusal(
      `this register has opened account ${accountName(stranger.counterparty)} for a name that is not in the file, a namesake whose row has changed, or from another device, and that could be ${fresh.name}. ` +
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
  const open = async (row: Planned): Promise<Offer> => {
    const ticket = new SigningKey(row.seed);
    const terms = { held: larger(0n, row.balance), owed: larger(0n, -row.balance), creditLimit: row.creditLimit };
    return {
      kind: "offerWithBalance",
      newKey: await provePossession(ticket),
      lifeSeconds,
      ...terms,
      reference: `${register} (${markOf(ticket)})`,
    };
  };
  const offerAgain = async ({ seed, opened }: Planned): Promise<Offer> => ({
    kind: "offerAccount",
    newKey: await provePossession(new SigningKey(seed)),
    lifeSeconds,
    account: opened?.account,
  });

  const invited = new Map<number, Invited>();
  const note = async (row: Numbered, account: bigint, status: Invited["status"]) => {
    invited.set(row.index, {
      account,
      status,
      ...(status === "waiting" && { link: await linkTo(steward, account, row, nodes) }),
    });
    onProgress?.(invited.size);
  };
  const lookUp = async (some: readonly Numbered[]) => {
    const opened = some.map((row) => row.opened as Opened);
    const cards = await steward.client.readNewest(
      opened.map(({ account }) => queries.card(account)),
      trying,
    );
    await Promise.all(
      opened.map(({ account, key }, at) =>
        note(some[at] as Numbered, account, statusOf(cards[at] as Reading<AccountCard>, key)),
      ),
    );
  };
  const offering = (offerOf: (row: Planned) => Promise<Offer>) => async (some: readonly Numbered[]) => {
    const offers = await Promise.all(some.map(offerOf));
    const noteOutcome = ({ verdict, created: account }: Outcome, at: number) => {
      const row = some[at] as Numbered;
      if (verdict === "done") return note(row, account as bigint, "waiting");
      if (row.opened) return lookUp([row]);
      const reason =
        verdict === "already enrolled" ? "another run of this register has just opened that account" : verdict;
      throw new Error(`it has stopped at ${row.name}: ${reason}. A repeat goes on from there`);
    };
    await Promise.all((await perform(offers)).map(async (outcome, at) => noteOutcome(outcome, at)));
  };

  const all = rows.map((row, index) => ({ ...row, index }));
  const [earlier, unopened] = [all.filter(({ opened }) => opened), all.filter(({ opened }) => !opened)];
  await inExchanges(earlier, lookUp);
  const unused = earlier.filter(({ index }) => renews && invited.get(index)?.status !== "taken");
  await inExchanges(
    unused.map((row) => ({ ...row, seed: crypto.getRandomValues(new Uint8Array(32)) })),
    offering(offerAgain),
  );
  // The debts come first, since they pay the steward.
  await inExchanges(
    unopened.filter(({ balance }) => balance < 0n),
    offering(open),
  );
  await inExchanges(
    unopened.filter(({ balance }) => balance >= 0n),
    offering(open),
  );
  return all.map(({ index }) => invited.get(index) as Invited);
}

function statusOf({ value, time }: Reading<AccountCard>, ticket: Uint8Array): Invited["status"] {
  const access = accessOf(value, time);
  if (!isOffered(access)) return hasLapsed(access) ? "lapsed" : "taken";
  return hasKey(access, ticket) ? "waiting" : "replaced";
}

/** For so many offers, each of which is safe to sign again. Another of the steward's devices may use a number first. */
async function performer(steward: Member, count: number, trying: Trying) {
  let next = await steward.takeNumbers(count, trying);
  const perform = async (offers: readonly Offer[], signings = 1): Promise<Outcome[]> => {
    const actions = await Promise.all(
      offers.map((offer) => (signings === 1 ? steward.signAs(next++, offer) : steward.sign(offer, trying))),
    );
    const results = await steward.client.submitAll(actions, trying);
    return Promise.all(
      results.map(async (result, at) => {
        if (!(result instanceof ActionClosed)) return result.inclusion.outcome;
        if (signings === MAX_SIGNINGS) throw result;
        return (await perform([offers[at] as Offer], signings + 1))[0] as Outcome;
      }),
    );
  };
  return perform;
}

/** After a failure it begins no more. */
async function inExchanges<T>(items: readonly T[], work: (some: readonly T[]) => Promise<void>): Promise<void> {
  if (items.length > 0) await work(items.slice(0, FIRST_ROWS));
  let next = FIRST_ROWS;
  const worker = async () => {
    while (next < items.length) {
      next += ROWS_PER_EXCHANGE;
      await work(items.slice(next - ROWS_PER_EXCHANGE, next));
    }
  };
  await Promise.all(Array.from({ length: EXCHANGES_AT_ONCE }, worker)).finally(() => (next = items.length));
}

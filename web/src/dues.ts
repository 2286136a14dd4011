/** What an account is owed and what it owes, proved complete: its claims, and the months of rent that have none yet. */
import { localMonthOf, monthliesOf } from "./access.ts";
import type { Operation } from "./actions.ts";
import { paymentOf } from "./book.ts";
import { type Claim, type ClaimKey, changeClaim, claimCode, INVOICE, REFUND, slotOf } from "./claims.ts";
import type { Client } from "./client.ts";
import { type Debt, isSameDebt } from "./debt.ts";
import type { Trying } from "./failover.ts";
import { type DuesOptions, PartyLists } from "./party-lists.ts";
import { foldName } from "./payment-name.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import { amountOfMonth, firstDayOf, isAgreed, monthOfDay, nextMonthOf, Rent } from "./rent.ts";
import { type MandateTerms, Rents, type RunningRent } from "./rents.ts";
import { Schedules } from "./schedules.ts";
import { sorts } from "./sorts.ts";
import type { Sort } from "./tree.ts";
import { equal, whole } from "./wire.ts";

const DAY_MILLIS = 86_400_000;
const MAX_UNTOUCHED_MONTHS = 1_200n;
const MAX_UNTOUCHED_MONTHS_IN_VERSION_2 = 120n;
/** Or a tenant who changed a mandate in every block would hold the list up. Theirs may then show a month that has just been paid. */
const MAX_READINGS = 4;

type ByParty = ReadonlyMap<bigint | undefined, readonly RunningRent[]>;

export interface Due extends Claim {
  readonly kind: "invoice" | "refund" | "rent";
  readonly creditor: bigint;
  /** None for an invoice to whoever has its link. */
  readonly debtor: bigint | undefined;
  readonly slot: bigint;
  readonly left: bigint;
  readonly month?: bigint;
  /** A month that has not begun on this device. It can be paid, but is not owed yet, and cannot be collected. */
  readonly isAhead?: boolean;
  /** A month that the ledger has written down by itself, and that no change of its rent alters. */
  readonly isFixed?: boolean;
  /** The monthly payment of a rent, unless that has ended. */
  readonly mandate?: MandateTerms;
}

/** What either party sends to have a rent paid under its mandate, if that covers it. */
export const collectionOfDue = ({ creditor, debtor, left, month, mandate, isAhead }: Due) =>
  mandate && !isAhead && debtor !== undefined && left <= mandate.amount
    ? ({ kind: "collect", payer: debtor, name: mandate.name, recipient: creditor, amount: left, month } as const)
    : undefined;

export function debtOf({ kind, creditor, debtor, name, secret, month = 0n }: Due): Debt {
  if (kind === "rent") return { kind: "month", creditor, name, month };
  return kind === "refund" ? { kind, creditor, name } : { kind, creditor, name, debtor, secret };
}

/**
 * What the debtor sends. The ledger refuses it if anything has been paid of the debt since it was read.
 * @param payer for an invoice to anybody, or another's
 */
export function paymentOfDue(due: Due, amount = due.left, payer = due.debtor): Operation {
  const { creditor: recipient, name: reference, secret } = due;
  // Only this older form leaves it open who pays.
  if (payer === undefined)
    return { kind: "payRequest", recipient, amount, reference, made: claimCode(undefined, secret) };
  return paymentOf(payer, debtOf(due), due.paid, amount);
}

/** What the creditor sends, to forgive so much more. */
export const forgivenessOf = ({ creditor, debtor, name, slot, forgiven, left }: Due, more = left) =>
  changeClaim(creditor, "forgive", { party: debtor, name, slot, amount: forgiven + more });

/** Whether the debtor has agreed to it, and its day is past on this device. */
export function isInArrears({ consent, left, day }: Due, time: bigint): boolean {
  const now = new Date(Number(time));
  return (
    consent === "accepted" && left > 0n && day < Date.UTC(now.getFullYear(), now.getMonth(), now.getDate()) / DAY_MILLIS
  );
}

/** Each list is in order of the other party. Rents run through the month that it is on this device. */
export class Dues {
  readonly rents: Rents;
  readonly schedules: Schedules;
  readonly #lists: PartyLists;

  constructor(client: Client, account: bigint, options: DuesOptions = {}) {
    const party = options.party === undefined ? undefined : whole(options.party, "an account");
    this.#lists = new PartyLists(client, whole(account, "an account"), { ...options, party });
    this.rents = new Rents(this.#lists);
    this.schedules = new Schedules(this.#lists);
  }

  /**
   * `owed` has the invoices that are not yet accepted. `promised` has the rents of those from whom the account has never
   * collected, and who have accepted none of its own, since anybody can set one up.
   * @param looksAhead also gives the months that have yet to begin, as `payable` does
   */
  async receivables(looksAhead = false): Promise<{ owed: Due[]; promised: Due[] }> {
    const all = await this.#steadily(sorts.claims, () => this.rents.toIt(), looksAhead);
    if (!all.some(({ kind }) => kind === "rent")) return { owed: all, promised: [] };
    const accepted: ReadonlySet<bigint | undefined> = await this.acceptedTenants();
    const isOwed = ({ kind, debtor }: Due) => kind !== "rent" || accepted.has(debtor);
    return { owed: all.filter(isOwed), promised: all.filter((due) => !isOwed(due)) };
  }

  /** For a `party` that is named it gives all, so that a first rent can be collected. */
  async owedTo(): Promise<Due[]> {
    if (this.#lists.options.party !== undefined) return this.#steadily(sorts.claims, () => this.rents.toIt());
    return (await this.receivables()).owed;
  }

  async acceptedTenants(): Promise<Set<bigint>> {
    const entries = await this.#lists.list(sorts.acceptedTenants, this.#lists.options.party ?? 0n, (payer) => payer);
    return new Set(entries.map(({ key }) => key));
  }

  owedBy(): Promise<Due[]> {
    return this.#steadily(sorts.debts, () => this.rents.byIt());
  }

  /** All that it can pay: the invoices that it has not accepted, what it owes, and the next month of each rent that has yet to begin. */
  async payable(): Promise<Due[]> {
    const own = await this.#lists.own();
    const hasRents = monthliesOf(own.value, own.time).some(({ recipient }) => this.#lists.isMeant(recipient));
    if (!hasRents && !own.value?.tree && !own.value?.extension?.pending) return [];
    const month = localMonthOf(own.time);
    // In this order, an invoice that is accepted between the two reads shows in at least one of them.
    const offered = await this.#combine(sorts.offers, false, new Map(), month);
    const owed = await this.#steadily(sorts.debts, () => this.rents.byIt(), true);
    return [...offered.filter((due) => !owed.some((each) => isSameDebt(debtOf(each), debtOf(due)))), ...owed];
  }

  /** Its debts that have ended under version 4. Strangers can add to them, so name a `party`. */
  async paid(): Promise<Due[]> {
    const { time } = await this.#lists.read(queries.card(this.#lists.account));
    if ((this.#lists.client.verifier.version ?? 0n) < 4n) return [];
    return this.#combine(sorts.paid, false, new Map(), localMonthOf(time), true);
  }

  /** The invoices to it that it has not accepted. Anybody can send one. */
  offered(): Promise<Due[]> {
    return this.#steadily(sorts.offers, async () => []);
  }

  /** Its invoices, and the refunds to it, that have ended. */
  settled(): Promise<Due[]> {
    return this.#steadily(sorts.settled, async () => []);
  }

  /** The rents and the claims are read at different blocks. They fit together for each party whose rents are the same before and after. */
  async #steadily(sort: Sort<ClaimKey, Claim>, read: () => Promise<RunningRent[]>, looksAhead = false): Promise<Due[]> {
    const readRents = async () => byParty(await read());
    const month = localMonthOf((await this.#lists.own()).time);
    let [all, rents, wanted] = [[] as Due[], await readRents(), undefined as Set<bigint | undefined> | undefined];
    const isCreditor = sort === sorts.claims || sort === sorts.settled;
    const partyOf = (due: Due) => (isCreditor ? due.debtor : due.creditor);
    for (let reading = 1; wanted?.size !== 0; reading++) {
      const [before, asked] = [rents, wanted];
      const dues = await this.#combine(sort, isCreditor, before, month, looksAhead);
      const after = reading === MAX_READINGS ? before : await readRents();
      const isAsked = (party: bigint | undefined) => asked?.has(party) ?? true;
      const unsteady = new Set(
        [...before.keys(), ...after.keys()].filter(
          (party) => isAsked(party) && !areSame(before.get(party), after.get(party)),
        ),
      );
      all = all.concat(dues.filter((due) => isAsked(partyOf(due)) && !unsteady.has(partyOf(due))));
      [rents, wanted] = [after, unsteady];
    }
    return all.sort(
      (one, other) => Number((partyOf(one) ?? -1n) - (partyOf(other) ?? -1n)) || Number(one.day - other.day),
    );
  }

  async #combine(
    sort: Sort<ClaimKey, Claim>,
    isCreditor: boolean,
    rents: ByParty,
    lastMonth: bigint,
    looksAhead = false,
  ): Promise<Due[]> {
    const dues = new Map<string, Due>();
    const add = (party: bigint | undefined, slot: bigint, claim: Claim & Pick<Due, "isFixed">) => {
      const [name, isRent] = [foldName(claim.name), slot > REFUND];
      const named = (isRent ? (rents.get(party) ?? []) : [])
        .flatMap(({ mandate }) => mandate ?? [])
        .filter((terms) => terms.name === claim.name || foldName(terms.name) === name);
      // Version 1 allowed two rents that differ only in spelling and amount.
      const hasTwins = named.some(({ amount }) => amount !== named[0]?.amount);
      dues.set(`${party} ${slot} ${hasTwins ? claim.amount : 0} ${name}`, {
        ...claim,
        kind: isRent ? "rent" : slot === INVOICE ? "invoice" : "refund",
        creditor: isCreditor ? this.#lists.account : (party as bigint),
        debtor: isCreditor ? party : this.#lists.account,
        slot,
        left: claim.amount - claim.paid - claim.forgiven,
        month: isRent ? slot - slotOf(0n) : undefined,
        ...(slot > slotOf(lastMonth) && { isAhead: true }),
        mandate: named.find((terms) => terms.name === claim.name) ?? named.at(-1),
      });
    };
    const most = this.#lists.isBeforeVersion3() ? MAX_UNTOUCHED_MONTHS_IN_VERSION_2 : MAX_UNTOUCHED_MONTHS;
    for (const [party, own] of rents) {
      for (const { rent } of own) {
        const months = [];
        let month = nextMonthOf(rent);
        const end = rent.steps.at(-1)?.amount === 0n ? monthOfDay((rent.steps.at(-1)?.day ?? 0n) - 1n) : lastMonth;
        const earliest = (end < lastMonth ? end : lastMonth) + 1n - most;
        if (month !== undefined && month < earliest) month = nextMonthOf(rent, earliest);
        for (; month !== undefined && month <= lastMonth; month = nextMonthOf(rent, month + 1n)) months.push(month);
        if (month !== undefined && looksAhead && isAgreed(rent, month)) months.push(month);
        for (const each of months) {
          const amount = amountOfMonth(rent, each);
          const consent = isAgreed(rent, each) ? "accepted" : "offered";
          // Nothing is due before the rent begins.
          const [first, start] = [firstDayOf(each), rent.steps[0]?.day ?? 0n];
          const claim = {
            name: rent.name,
            amount,
            paid: 0n,
            forgiven: 0n,
            day: start > first ? start : first,
            secret: 0n,
          };
          if (amount > 0n) add(party, slotOf(each), { ...claim, consent });
        }
      }
    }
    for (const { key, value } of await this.#lists.byClaimKey(sort))
      add(key.party, key.slot, key.slot > REFUND ? { ...value, isFixed: true } : value);
    return [...dues.values()].filter(({ isAhead }) => looksAhead || !isAhead);
  }
}

function byParty(all: readonly RunningRent[]): ByParty {
  const rents = new Map<bigint, RunningRent[]>();
  for (const each of all) rents.set(each.party, [...(rents.get(each.party) ?? []), each]);
  return rents;
}

/** By the newest answers, however old they are, so that a wrong clock stops no payment. */
export const duesAt = (client: Client, account: bigint, party: bigint | undefined, trying: Trying) =>
  new Dues(client, account, {
    party,
    read: async <T>(query: Query<T>) => (await client.readNewest([query], trying))[0] as Reading<T>,
  });

const areSame = (some: readonly RunningRent[] = [], others: readonly RunningRent[] = []) =>
  some.length === others.length &&
  some.every(({ rent }, at) => equal(Rent.encode(rent), Rent.encode((others[at] as RunningRent).rent)));

/** What an account is owed and what it owes, proved complete: its claims, and the months of rent that have none yet. */
import { localMonthOf, monthliesOf, openMonths } from "./access.ts";
import type { Operation } from "./actions.ts";
import { paymentOf } from "./book.ts";
import { type Claim, type ClaimKey, changeClaim, claimCode, INVOICE, markOf, REFUND, slotOf } from "./claims.ts";
import type { Client } from "./client.ts";
import { type Debt, isSameDebt } from "./debt.ts";
import type { Trying } from "./failover.ts";
import { foldName } from "./payment-name.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import { CLAIMED_THROUGH, OWED_THROUGH, RENT_STOPS, sorts, type Tenancy } from "./sorts.ts";
import type { Range, Sort } from "./tree.ts";
import { MAX_VARINT, toHex, whole } from "./wire.ts";

const DAY_MILLIS = 86_400_000;
const MAX_UNTOUCHED_MONTHS = 1_200n;
const MAX_UNTOUCHED_MONTHS_IN_VERSION_2 = 120n;
const FEW_ENTRIES = 32;
/** Or a tenant who changed a mandate in every block would hold the list up. Theirs may then show a month that has just been paid. */
const MAX_READINGS = 4;

type Terms = Pick<Tenancy, "name" | "amount" | "nextMonth"> & Partial<Pick<Tenancy, "held" | "hasBegun">>;

interface Rent {
  readonly terms: Terms;
  readonly hasEnded?: boolean;
  /** The last month that is owed though it is held or has ended. */
  readonly owedThrough?: bigint;
}

type Rents = ReadonlyMap<bigint | undefined, readonly Rent[]>;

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
  /** The monthly payment of a rent, unless that has ended. */
  readonly mandate?: Terms;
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

export interface DuesOptions extends Trying {
  /** Only those with that account. */
  readonly party?: bigint;
  /** For a caller that has a policy of its own for old answers. */
  readonly read?: <T>(query: Query<T>) => Promise<Reading<T>>;
}

/** Each list is in order of the other party. Rents run through the month that it is on this device. */
export class Dues {
  constructor(
    private readonly client: Client,
    private readonly account: bigint,
    private readonly options: DuesOptions = {},
  ) {
    this.account = whole(account, "an account");
    this.options = { ...options, party: options.party === undefined ? undefined : whole(options.party, "an account") };
  }

  /**
   * `owed` has the invoices that are not yet accepted. `promised` has the rents of those from whom the account has never
   * collected, since anybody can set one up.
   */
  async receivables(): Promise<{ owed: Due[]; promised: Due[] }> {
    const all = await this.#steadily(sorts.claims, () => this.#tenants());
    if (!all.some(({ kind }) => kind === "rent")) return { owed: all, promised: [] };
    const accepted: ReadonlySet<bigint | undefined> = await this.acceptedTenants();
    const isOwed = ({ kind, debtor }: Due) => kind !== "rent" || accepted.has(debtor);
    return { owed: all.filter(isOwed), promised: all.filter((due) => !isOwed(due)) };
  }

  /** For a `party` that is named it gives all, so that a first rent can be collected. */
  async owedTo(): Promise<Due[]> {
    if (this.options.party !== undefined) return this.#steadily(sorts.claims, () => this.#tenants());
    return (await this.receivables()).owed;
  }

  async acceptedTenants(): Promise<Set<bigint>> {
    const entries = await this.#list(sorts.acceptedTenants, this.options.party ?? 0n, (payer) => payer);
    return new Set(entries.map(({ key }) => key));
  }

  owedBy(): Promise<Due[]> {
    return this.#steadily(sorts.debts, () => this.#landlords());
  }

  /** All that it can pay: the invoices that it has not accepted, what it owes, and the next month of each rent that has yet to begin. */
  async payable(): Promise<Due[]> {
    const own = await this.#read(queries.account(this.account));
    const hasRents = monthliesOf(own.value, own.time).some(({ recipient }) => this.#isMeant(recipient));
    if (!hasRents && !own.value?.tree && !own.value?.extension?.pending) return [];
    const month = localMonthOf(own.time);
    // In this order, an invoice that is accepted between the two reads shows in at least one of them.
    const offered = await this.#combine(sorts.offers, false, new Map(), month);
    const owed =
      hasRents || own.value?.extension?.pending
        ? await this.#steadily(sorts.debts, () => this.#landlords(), true)
        : await this.#combine(sorts.debts, false, new Map(), month, true);
    return [...offered.filter((due) => !owed.some((each) => isSameDebt(debtOf(each), debtOf(due)))), ...owed];
  }

  /** Its debts that have ended under version 4. Strangers can add to them, so name a `party`. */
  async paid(): Promise<Due[]> {
    const { time } = await this.#read(queries.card(this.account));
    if ((this.client.verifier.version ?? 0n) < 4n) return [];
    return this.#combine(sorts.paid, false, new Map(), localMonthOf(time), true);
  }

  /** The invoices to it that it has not accepted. Anybody can send one. */
  offered(): Promise<Due[]> {
    return this.#steadily(sorts.offers, async () => new Map());
  }

  /** Its invoices, and the refunds to it, that have ended. */
  settled(): Promise<Due[]> {
    return this.#steadily(sorts.settled, async () => new Map());
  }

  /** The rents and the claims are read at different blocks. They fit together for each party whose rents are the same before and after. */
  async #steadily(sort: Sort<ClaimKey, Claim>, readRents: () => Promise<Rents>, looksAhead = false): Promise<Due[]> {
    const month = localMonthOf((await this.#read(queries.account(this.account))).time);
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
    rents: Rents,
    lastMonth: bigint,
    looksAhead = false,
  ): Promise<Due[]> {
    const dues = new Map<string, Due>();
    const add = (party: bigint | undefined, slot: bigint, claim: Claim) => {
      const [name, isRent] = [foldName(claim.name), slot > REFUND];
      const named = (isRent ? (rents.get(party) ?? []) : [])
        .filter(({ terms, hasEnded }) => !hasEnded && (terms.name === claim.name || foldName(terms.name) === name))
        .map(({ terms }) => terms);
      // Version 1 allowed two rents that differ only in spelling and amount.
      const hasTwins = named.some(({ amount }) => amount !== named[0]?.amount);
      dues.set(`${party} ${slot} ${hasTwins ? claim.amount : 0} ${name}`, {
        ...claim,
        kind: isRent ? "rent" : slot === INVOICE ? "invoice" : "refund",
        creditor: isCreditor ? this.account : (party as bigint),
        debtor: isCreditor ? party : this.account,
        slot,
        left: claim.amount - claim.paid - claim.forgiven,
        month: isRent ? slot - slotOf(0n) : undefined,
        ...(slot > slotOf(lastMonth) && { isAhead: true }),
        mandate: named.find((terms) => terms.name === claim.name) ?? named.at(-1),
      });
    };
    const most = this.#isBeforeVersion3() ? MAX_UNTOUCHED_MONTHS_IN_VERSION_2 : MAX_UNTOUCHED_MONTHS;
    for (const [party, own] of rents) {
      for (const { terms, hasEnded, owedThrough = -1n } of own) {
        const { name, amount, nextMonth, held } = terms;
        const coming = nextMonth > lastMonth ? nextMonth : lastMonth + 1n;
        const last = hasEnded ? owedThrough : looksAhead && !held ? coming : lastMonth;
        // One that is held may be a thief's. Its payer has yet to agree to its later months.
        const earliest = (hasEnded ? last : lastMonth) + 1n - most;
        for (let month = nextMonth > earliest ? nextMonth : earliest; month <= last; month++) {
          const day = BigInt(Date.UTC(1970, Number(month)) / DAY_MILLIS);
          add(party, slotOf(month), {
            name,
            amount,
            paid: 0n,
            forgiven: 0n,
            consent: held && month > owedThrough ? "offered" : "accepted",
            day,
            secret: 0n,
          });
        }
      }
    }
    for (const { key, value } of await this.#byClaimKey(sort)) add(key.party, key.slot, value);
    return [...dues.values()].filter(({ isAhead }) => looksAhead || !isAhead);
  }

  /** The monthly payments to the account, by payer. */
  async tenants(): Promise<Map<bigint, Tenancy[]>> {
    const all = [...(await this.#presentTenants())].map(
      ([payer, rents]) => [payer, rents.filter(({ hasEnded }) => !hasEnded).map(({ terms }) => terms)] as const,
    );
    return new Map(all.filter(([, rents]) => rents.length > 0));
  }

  async #tenants(): Promise<Rents> {
    return this.#withNotes(CLAIMED_THROUGH, await this.#presentTenants());
  }

  async #presentTenants(): Promise<Map<bigint, (Rent & { readonly terms: Tenancy })[]>> {
    const entries = await this.#list(sorts.tenants, this.options.party ?? 0n, (payer) => payer);
    const hasStops = entries.length > 0 && (this.client.verifier.version ?? 0n) >= 4n;
    const stops = hasStops ? await this.#byClaimKey(RENT_STOPS) : [];
    const time = stops.length > 0 ? (await this.#read(queries.account(this.account))).time : 0n;
    const due = new Map(
      stops
        .filter(({ value }) => value.due <= time)
        .map(({ key, value }) => [`${key.party} ${toHex(key.mark)}`, value]),
    );
    const present = (payer: bigint, terms: Tenancy) => {
      const stop = due.size > 0 && due.get(`${payer} ${toHex(markOf(terms.name))}`);
      return stop ? this.#stopped(terms, stop.due, stop.ends) : { terms };
    };
    return new Map(entries.map(({ key, value }) => [key, value.map((terms) => present(key, terms))]));
  }

  /** A motion whose time has come may have stopped some. Their months get claims only with the account's next action. */
  async #landlords(): Promise<Rents> {
    const { value, time } = await this.#read(queries.account(this.account));
    const present = monthliesOf(value, time);
    const due = value?.extension?.pending?.due ?? MAX_VARINT;
    const rents = new Map<bigint, Rent[]>();
    for (const terms of due <= time ? monthliesOf(value, due - 1n) : present) {
      const { recipient } = terms;
      const later = present.find(({ name }) => name === terms.name);
      const rent = later && later.held === terms.held ? { terms } : this.#stopped(terms, due, !later);
      if (this.#isMeant(recipient)) rents.set(recipient, [...(rents.get(recipient) ?? []), rent]);
    }
    return this.#withNotes(OWED_THROUGH, rents);
  }

  /** Since version 4 the running month stays owed, unless it may be a held rent's first. */
  #stopped<T extends Terms>(terms: T, due: bigint, hasEnded: boolean): Rent & { readonly terms: T } {
    const [month = 0n] = openMonths(due);
    const keepsIt =
      this.client.verifier.hadReachedBefore(4n, due) && (hasEnded || terms.nextMonth < month || terms.hasBegun);
    return {
      terms: { ...terms, held: true },
      hasEnded,
      owedThrough: terms.held ? undefined : month - (keepsIt ? 0n : 1n),
    };
  }

  /** Where a tenant had no room for claims, the ledger has noted only the last month. */
  async #withNotes(sort: Sort<ClaimKey, bigint>, rents: Rents): Promise<Rents> {
    const hasStopped = ({ terms, hasEnded }: Rent) => hasEnded || terms.held;
    if (this.#isBeforeVersion3() || ![...rents.values()].flat().some(hasStopped)) return rents;
    const entries = await this.#byClaimKey(sort);
    const notes = new Map(entries.map(({ key, value }) => [`${key.party} ${toHex(key.mark)} ${key.slot}`, value]));
    const noted = (party: bigint | undefined, rent: Rent): Rent => {
      const [shared = -1n, own = -1n] = [0n, rent.terms.amount].map((slot) =>
        hasStopped(rent) ? notes.get(`${party} ${toHex(markOf(rent.terms.name))} ${slot}`) : undefined,
      );
      const owedThrough = shared > own ? shared : own;
      return owedThrough > (rent.owedThrough ?? -1n) ? { ...rent, owedThrough } : rent;
    };
    return new Map([...rents].map(([party, own]) => [party, own.map((rent) => noted(party, rent))]));
  }

  #byClaimKey<V>(sort: Sort<ClaimKey, V>) {
    return this.#list(sort, { party: this.options.party, mark: new Uint8Array(8), slot: 0n }, ({ party }) => party);
  }

  #isBeforeVersion3(): boolean {
    return (this.client.verifier.version ?? 3n) < 3n;
  }

  /** Version 1 has no lists. */
  async #list<K, V>(sort: Sort<K, V>, first: K, partyOf: (key: K) => bigint | undefined) {
    const limit = this.options.party === undefined ? undefined : FEW_ENTRIES;
    const all: Range<K, V>["entries"][] = [];
    let next = this.client.verifier.hadLeftVersion1Before(MAX_VARINT) ? first : undefined;
    while (next !== undefined && this.#isMeant(partyOf(next))) {
      const { value }: Reading<Range<K, V> | undefined> = await this.#read(
        queries.entries(sort, this.account, next, limit),
      );
      all.push(value?.entries.filter(({ key }) => this.#isMeant(partyOf(key))) ?? []);
      next = value?.next;
    }
    return all.flat();
  }

  #isMeant(party: bigint | undefined): boolean {
    return (this.options.party ?? party) === party;
  }

  #read<T>(query: Query<T>): Promise<Reading<T>> {
    return this.options.read?.(query) ?? this.client.read(query, this.options);
  }
}

/** By the newest answers, however old they are, so that a wrong clock stops no payment. */
export const duesAt = (client: Client, account: bigint, party: bigint | undefined, trying: Trying) =>
  new Dues(client, account, {
    party,
    read: async <T>(query: Query<T>) => (await client.readNewest([query], trying))[0] as Reading<T>,
  });

const areSame = (some: readonly Rent[] = [], others: readonly Rent[] = []) =>
  some.length === others.length &&
  some.every(
    (rent, at) =>
      rent.owedThrough === others[at]?.owedThrough &&
      (["name", "amount", "nextMonth", "held"] as const).every((term) => rent.terms[term] === others[at]?.terms[term]),
  );

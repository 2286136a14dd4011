/** An account's rents and the offers of them, proved complete, in order of the other party. */
import { monthliesOf, openMonths } from "./access.ts";
import { type ClaimKey, markOf } from "./claims.ts";
import type { PartyLists } from "./party-lists.ts";
import { firmThrough, type Rent, type RentOffer, rentOfMandate, stoppedRent } from "./rent.ts";
import { CLAIMED_THROUGH, OWED_THROUGH, RENT_STOPS, sorts, type Tenancy } from "./sorts.ts";
import type { Sort } from "./tree.ts";
import { MAX_VARINT, toHex } from "./wire.ts";

export type MandateTerms = Pick<Tenancy, "name" | "amount" | "nextMonth"> & Partial<Pick<Tenancy, "held" | "hasBegun">>;

/** The `party` is the tenant of a rent to the account, or the landlord of one that it pays. */
export interface RunningRent {
  readonly party: bigint;
  readonly rent: Rent;
  /** Unless that has ended. */
  readonly mandate?: MandateTerms | undefined;
}

export type OfferedRent = RentOffer & { readonly party: bigint };

interface Listed {
  readonly party: bigint;
  readonly mandate: MandateTerms;
  /** What a motion has done to it, if the ledger has not yet written that down. */
  readonly stop?: { readonly due: bigint; readonly ends: boolean } | undefined;
}

type Entries<V> = readonly { readonly key: ClaimKey; readonly value: V }[];

const placeOf = ({ party, mark, slot }: ClaimKey) => `${party} ${toHex(mark)} ${slot}`;
const byPlace = <V>(entries: Entries<V>) => new Map(entries.map((entry) => [placeOf(entry.key), entry]));

/** It hashes no name for an empty list. */
const entryOf = <V>(all: ReadonlyMap<string, V>, party: bigint, name: string, slot = 0n) =>
  all.size > 0 ? all.get(placeOf({ party, mark: markOf(name), slot })) : undefined;

export class Rents {
  constructor(private readonly lists: PartyLists) {}

  /** Those of which it is the landlord. Anybody can set one up that `isStated` denies. */
  async toIt(): Promise<RunningRent[]> {
    const { time } = await this.lists.own();
    const tenants = await this.lists.list(sorts.tenants, this.lists.options.party ?? 0n, (payer) => payer);
    const pending = tenants.length > 0 ? await this.lists.sinceVersion4(RENT_STOPS) : [];
    const stops = byPlace(pending.filter(({ value }) => value.due <= time));
    const mandates = tenants.flatMap(({ key: party, value }) =>
      value.map((mandate) => ({ party, mandate, stop: entryOf(stops, party, mandate.name)?.value })),
    );
    return this.#combined(mandates, await this.lists.sinceVersion4(sorts.rents), CLAIMED_THROUGH);
  }

  /** Those that it pays. */
  async byIt(): Promise<RunningRent[]> {
    const { value, time } = await this.lists.own();
    const present = monthliesOf(value, time);
    const due = value?.extension?.pending?.due ?? MAX_VARINT;
    const mandates = (due <= time ? monthliesOf(value, due - 1n) : present)
      .filter(({ recipient }) => this.lists.isMeant(recipient))
      .map((mandate) => {
        const later = present.find(({ name }) => name === mandate.name);
        const stop = later && later.held === mandate.held ? undefined : { due, ends: !later };
        return { party: mandate.recipient, mandate, stop };
      });
    return this.#combined(mandates, value?.tree ? await this.lists.sinceVersion4(sorts.rentsOwed) : [], OWED_THROUGH);
  }

  /** Those that their tenants have yet to answer. */
  offeredByIt(): Promise<OfferedRent[]> {
    return this.#offers(sorts.rentOffers);
  }

  /** Anybody can offer one. */
  offeredToIt(): Promise<OfferedRent[]> {
    return this.#offers(sorts.rentsOffered);
  }

  async #offers(sort: Sort<ClaimKey, RentOffer>): Promise<OfferedRent[]> {
    const entries = (await this.lists.own()).value?.tree ? await this.lists.sinceVersion4(sort) : [];
    return entries.map(({ key, value }) => ({ ...value, party: key.party as bigint }));
  }

  /** @param ofNotes where version 3 noted the last month that was owed, if a tenant had no room for claims */
  async #combined(mandates: readonly Listed[], records: Entries<Rent>, ofNotes: Sort<ClaimKey, bigint>) {
    const needsNotes = !this.lists.isBeforeVersion3() && mandates.some(({ mandate, stop }) => mandate.held || stop);
    const [notes, rest] = [byPlace(needsNotes ? await this.lists.byClaimKey(ofNotes) : []), byPlace(records)];
    const all: RunningRent[] = mandates.map(({ party, mandate, stop }) => {
      const record = entryOf(rest, party, mandate.name);
      if (record) rest.delete(placeOf(record.key));
      const noted = [0n, mandate.amount].map((slot) => entryOf(notes, party, mandate.name, slot)?.value ?? -1n);
      const rent = record?.value ?? noted.reduce(firmThrough, rentOfMandate(mandate));
      return stop ? this.#stopped({ party, rent, mandate }, stop) : { party, rent, mandate };
    });
    for (const { key, value } of rest.values()) all.push({ party: key.party as bigint, rent: value });
    return all
      .filter(({ rent, mandate }) => mandate || rent.steps.length > 0)
      .sort((one, other) => Number(one.party - other.party));
  }

  /** Since version 4 the running month stays owed, unless it may be a held rent's first. */
  #stopped({ party, rent, mandate }: RunningRent & Listed, { due, ends }: NonNullable<Listed["stop"]>): RunningRent {
    const [month = 0n] = openMonths(due);
    const keepsIt =
      this.lists.client.verifier.hadReachedBefore(4n, due) && (ends || mandate.nextMonth < month || mandate.hasBegun);
    return {
      party,
      rent: stoppedRent(rent, ends ? "stopped" : "held", keepsIt ? month : month - 1n),
      mandate: ends ? undefined : { ...mandate, held: true },
    };
  }
}

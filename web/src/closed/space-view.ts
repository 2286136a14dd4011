import { accessOf, awaitsKey, isLocked, keeps } from "../access.ts";
import type { Client } from "../client.ts";
import type { Trying } from "../failover.ts";
import { entriesOf } from "../lists.ts";
import { type Query, queries, type Reading } from "../queries.ts";
import { sorts } from "../sorts.ts";
import { NOBODY, type Secrecy, type Space, type WholePost } from "../state.ts";
import type { Holder } from "./key-note.ts";

const READS_AT_ONCE = 200;

export type Closed = Space & { readonly secrecy: Secrecy };

export function* inParts<T>(all: readonly T[], size: number): Generator<T[]> {
  for (let at = 0; at < all.length; at += size) yield all.slice(at, at + size);
}

/** What is proved of one space. Every answer is current, and none is older than one before it. */
export class SpaceView {
  constructor(
    private readonly client: Client,
    readonly number: bigint,
    private readonly trying: Trying,
  ) {}

  async space(): Promise<Closed> {
    const { value } = await this.client.read(queries.space(this.number), this.trying);
    if (!value?.secrecy) throw new Error(`there is no closed space ${this.number}`);
    return { ...value, secrecy: value.secrecy };
  }

  /** Without any that is no key note of this space. */
  keyNotes(posts: readonly bigint[]): Promise<WholePost[]> {
    return this.#inBulk(posts, queries.post, ({ value }) =>
      value?.space === this.number && value.author === NOBODY ? [value] : [],
    );
  }

  /** By the device's own account, which it may read even if it is not in the space. */
  async hasOwn({ account, key }: Holder): Promise<boolean> {
    const { value, time } = await this.client.read(queries.account(account), this.trying);
    const isIn = value?.roles.some(({ space, role }) => space === this.number && role !== "invited");
    return value !== undefined && isIn === true && keeps(accessOf(value, time), key);
  }

  async members(): Promise<bigint[]> {
    const members = [];
    for await (const { key } of entriesOf(this.client, sorts.members, this.number, this.trying)) members.push(key);
    return members;
  }

  /** Those of them who are in the space, each with the keys that its account keeps. */
  async membersAmong(accounts: readonly bigint[]): Promise<Holder[]> {
    const role = (account: bigint) => queries.entry(sorts.members, this.number, account);
    return this.holdersOf(await this.#inBulk(accounts, role, ({ value }, account) => (value ? [account] : [])));
  }

  /** A key that is about to be removed is left out, since it may be a thief's. */
  holdersOf(accounts: readonly bigint[]): Promise<Holder[]> {
    return this.#inBulk(accounts, queries.card, ({ value, time }, account) => {
      const access = value && accessOf(value, time);
      return access?.keys.filter((key) => keeps(access, key)).map((key) => ({ account, key })) ?? [];
    });
  }

  /** A member's keys that somebody holds, that may post, and that no vote puts in doubt. */
  async heirsIn(account: bigint): Promise<Holder[]> {
    const { value, time } = await this.client.read(queries.card(account), this.trying);
    const access = value && !value.frozen && accessOf(value, time);
    return access && !isLocked(access) && !awaitsKey(access) ? this.membersAmong([account]) : [];
  }

  async #inBulk<T, R>(
    numbers: readonly bigint[],
    ask: (number: bigint) => Query<T>,
    take: (reading: Reading<T>, number: bigint) => R[],
  ): Promise<R[]> {
    const found = [];
    for (const some of inParts([...new Set(numbers)], READS_AT_ONCE)) {
      const readings = await this.client.readAll(
        some.map((number) => ask(number)),
        this.trying,
      );
      found.push(...readings.flatMap((reading, at) => take(reading, some[at] as bigint)));
    }
    return found;
  }
}

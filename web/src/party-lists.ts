/** Reads those of an account's lists that are in order of the other party, whole or for one party. */
import type { ClaimKey } from "./claims.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import type { Range, Sort } from "./tree.ts";
import { MAX_VARINT } from "./wire.ts";

const FEW_ENTRIES = 32;

export interface DuesOptions extends Trying {
  /** Only those with that account. */
  readonly party?: bigint;
  /** For a caller that has a policy of its own for old answers. */
  readonly read?: <T>(query: Query<T>) => Promise<Reading<T>>;
}

export class PartyLists {
  constructor(
    readonly client: Client,
    readonly account: bigint,
    readonly options: DuesOptions,
  ) {}

  own() {
    return this.read(queries.account(this.account));
  }

  byClaimKey<V>(sort: Sort<ClaimKey, V>) {
    return this.list(sort, { party: this.options.party, mark: new Uint8Array(8), slot: 0n }, ({ party }) => party);
  }

  /** Of a sort that older versions lack. */
  async sinceVersion4<V>(sort: Sort<ClaimKey, V>) {
    return (this.client.verifier.version ?? 0n) >= 4n ? this.byClaimKey(sort) : [];
  }

  isBeforeVersion3(): boolean {
    return (this.client.verifier.version ?? 3n) < 3n;
  }

  /** Version 1 has no lists. */
  async list<K, V>(sort: Sort<K, V>, first: K, partyOf: (key: K) => bigint | undefined) {
    const limit = this.options.party === undefined ? undefined : FEW_ENTRIES;
    const all: Range<K, V>["entries"][] = [];
    let next = this.client.verifier.hadLeftVersion1Before(MAX_VARINT) ? first : undefined;
    while (next !== undefined && this.isMeant(partyOf(next))) {
      const { value }: Reading<Range<K, V> | undefined> = await this.read(
        queries.entries(sort, this.account, next, limit),
      );
      all.push(value?.entries.filter(({ key }) => this.isMeant(partyOf(key))) ?? []);
      next = value?.next;
    }
    return all.flat();
  }

  isMeant(party: bigint | undefined): boolean {
    return (this.options.party ?? party) === party;
  }

  read<T>(query: Query<T>): Promise<Reading<T>> {
    return this.options.read?.(query) ?? this.client.read(query, this.options);
  }
}

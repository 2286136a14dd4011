import { Operation } from "./actions.ts";
import { ClosedSpace, type Legibility, MAX_SEALINGS } from "./closed/closed-space.ts";
import type { Trying } from "./failover.ts";
import type { Member } from "./member.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import type { Entry } from "./receipts.ts";
import { ABSENT, type Fee, isLive, MAX_WRITES, type RecordWrite, type SpaceRecord } from "./records.ts";
import { sorts } from "./sorts.ts";
import { Refused } from "./space-polls.ts";
import type { Range } from "./tree.ts";

/** A node cannot be told where a range ends, so the parts begin small. */
const PARTS = [64, 512];

/** It has a `value` exactly if it is readable, as all are outside closed spaces. */
export type FoundRecord = Omit<SpaceRecord, "value"> & {
  readonly key: string;
  readonly value: Uint8Array | undefined;
  readonly legibility: Legibility;
};

/** One member's use of any space's records. In a closed space it seals and opens their values. */
export class SpaceRecords {
  private constructor(
    private readonly member: Member,
    private readonly space: bigint,
    private readonly closed: ClosedSpace | undefined,
    private readonly trying: Trying,
  ) {}

  /** It throws if there is no such space, which might yet become a closed one. */
  static async of(member: Member, space: bigint, trying: Trying = {}): Promise<SpaceRecords> {
    const [reading] = await member.client.readNewest([queries.space(space)], trying);
    if (!reading?.value) throw new Refused("no such space");
    return new SpaceRecords(member, space, reading.value.secrecy && new ClosedSpace(member, space, trying), trying);
  }

  /** Undefined if it is proved to be absent, or to have expired. */
  async get(key: string): Promise<FoundRecord | undefined> {
    const { value, time } = await this.#read(queries.entry(sorts.records, this.space, key));
    return value && isLive(value, time) ? this.#open(key, value) : undefined;
  }

  /** All whose keys begin so, in order of their bytes. A long list is fetched in parts, each from a later block. */
  async *list(prefix = ""): AsyncGenerator<FoundRecord> {
    for await (const { key, value } of this.#stored(prefix, true)) yield this.#open(key, value);
  }

  /** For an outbox. If its verdict is `keys changed`, prepare it again. */
  async prepare(writes: readonly RecordWrite[], fee?: Fee): Promise<Operation> {
    const plain = { kind: "writeRecords", space: this.space, writes, fee } as const;
    // It throws before a key epoch is begun for nothing.
    Operation.encode(plain);
    return this.closed && writes.some(({ kind }) => kind === "put")
      ? { ...plain, ...(await this.closed.sealRecords(writes)) }
      : plain;
  }

  /** All of the writes and the payment, or none. It prepares again if a closed space's keys change meanwhile. */
  async write(writes: readonly RecordWrite[], fee?: Fee): Promise<Entry> {
    for (let tries = 1; ; tries++) {
      const entry = await this.member.act(await this.prepare(writes, fee), this.trying);
      if (entry.receipt.inclusion.outcome.verdict !== "keys changed" || tries === MAX_SEALINGS) return entry;
    }
  }

  /** Deletes those that have expired, so that their owners get the memory back. It gives how many. */
  async sweep(prefix = ""): Promise<number> {
    const expired: RecordWrite[] = [];
    for await (const { key } of this.#stored(prefix, false)) expired.push({ kind: "delete", key, expected: ABSENT });
    let count = 0;
    for (let first = 0; first < expired.length; first += MAX_WRITES) {
      const some = expired.slice(first, first + MAX_WRITES);
      const { verdict } = (await this.write(some)).receipt.inclusion.outcome;
      if (verdict === "done") count += some.length;
      else if (verdict !== "version differs") throw new Refused(verdict);
    }
    return count;
  }

  /** Tends a closed space's keys. Call it after reading. */
  async tend(): Promise<void> {
    await this.closed?.tend();
  }

  async #open(key: string, found: SpaceRecord): Promise<FoundRecord> {
    const opened = await this.closed?.openRecord(key, found);
    return { ...found, key, legibility: opened?.legibility ?? "readable", value: opened ? opened.text : found.value };
  }

  async *#stored(prefix: string, areLive: boolean) {
    for (let part = 0, next: string | undefined = prefix; next?.startsWith(prefix); part++) {
      const { value, time }: Reading<Range<string, SpaceRecord> | undefined> = await this.#read(
        queries.entries(sorts.records, this.space, next, PARTS[part]),
      );
      yield* value?.entries.filter((entry) => entry.key.startsWith(prefix) && isLive(entry.value, time) === areLive) ??
        [];
      next = value?.next;
    }
  }

  async #read<T>(query: Query<T>): Promise<Reading<T>> {
    return (await this.member.client.readAll([query], this.trying))[0] as Reading<T>;
  }
}

import { signal } from "@preact/signals";
import {
  type Account,
  AnyEntry,
  decode,
  fromHex,
  movementsOf,
  queries,
  type Reading,
  statement,
  toHex,
} from "../src/index.ts";
import type { Connection } from "./connection.ts";
import type { Shelf } from "./shelf.ts";

const MAX_STORED_ENTRIES = 500;
const PAGES_PER_LOOK_BACK = 4;

export const positionOf = (entry: AnyEntry) => entry.receipt.inclusion.position;

/** An account's balance and its payments, newest first. Nothing gets in here without its proof. */
export class Passbook {
  readonly reading = signal<Reading<Account | undefined> | undefined>(undefined);
  readonly payments = signal<readonly AnyEntry[]>([]);
  /** Payments up to this position may be missing. */
  readonly unsearchedThrough = signal(0n);

  /** The position up to which the account has been looked at, in this visit or an earlier one, and its activity then. */
  #covered: string[];

  constructor(
    private readonly connection: Connection,
    private readonly account: bigint,
    private readonly shelf: Shelf,
    private readonly marks: Shelf,
  ) {
    this.unsearchedThrough.value = BigInt(marks.get("unsearched") ?? 0);
    this.unsearchedThrough.subscribe((position) => marks.set("unsearched", String(position)));
    this.#covered = marks.get("covered")?.split(" ") ?? [];
    this.payments.value = newestFirst(shelf.values().map((hex) => decode(AnyEntry, fromHex(hex))));
  }

  async refresh(): Promise<void> {
    const now = await this.connection.read(queries.account(this.account));
    const before = this.reading.value;
    if (before && now.position < before.position) return;
    this.reading.value = now;
    // Searching costs the node much more than a read does, so it waits until the account has changed.
    const [position = "0", activity] = this.#covered;
    const covered = [String(now.position), activityOf(now.value)];
    this.#covered = covered;
    if (activity !== covered[1]) {
      await this.#search(BigInt(position), now.position);
      this.marks.set("covered", covered.join(" "));
    }
  }

  async searchEarlier(): Promise<void> {
    const through = this.unsearchedThrough.value;
    let rest = through;
    for (let pages = 0; pages < PAGES_PER_LOOK_BACK && rest > 0n; pages++) rest = await this.#page(0n, rest);
    if (this.unsearchedThrough.value === through) this.unsearchedThrough.value = rest;
  }

  add(entry: AnyEntry): void {
    const isPayment = movementsOf(entry).some(({ payer, recipient }) => [payer, recipient].includes(this.account));
    if (!isPayment || this.payments.value.some((each) => positionOf(each) === positionOf(entry))) return;
    this.payments.value = newestFirst([entry, ...this.payments.value]);
    this.shelf.set(String(positionOf(entry)), toHex(AnyEntry.encode(entry)));
    for (const old of this.payments.value.slice(MAX_STORED_ENTRIES)) this.shelf.remove(String(positionOf(old)));
  }

  async #search(after: bigint, through: bigint): Promise<void> {
    const rest = await this.#page(after, through).catch(() => through);
    if (rest > after && rest > this.unsearchedThrough.value) this.unsearchedThrough.value = rest;
  }

  async #page(after: bigint, through: bigint): Promise<bigint> {
    const page = await statement(this.connection.client, this.account, after, through, this.connection.once);
    for (const entry of page.entries) this.add(entry);
    return page.rest;
  }
}

const newestFirst = (entries: AnyEntry[]) =>
  entries.sort((left, right) => Number(positionOf(right) - positionOf(left)));

/** Any payment in or out changes the balance or uses a number. */
const activityOf = (account: Account | undefined) =>
  [account?.balance, account?.used.ranges.map(({ from, until }) => [from, until])].join();

/** What a feed of some accounts must bring: the position of each of their lines, which their proved records lead to. */
import { Header } from "./blocks.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { queries } from "./queries.ts";
import { beginningOf, type Footing, rowsBefore, type StatementRow } from "./statement.ts";
import { list, MAX_VARINT, toHex } from "./wire.ts";

/** Enough for a feed that keeps up. */
const FIRST_PAGE_LINES = 16n;

const newestFirst = (one: bigint, other: bigint) => Number(other - one);

export class FeedLines {
  /** The next is the last. */
  #due: bigint[] = [];
  #provedThrough = 0n;
  #provedIn = "";

  constructor(
    private readonly client: Client,
    private readonly accounts: readonly bigint[],
    private readonly trying: Trying,
  ) {}

  /** How far towards `wanted` the feed may skip, without passing a line. Nothing, if the reads for that tell of a rescue. */
  async skip(after: bigint, wanted: bigint): Promise<bigint | undefined> {
    if (this.accounts.length === 0 || wanted <= after) return wanted;
    if (this.#provedIn !== this.#history) [this.#due, this.#provedThrough, this.#provedIn] = [[], 0n, this.#history];
    while ((this.#due.at(-1) ?? wanted) <= after) this.#due.pop();
    if (this.#due.length === 0 && this.#provedThrough < wanted) await this.#read(after);
    if (this.#provedIn !== this.#history) return undefined;
    const clear = (this.#due.at(-1) ?? this.#provedThrough + 1n) - 1n;
    return clear < after ? after : clear < wanted ? clear : wanted;
  }

  get #history(): string {
    return toHex(list(Header).encode(this.client.verifier.restartsFrom(0n)));
  }

  async #read(after: bigint): Promise<void> {
    const readings = await this.client.readNewest(this.accounts.map(queries.account), this.trying);
    const through = readings
      .map(({ position }) => position)
      .sort(newestFirst)
      .at(-1) as bigint;
    const positions = await Promise.all(
      readings.map(({ value }, index) => this.#positionsAfter(after, this.accounts[index] as bigint, value)),
    );
    this.#due = positions
      .flat()
      .filter((position) => position > after && position <= through)
      .sort(newestFirst);
    this.#provedThrough = through;
  }

  async #positionsAfter(after: bigint, account: bigint, footing: Footing | undefined): Promise<bigint[]> {
    const positions: bigint[] = [];
    for (let rest = footing, count = FIRST_PAGE_LINES; rest && rest.lines.position > after; count = MAX_VARINT) {
      const page = await rowsBefore(this.client, account, rest, { count, ...this.trying }).next();
      for (const row of page.value as StatementRow[]) {
        positions.push(row.line.position);
        rest = beginningOf(row);
      }
    }
    return positions;
  }
}

/** Reading an owner's tree from the pages of a proof (PROTOCOL.md, "Trees"). */

import { Hash, hash } from "./crypto.ts";
import { prove } from "./unproved.ts";
import {
  bytes,
  type Codec,
  concat,
  type Decoded,
  decode,
  equal,
  fromHex,
  mapped,
  Reader,
  record,
  toHex,
  varint,
  whole,
} from "./wire.ts";

export const TreeRoot = record({ page: varint, hash: Hash, numbers: varint, spares: varint });
export type TreeRoot = Decoded<typeof TreeRoot>;

/** A sort of entry. Its keys begin with its tag. */
export interface Sort<K, V> {
  readonly tag: number;
  readonly owners: "accounts" | "spaces" | "coops";
  readonly key: Codec<K>;
  readonly value: Codec<V>;
  /** For values with deadlines, which are stored in running time. */
  putOff?(value: V, millis: bigint): V;
}

export interface Range<K, V> {
  readonly entries: readonly { readonly key: K; readonly value: V }[];
  /** The key that follows them, if any does. */
  readonly next?: K;
}

/** A count of bytes and then those, the highest first, so that numbers sort as their bytes do. */
export const KeyNumber: Codec<bigint> = mapped(
  bytes,
  (wire) => BigInt(`0x0${toHex(wire)}`),
  (number) => {
    const digits = whole(number) === 0n ? "" : whole(number).toString(16);
    return fromHex(digits.length % 2 ? `0${digits}` : digits);
  },
);

const ENOUGH_BYTES = 256 << 10;
const PAGE_NUMBER_BYTES = 4;

/** Keys are in hexadecimal, which sorts as their bytes do. */
type Item = { readonly key: string; readonly value: Uint8Array };
type Page = { readonly level: number; readonly items: readonly Item[] };

/** The level of a directory's leaves, which link to compartments. */
const DIRECTORY = 16;
const isLeaf = ({ level }: Page) => level === 0 || level === DIRECTORY;
/** The tags of the count of polls, of rolls, polls and bylaws, and of voters and ballots. */
const [COUNT, ROLLS, POLLS, BYLAWS, VOTERS, BALLOTS] = ["40", "41", "42", "43", "44", "45"] as const;

function compartmentOf(key: string): string {
  const tag = key.slice(0, 2);
  if (tag === ROLLS || tag === POLLS || tag === VOTERS || tag === BALLOTS)
    return key.slice(0, 4 + 2 * Number.parseInt(key.slice(2, 4), 16));
  if (tag === COUNT || tag === BYLAWS) return tag;
  return tag < COUNT ? "00" : "46";
}

const keyOf = <K>({ tag, key }: Sort<K, unknown>, given: K) => toHex(concat(Uint8Array.of(tag), key.encode(given)));

export class Tree {
  readonly #proof: Reader;
  readonly #pages = new Map<string, Page>();

  constructor(
    private readonly root: TreeRoot | undefined,
    proof: Uint8Array,
  ) {
    this.#proof = new Reader(proof);
  }

  get<K, V>(sort: Sort<K, V>, key: K): V | undefined {
    const sought = keyOf(sort, key);
    const [top] = this.#tops(sought, false);
    const item = top && this.#find(top, sought);
    return item && decode(sort.value, item.value);
  }

  /** All from that key on, until there are so many or their values have 256 KiB. */
  from<K, V>(sort: Sort<K, V>, first: K, limit: number): Range<K, V> {
    const entries: { key: K; value: V }[] = [];
    let size = 0;
    for (const item of this.#entries(keyOf(sort, first))) {
      const tagged = fromHex(item.key);
      if (tagged[0] !== sort.tag) break;
      const key = decode(sort.key, tagged.subarray(1));
      if (entries.length === limit || size >= ENOUGH_BYTES) return { entries, next: key };
      size += item.value.length;
      entries.push({ key, value: decode(sort.value, item.value) });
    }
    return { entries };
  }

  requireSpent(): void {
    prove(this.#proof.remaining === 0, "body", "the answer holds pages that were not asked for");
  }

  *#entries(first: string): Generator<Item> {
    for (const top of this.#tops(first, first.startsWith(ROLLS) || first.startsWith(POLLS)))
      yield* this.#scan(top, first);
  }

  /** The top page of the tree, or of the key's compartment and, if asked, of those that follow with its tag. */
  *#tops(key: string, goesOn: boolean): Generator<Page> {
    if (!this.root) return;
    const top = this.#page(this.root.hash);
    if (top.level < DIRECTORY) return yield top;
    for (const link of goesOn ? this.#scan(top, compartmentOf(key)) : [this.#find(top, compartmentOf(key))]) {
      if (!link || (goesOn && !link.key.startsWith(key.slice(0, 2)))) return;
      yield this.#child(link);
    }
  }

  #find(page: Page, key: string): Item | undefined {
    const item = page.items.findLast((each) => each.key <= key);
    if (isLeaf(page)) return item?.key === key ? item : undefined;
    return item && this.#find(this.#child(item), key);
  }

  *#scan(page: Page, first: string): Generator<Item> {
    const { items } = page;
    if (isLeaf(page)) return yield* items.filter(({ key }) => key >= first);
    const floor = items.findLastIndex(({ key }) => key <= first);
    for (const link of items.slice(Math.max(0, floor))) yield* this.#scan(this.#child(link), first);
  }

  #child({ value }: Item): Page {
    return this.#page(value.subarray(PAGE_NUMBER_BYTES));
  }

  #page(expected: Uint8Array): Page {
    const known = this.#pages.get(toHex(expected));
    if (known) return known;
    const encoded = this.#proof.remaining > 0 && bytes.read(this.#proof);
    prove(encoded && equal(hash(encoded), expected), "path", "a page is not in the signed state");
    const reader = new Reader(encoded);
    const page = { level: reader.octet(), items: [] as Item[] };
    while (reader.remaining > 0) page.items.push({ key: toHex(bytes.read(reader)), value: bytes.read(reader) });
    this.#pages.set(toHex(expected), page);
    return page;
  }
}

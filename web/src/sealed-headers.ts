/**
 * Version 1's certificates name only an epoch's number, so they hold for the blocks of an epoch that a rescue abandoned and began again.
 * A true block is sealed, or its hash leads on to one that is, or to the end of its epoch (PROTOCOL.md, request 24).
 */
import { Reach } from "./actions.ts";
import { Header } from "./blocks.ts";
import { Hash, hash, hasSubtree, included, merkleTree, Path } from "./crypto.ts";
import { type StateProof, stateRoot } from "./queries.ts";
import { prove } from "./unproved.ts";
import {
  bytes,
  concat,
  type Decoded,
  decode,
  equal,
  fixed,
  flag,
  list,
  optional,
  Reader,
  record,
  toHex,
  varint,
} from "./wire.ts";

const CELL_BYTES = 4096;
const MAX_REMEMBERED_HEADERS = 1 << 14;
/** A liar can make up headers without end. */
const MAX_ANSWERS = 256;

const Ranges = list(record({ gap: varint, length: varint }));
const Span = record({ after: Reach, through: Reach, linesAfter: varint, linesThrough: varint, mark: fixed(8) });
const Claim = record({ digest: Hash, shards: varint, position: varint, lostTexts: Ranges, isFinal: flag });
const Edition = record({
  height: varint,
  time: varint,
  epoch: varint,
  keepsPlacement: flag,
  lateErasures: Ranges,
  tallies: list(record({ claim: Claim, seats: Ranges })),
  changers: list(varint),
});
export const Period = record({
  span: Span,
  seal: optional(record({ claim: Claim, epoch: varint, height: varint, holders: Ranges, doubters: Ranges })),
  open: optional(Edition),
  due: varint,
  failures: varint,
});

const Section = record({ length: varint, roots: list(Hash), index: bytes });
export const StartOfContents = record({
  epoch: varint,
  seats: Ranges,
  period: varint,
  span: Span,
  posts: Section,
  outlines: Section,
});
export const Outline = record({ header: Header, roots: list(Hash) });
export const SealedHeaders = record({
  period: varint,
  contents: bytes,
  stripes: list(list(record({ cells: bytes, path: Path }))),
});

export type ShownHeaders = { sealed?: Header[]; following?: readonly Header[] };

/** The blocks of such epochs that are no longer in doubt. */
export class SettledHeaders {
  readonly #hashes = new Set<string>();

  constructor(
    private readonly hashOf: (header: Header) => Uint8Array,
    private readonly endOf: (epoch: bigint) => Header | undefined,
  ) {}

  has(header: Header): boolean {
    const [own, end] = [this.hashOf(header), this.endOf(header.epoch)];
    return this.#hashes.has(toHex(own)) || (end !== undefined && equal(own, this.hashOf(end)));
  }

  async settle(block: Header, ask: (height: bigint) => Promise<ShownHeaders>): Promise<void> {
    const chain = [block];
    for (let last = block, answers = 1; !this.has(last); answers++) {
      const { sealed = [], following = [] } = await ask(last.height);
      this.#remember(sealed);
      for (const next of following) {
        if (this.has(last)) break;
        prove(equal(next.previous, this.hashOf(last)), "roster", "the later blocks do not follow from its block");
        if (chain.length < MAX_REMEMBERED_HEADERS / 2) chain.push(next);
        last = next;
      }
      prove(
        this.has(last) || (following.length > 0 && answers < MAX_ANSWERS),
        "roster",
        "its block is not among those that the nodes have sealed",
      );
    }
    this.#remember(chain);
  }

  #remember(headers: Header[]): void {
    if (headers.length > 0 && this.#hashes.size >= MAX_REMEMBERED_HEADERS) this.#hashes.clear();
    for (const header of headers) this.#hashes.add(toHex(this.hashOf(header)));
  }
}

/** Opens the answer on a period, as of a verified block. */
export function headersSealedIn({ summary, leaves: [leaf], body }: StateProof, asOf: Header): Header[] {
  const shown = decode(SealedHeaders, body);
  const periods = equal(stateRoot(summary), asOf.stateRoot) && summary.later?.[0];
  prove(
    leaf && periods && included(leaf.record, shown.period, periods.count, leaf.path, periods.root),
    "path",
    "the record is not in the signed state",
  );
  const { span, seal } = decode(Period, leaf.record);
  if (!seal) return [];
  const outlines = new Reader(sectionIn(shown, seal.claim));
  return Array.from({ length: Number(span.through.height - span.after.height) }, () => Outline.read(outlines).header);
}

function sectionIn({ contents, stripes }: Decoded<typeof SealedHeaders>, sealed: Decoded<typeof Claim>): Uint8Array {
  prove(equal(hash(contents), sealed.digest), "body", "the period's contents are not the sealed ones");
  const { roots } = StartOfContents.read(new Reader(contents)).outlines;
  const shards = roots.flatMap((root, stripe) =>
    (stripes[stripe] ?? []).map(({ cells, path }, index) => {
      const rows = Array.from({ length: Math.ceil(cells.length / CELL_BYTES) }, (_, row) =>
        cells.subarray(row * CELL_BYTES, (row + 1) * CELL_BYTES),
      );
      prove(
        rows.length > 0 && hasSubtree(merkleTree(rows).root, BigInt(index), sealed.shards, path, root),
        "body",
        "a shard is not the sealed one",
      );
      return cells;
    }),
  );
  return concat(...shards);
}

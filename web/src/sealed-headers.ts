/**
 * Version 1's certificates name only an epoch's number, so they hold for the blocks of an epoch that a rescue abandoned and began again.
 * The seats have since sealed the true ones (PROTOCOL.md, request 24).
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
const MAX_AGE_MILLIS = 30_000n;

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

const nameOf = (header: Header) => toHex(hash(Header.encode(header)));

/** The blocks of such epochs that are no longer in doubt. */
export class SettledHeaders {
  readonly #sealed = new Set<string>();
  /** The seats could not seal these heights. Their true blocks must not become unprovable by that. */
  readonly #unsealed: { after: bigint; through: bigint }[] = [];

  has(header: Header): boolean {
    const { height } = header;
    return (
      this.#sealed.has(nameOf(header)) ||
      this.#unsealed.some(({ after, through }) => after < height && height <= through)
    );
  }

  /** Takes the answer on that block's period, as of a verified block, and throws unless it ends the doubt. */
  settle(block: Header, { summary, leaves: [leaf], body }: StateProof, asOf: Header, newestTime: bigint): void {
    const shown = decode(SealedHeaders, body);
    const periods = equal(stateRoot(summary), asOf.stateRoot) && summary.later?.[0];
    prove(
      leaf && periods && included(leaf.record, shown.period, periods.count, leaf.path, periods.root),
      "path",
      "the record is not in the signed state",
    );
    const { span, seal, failures } = decode(Period, leaf.record);
    const [after, through] = [span.after.height, span.through.height];
    if (shown.period === 0n && block.height <= after) {
      this.#unsealed.push({ after: 0n, through: after });
    } else if (seal) {
      const outlines = new Reader(sectionIn(shown, seal.claim));
      if (this.#sealed.size >= MAX_REMEMBERED_HEADERS) this.#sealed.clear();
      for (let height = after; height < through; height++) this.#sealed.add(nameOf(Outline.read(outlines).header));
    } else if (failures > 0n && newestTime - asOf.time <= MAX_AGE_MILLIS) {
      this.#unsealed.push({ after, through });
    }
    prove(this.has(block), "roster", "its block is not among those that the nodes have sealed");
  }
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

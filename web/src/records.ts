/** A space's records, as the ledger holds and changes them. */
import {
  bytes,
  type Codec,
  type Decoded,
  decode,
  flag,
  list,
  mapped,
  optional,
  record,
  text,
  textOfUpTo,
  union,
  varint,
  where,
} from "./wire.ts";

export const MAX_WRITES = 8;
export const MAX_KEY_BYTES = 100;
/** The version of a key that has no record, or one that has expired. */
export const ABSENT = 0n;

const content = {
  value: where(
    bytes,
    (value) => value instanceof Uint8Array && value.length <= 2_000,
    "a record's value must be at most 2,000 bytes, and in a closed space 1,936",
  ),
  /** The block time from which it counts as absent. */
  expires: mapped<bigint, bigint | undefined>(
    varint,
    (wire) => wire || undefined,
    (time) => time ?? 0n,
  ),
  /** Whether anybody in the space may replace or delete it. */
  isShared: mapped<boolean, boolean | undefined>(
    flag,
    (wire) => wire,
    (given) => given ?? false,
  ),
};
const condition = { key: textOfUpTo(MAX_KEY_BYTES, "a record's key"), expected: varint };

/** `expect` changes nothing. */
const RecordWrite = union({ expect: [0, condition], delete: [1, condition], put: [2, { ...condition, ...content }] });
export type RecordWrite = Decoded<typeof RecordWrite>;

export const RecordWrites = where(
  list(RecordWrite, MAX_WRITES),
  (all) => all.length >= 1 && all.length <= MAX_WRITES && new Set(all.map(({ key }) => key)).size === all.length,
  `an action writes 1 to ${MAX_WRITES} different keys`,
);

export const Fee = record({
  recipient: varint,
  amount: where(varint, (amount) => amount >= 1n, "an amount must be at least 1"),
});
export type Fee = Decoded<typeof Fee>;

/** `fee` was paid by the action that put it, for all of that action's `puts` together. */
export const SpaceRecord = record({ version: varint, owner: varint, fee: optional(Fee), puts: varint, ...content });
export type SpaceRecord = Decoded<typeof SpaceRecord>;

export const isLive = ({ expires }: SpaceRecord, time: bigint) => expires === undefined || time < expires;

/** Without its length, so that texts with one beginning lie together. */
export const KeyText: Codec<string> = where(
  {
    read: (reader) => decode(text, bytes.encode(reader.take(reader.remaining))),
    encode: (key) => new TextEncoder().encode(key),
  },
  (key) => typeof key === "string" && new TextEncoder().encode(key).length <= MAX_KEY_BYTES,
  `a record's key must be a text of at most ${MAX_KEY_BYTES} bytes`,
);

/** What a pay run is: its name, and all its rows (PROTOCOL.md, "Pay runs"). */
import { Hash } from "./crypto.ts";
import { type Decoded, record, text, varint, where } from "./wire.ts";

const MAX_RUN_ROWS = 2n ** 22n;
const MAX_NAME_BYTES = 100;

/** Of a run or a mandate. */
export const Name = where(
  text,
  (name) => name !== "" && new TextEncoder().encode(name).length <= MAX_NAME_BYTES,
  `a name must take 1 to ${MAX_NAME_BYTES} bytes`,
);

export const PersonsName = where(
  Name,
  (name) => !/[\p{Cc}\u202a-\u202e\u2066-\u2069]/u.test(name),
  "a name must be plain text",
);

export const RunId = record({
  name: Name,
  rows: where(varint, (rows) => rows >= 1n && rows <= MAX_RUN_ROWS, `a run must have 1 to ${MAX_RUN_ROWS} rows`),
  root: Hash,
});
export type RunId = Decoded<typeof RunId>;

/** One row of a pay run (PROTOCOL.md, "Pay runs"). */
import { type Codec, concat, record, text, varint, where } from "./wire.ts";

/** With the longest numbers, a batch of such rows still fits in an action. */
const MAX_REFERENCE_BYTES = 44;

export interface Row {
  readonly recipient: bigint;
  readonly amount: bigint;
  /** Without one, statements show the run's name. */
  readonly reference?: string;
}

export const RowReference = where(
  text,
  (words) => words !== "" && new TextEncoder().encode(words).length <= MAX_REFERENCE_BYTES,
  `a row's reference has at most ${MAX_REFERENCE_BYTES} bytes`,
);
const Amount = where(varint, (credits) => credits >= 1n, "an amount must be at least 1");
const Referenced = record({ amount: Amount, reference: RowReference });

/** No amount is 0, so a 0 in its place says that the amount and a reference follow. */
export const Row: Codec<Row> = {
  read(reader) {
    const [recipient, amount] = [varint.read(reader), varint.read(reader)];
    return amount > 0n ? { recipient, amount } : { recipient, ...Referenced.read(reader) };
  },
  encode: ({ recipient, amount, reference }) =>
    reference
      ? concat(varint.encode(recipient), varint.encode(0n), Referenced.encode({ amount, reference }))
      : concat(varint.encode(recipient), Amount.encode(amount)),
};

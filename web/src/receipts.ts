/** Receipts, and the files that carry them (PROTOCOL.md, section 5). */
import { Action, Outcome } from "./actions.ts";
import { CertifiedHeader, EpochChange, Genesis } from "./blocks.ts";
import { Hash, Path } from "./crypto.ts";
import { bytes, type Decoded, decode, list, mapped, record, text, union, varint, where } from "./wire.ts";

export const Inclusion = record({ actionId: Hash, position: varint, outcome: Outcome, path: Path });

export const Receipt = record({ inclusion: Inclusion, block: CertifiedHeader });
export type Receipt = Decoded<typeof Receipt>;

/** An action with the proof of its position and its outcome. */
export const Entry = record({ action: Action, receipt: Receipt });
export type Entry = Decoded<typeof Entry>;

/** What a block did about nodes that lied. It takes a position, but nobody signs it. */
export const Ruling = union({ ruling: [2, { height: varint, convicted: list(varint), suspended: list(varint) }] });
export type Ruling = Decoded<typeof Ruling>;

/** Whatever takes a position, with its receipt. */
export type AnyEntry = Entry | { readonly ruling: Ruling; readonly receipt: Receipt };

export function entryOf(transaction: Uint8Array, receipt: Receipt): AnyEntry {
  if (transaction[0] === 2) return { ruling: decode(Ruling, transaction), receipt };
  return { action: decode(Action, transaction), receipt };
}

export const transactionOf = (entry: AnyEntry) =>
  "ruling" in entry ? Ruling.encode(entry.ruling) : Action.encode(entry.action);

export const RECEIPT_FILE_LABEL = "commons/receipt/1";

export const ReceiptFile = record({
  label: where(text, (label) => label === RECEIPT_FILE_LABEL, "it does not begin as a receipt does"),
  genesis: Genesis,
  changes: list(EpochChange),
  action: mapped(bytes, (wire) => decode(Action, wire), Action.encode),
  receipt: Receipt,
});

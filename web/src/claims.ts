/** Invoices, months of rent and refunds, as the ledger holds and changes them (PROTOCOL.md, "Claims"). */

import { hash } from "./crypto.ts";
import { HIGHEST_ACCOUNT, PLACES } from "./numbering.ts";
import { foldName } from "./payment-name.ts";
import { Name } from "./run-id.ts";
import { KeyNumber } from "./tree.ts";
import { choice, type Decoded, fixed, mapped, plusOne, record, text, toHex, varint, where, whole } from "./wire.ts";

/** 31 December 9999. */
export const LAST_DAY = 2_932_896n;
const MAX_NAME_BYTES = 64;
const LEAST_CODE = 1n << 52n;

/** For so long the ledger keeps a month that has ended, and takes a link. */
export const KEPT_DAYS = 400n;
export const [INVOICE, REFUND] = [0n, 1n];
/** Tells a month of rent from an invoice and a refund of the same name. */
export const slotOf = (month: bigint) => month + 2n;

/** `day` counts from 1970: when it is due or, once it has ended, when that was. An invoice is not owed until it is accepted. */
export const Claim = record({
  name: Name,
  amount: varint,
  paid: varint,
  forgiven: varint,
  consent: choice(["offered", "accepted", "declined"]),
  day: varint,
  secret: varint,
});
export type Claim = Decoded<typeof Claim>;

const Party = mapped<bigint, bigint | undefined>(
  KeyNumber,
  (wire) => (wire === 0n ? undefined : wire - 1n),
  (party) => (party === undefined ? 0n : whole(party) + 1n),
);
/** An invoice without a `party` is for whoever has its link. */
export const ClaimKey = record({ party: Party, mark: fixed(8), slot: KeyNumber });
export type ClaimKey = Decoded<typeof ClaimKey>;

export const markOf = (name: string) => hash(text.encode(foldName(name))).slice(0, 8);

const START_BYTES = 44;

/** What pays a claim: its name or, if that is a rent's and too long for a reference, its start and its mark. */
export function referenceOf(name: string): string {
  const encoder = new TextEncoder();
  if (encoder.encode(name).length <= MAX_NAME_BYTES) return name;
  return `${name.slice(0, encoder.encodeInto(name, new Uint8Array(START_BYTES)).read)}…#${toHex(markOf(name))}`;
}

export const claimKey = (party: bigint | undefined, name: string, slot = INVOICE): ClaimKey => ({
  party,
  mark: markOf(name),
  slot,
});

/** An invoice, or a rent that a landlord states, is paid by its very name. */
export const isPayableName = (name: string) =>
  foldName(name) !== "" && new TextEncoder().encode(name).length <= MAX_NAME_BYTES;

const slotFor = (deed: string) => (deed.startsWith("refund") ? REFUND : INVOICE);

/**
 * `amount` is the claim's, or how much of it is forgiven or refunded in all. So no change does more if it is repeated. A refund with
 * the `slot` of a month is of that month's rent.
 */
export const ClaimChange = where(
  where(
    record({
      deed: choice(["bill", "accept", "decline", "forgive", "refund", "refund as searched"]),
      party: plusOne,
      name: Name,
      slot: varint,
      amount: where(varint, (amount) => amount >= 1n, "a claim's amount must be above zero"),
      dueDay: varint,
    }),
    ({ deed, party, slot, dueDay }) =>
      dueDay <= (deed === "bill" ? LAST_DAY : 0n) &&
      (party === undefined ? deed === "bill" || deed === "forgive" : party <= HIGHEST_ACCOUNT) &&
      (deed === "forgive" || (deed.startsWith("refund") ? slot >= REFUND : slot === INVOICE)),
    "that cannot be done to that claim",
  ),
  ({ deed, name }) => deed !== "bill" || isPayableName(name),
  `an invoice needs a name of at most ${MAX_NAME_BYTES} bytes, by which it is paid`,
);
export type ClaimChange = Decoded<typeof ClaimChange>;

/** @param account the signer's, or a treasury that they are an officer of */
export const changeClaim = (
  account: bigint,
  deed: ClaimChange["deed"],
  { party, name, amount, slot, dueDay }: Pick<ClaimChange, "party" | "name" | "amount"> & Partial<ClaimChange>,
) =>
  ({
    kind: "changeClaim",
    account,
    change: { deed, party, name, slot: slot ?? slotFor(deed), amount, dueDay: dueDay ?? 0n },
  }) as const;

/** As a request's `made`, it has the request pay a claim or nothing. The debtor needs no secret. It has only the debtor's place. */
export const claimCode = (debtor: bigint | undefined, secret = 0n) =>
  LEAST_CODE + (secret << 32n) + (debtor === undefined ? 0n : (whole(debtor) % PLACES) + 1n);

export function claimCodeIn(made = 0n): { readonly debtor: bigint | undefined; readonly secret: bigint } | undefined {
  const [debtor, secret] = [BigInt.asUintN(32, whole(made)) - 1n, (whole(made) % LEAST_CODE) >> 32n];
  return whole(made) / LEAST_CODE === 1n ? { debtor: debtor < 0n ? undefined : debtor, secret } : undefined;
}

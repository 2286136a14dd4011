/** The months of rent that an account's record remembers as settled (docs/PROTOCOL.md, "Records"). */
import type { Access, Monthly } from "./access.ts";
import { markOf } from "./crypto.ts";
import { foldName } from "./payment-name.ts";
import type { Account } from "./state.ts";
import { text, varint } from "./wire.ts";

const FULL_IN_VERSION_2 = 16;
const FOLDED = 1n << 24n;
const EARLIER = 1n << 25n;
const RECIPIENT_SHIFT = 26n;

type Payer = Pick<Account, "collected">;
type Named = Pick<Monthly, "name" | "recipient">;

/** The marks of versions 1, 2 and 3. */
const spelt = ({ name, recipient }: Named) => markOf(3, text.encode(name), varint.encode(recipient));
const folded = (rent: Named) => FOLDED | spelt({ ...rent, name: foldName(rent.name) });
const exact = ({ name, recipient }: Named) =>
  ((recipient + 1n) << RECIPIENT_SHIFT) | markOf(3, text.encode(foldName(name)));

const isOf = (mark: bigint, rent: Named) => mark === exact(rent) || mark === folded(rent) || mark === spelt(rent);
const rentsIn = ({ mandates }: Access) => mandates.filter((each) => each.kind === "monthly");

const marksOf = ({ collected }: Payer, month: bigint) =>
  collected?.marks
    .filter((mark) => month === collected.month - (mark & EARLIER ? 1n : 0n))
    .map((mark) => mark & ~EARLIER) ?? [];

/** Today's mark, if it belongs to one of the payer's mandates. */
function explained(mark: bigint, access: Access): bigint {
  const known = rentsIn(access).find((each) => isOf(mark, each));
  return known ? exact(known) : mark;
}

const allMarksOf = ({ collected }: Payer) => (collected?.marks ?? []).map((mark) => mark & ~EARLIER);

export const hasSettledName = (payer: Payer, rent: Named) => allMarksOf(payer).some((mark) => isOf(mark, rent));

/**
 * The first three bytes, in hexadecimal, of the mark of each name under which it has settled a rent to that recipient. Zeros stand for
 * the marks of earlier versions, which may be to anybody.
 */
export const settledNamesOf = (payer: Payer, access: Access, recipient: bigint) =>
  allMarksOf(payer)
    .map((mark) => explained(mark, access))
    .filter((mark) => mark < EARLIER || mark >> RECIPIENT_SHIFT === recipient + 1n)
    .map((mark) => (mark < EARLIER ? 0n : mark % FOLDED).toString(16).padStart(6, "0"));

/** A mandate that is not due may also have yet to begin. */
export const hasPaidMonth = (payer: Payer, rent: Named & Pick<Monthly, "nextMonth">, month: bigint) =>
  rent.nextMonth > month && marksOf(payer, month).some((mark) => isOf(mark, rent));

/** A mark of version 1 that none of the payer's mandates explains may be any spelling. */
export function knownOf(payer: Payer, access: Access, rent: Monthly, month: bigint) {
  const marks = marksOf(payer, month).map((mark) => explained(mark, access));
  if (marks.some((mark) => isOf(mark, rent))) return "settled";
  const last = payer.collected?.month ?? 0n;
  const isForgotten = month < last - 1n || (month < last && marksOf(payer, last).some((mark) => mark < EARLIER));
  return isForgotten || marks.some((mark) => mark < FOLDED) ? "unknown" : "unsettled";
}

export function wouldPayAgainInVersion1(payer: Payer, rent: Monthly, time: bigint): boolean {
  const date = new Date(Number(time));
  const month = BigInt(12 * (date.getUTCFullYear() - 1970) + date.getUTCMonth());
  const marks = marksOf(payer, month);
  return rent.nextMonth <= month && (marks.length === FULL_IN_VERSION_2 || marks.includes(spelt(rent)));
}

export function mayHavePaidInVersion2({ collected }: Payer, access: Access, rent: Monthly, month: bigint): boolean {
  if (collected?.month !== month) return month < (collected?.month ?? 0n);
  const ofOthers = rentsIn(access).flatMap((each) => (folded(each) === folded(rent) ? [] : spelt(each)));
  return (
    collected.marks.length === FULL_IN_VERSION_2 ||
    collected.marks.some((mark) => mark === folded(rent) || (mark < FOLDED && !ofOthers.includes(mark)))
  );
}

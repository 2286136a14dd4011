/** How a monthly payment stands, for its payer and its recipient alike. The month is that of the device's calendar. */

import {
  type Account,
  accessOf,
  hasPaidMonth,
  isSameName,
  type Line,
  localMonthOf,
  type Monthly,
  monthOf,
  type RentTerms,
  type Tenancy,
} from "../src/index.ts";
import type { Connection } from "./connection.ts";
import { monthWords } from "./words.ts";

export interface Rent<Terms = RentTerms> {
  readonly payer: bigint;
  readonly mandate: Terms;
  readonly month: bigint;
  readonly isDue: boolean;
  /** One that has yet to begin is neither due nor paid. */
  readonly isPaid: boolean;
}

export function rentsOf(payer: bigint, record: Account | undefined, time: bigint): Rent<Monthly>[] {
  if (!record) return [];
  const month = localMonthOf(time);
  return accessOf(record, time)
    .mandates.filter((mandate) => mandate.kind === "monthly")
    .map((mandate) => ({
      payer,
      mandate,
      month,
      isDue: mandate.nextMonth <= month,
      isPaid: hasPaidMonth(record, mandate, month),
    }));
}

/** From the recipient's own list. */
export function rentFrom(payer: bigint, recipient: bigint, { hasBegun, ...terms }: Tenancy, time: bigint): Rent {
  const month = localMonthOf(time);
  const isDue = terms.nextMonth <= month;
  return { payer, mandate: { ...terms, recipient }, month, isDue, isPaid: !isDue && hasBegun };
}

export function collectionOf(
  { payer, month, mandate: { name, recipient, amount } }: Rent,
  { isInVersion1, now }: Pick<Connection, "isInVersion1" | "now">,
) {
  if (isInVersion1 && monthOf(now) !== month) {
    throw new RangeError(`This network still counts months in UTC, so it would pay for ${monthWords(monthOf(now))}.`);
  }
  return { kind: "collect", payer, name, recipient, amount, month: isInVersion1 ? undefined : month } as const;
}

export function rentWords({ mandate, month, isDue, isPaid }: Rent): string {
  if (!isDue)
    return isPaid ? `Paid for ${monthWords(month)}.` : `Nothing is due before ${monthWords(mandate.nextMonth)}.`;
  const missed = [...new Set([mandate.nextMonth, month - 1n])].map(monthWords).join(" to ");
  const arrears = mandate.nextMonth < month ? ` Nor is it for ${missed}.` : "";
  return `Not paid for ${monthWords(month)}.${arrears}`;
}

/** The payer's line of a collection that failed, unless they have paid since. The lines are the newest first. */
export function bounceOf({ mandate }: Rent, lines: readonly Line[]): Line | undefined {
  const last = lines.find(
    ({ flow, verdict, number, counterparty, reference }) =>
      (flow === "paid" || (verdict === "payer short" && number === undefined)) &&
      counterparty === mandate.recipient &&
      isSameName(reference, mandate.name),
  );
  return last?.flow === "unmoved" ? last : undefined;
}

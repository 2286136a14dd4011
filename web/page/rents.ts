/** How a monthly payment stands, for its payer and its recipient alike. The month is that of the device's calendar. */

import { isSameName, type Line, localMonthOf, type Monthly, type Tenancy } from "../src/index.ts";
import { monthWords } from "./words.ts";

export const isDue = ({ nextMonth }: Pick<Tenancy, "nextMonth">, time: bigint) => nextMonth <= localMonthOf(time);

export function rentWords({ nextMonth, hasBegun }: Pick<Tenancy, "nextMonth" | "hasBegun">, time: bigint): string {
  const month = localMonthOf(time);
  if (nextMonth > month && !hasBegun) return `Nothing is due before ${monthWords(nextMonth)}.`;
  if (nextMonth > month)
    return nextMonth === month + 1n
      ? `Paid for ${monthWords(month)}.`
      : `Paid ahead, through ${monthWords(nextMonth - 1n)}.`;
  const missed = [...new Set([nextMonth, month - 1n])].map(monthWords).join(" to ");
  const arrears = nextMonth < month ? ` Nor is it for ${missed}.` : "";
  return `Not paid for ${monthWords(month)}.${arrears}`;
}

/** The payer's line of a collection that failed, unless they have paid since. The lines are the newest first. */
export function bounceOf(mandate: Monthly, lines: readonly Line[]): Line | undefined {
  const last = lines.find(
    ({ flow, verdict, number, counterparty, reference }) =>
      (flow === "paid" || (verdict === "payer short" && number === undefined)) &&
      counterparty === mandate.recipient &&
      isSameName(reference, mandate.name),
  );
  return last?.flow === "unmoved" ? last : undefined;
}

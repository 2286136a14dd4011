/** How a rent stands, for its payer and its recipient alike, by the same debts as the arrears. The month is that of the device's calendar. */
import {
  type Due,
  isSameName,
  type Line,
  localMonthOf,
  type Monthly,
  type Rent,
  type RunningRent,
  utcDayAt,
} from "../src/index.ts";
import { dayWords } from "./rent-words.ts";
import { counted, credits, monthWords } from "./words.ts";

const NAMED_MONTHS = 3;

/** One rent between two accounts. Its months may stay owed after its terms and its mandate have gone. */
export interface Standing extends Partial<Pick<RunningRent, "rent" | "mandate">> {
  readonly name: string;
  /** The oldest first. */
  readonly owed: readonly Due[];
  /** Unsettled, and yet to begin. */
  readonly coming: readonly Due[];
}

/** Of the rents and debts between the same two accounts. */
export function standingsOf(rents: readonly RunningRent[], dues: readonly Due[]): Standing[] {
  const months = dues.filter(({ kind }) => kind === "rent");
  const named: Omit<Standing, "owed" | "coming">[] = rents.map(({ rent, mandate }) => ({
    name: rent.name,
    rent,
    mandate,
  }));
  for (const { name } of months) if (!named.some((each) => isSameName(each.name, name))) named.push({ name });
  // Version 1 allowed two rents that differ only in spelling.
  const ownerOf = ({ name }: Due) =>
    named.find((each) => each.name === name) ?? named.find((each) => isSameName(each.name, name));
  return named.map((each) => {
    const own = months.filter((due) => ownerOf(due) === each);
    return { ...each, owed: own.filter(({ isAhead }) => !isAhead), coming: own.filter(({ isAhead }) => isAhead) };
  });
}

const lastDayOf = (rent: Rent | undefined) => {
  const last = rent?.steps.at(-1);
  return last?.amount === 0n ? last.day - 1n : undefined;
};

const monthsWords = (dues: readonly Due[]) =>
  dues.length > NAMED_MONTHS
    ? `${counted(dues.length, "month")} since ${monthWords(dues[0]?.month ?? 0n)}`
    : dues.map(({ month = 0n }) => monthWords(month)).join(", ");

/** If it has a mandate, the month before this one is the last that may be settled, with none open between today and then. */
export function nextOpenMonth({ mandate, coming: [first] }: Standing): bigint | undefined {
  return mandate && first?.month !== undefined && first.month < mandate.nextMonth ? first.month : mandate?.nextMonth;
}

/** @param hasBegun whether any month of it is settled */
export function rentWords(standing: Standing, hasBegun: boolean, time: bigint): string {
  const { owed, rent } = standing;
  const [month, next = 0n, lastDay] = [localMonthOf(time), nextOpenMonth(standing), lastDayOf(rent)];
  const parts = [];
  if (owed.length > 0) {
    parts.push(`Not paid for ${monthsWords(owed)}: ${credits(owed.reduce((sum, { left }) => sum + left, 0n))} left.`);
    if (hasBegun && next > month && (owed.at(-1)?.month ?? 0n) < next - 1n)
      parts.push(`${monthWords(next - 1n)} is paid.`);
  } else if (next <= month) parts.push("Nothing is owed.");
  else if (!hasBegun) parts.push(`Nothing is due before ${monthWords(next)}.`);
  else
    parts.push(
      next === month + 1n ? `Paid for ${monthWords(month)}.` : `Paid ahead, through ${monthWords(next - 1n)}.`,
    );
  if (lastDay !== undefined)
    parts.push(`Its last day ${lastDay < utcDayAt(time) ? "was" : "is"} ${dayWords(lastDay)}.`);
  return parts.join(" ");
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

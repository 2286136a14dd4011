/** What those who approve or send a pay run should hear first. The ledger pays each name once, and cannot know what else was meant. */
import type { Row } from "./actions.ts";
import type { Line } from "./lines.ts";
import { foldName, isSameName } from "./payment-name.ts";

/** Less than any month, so that the last month's wages are no repeat. */
export const REPEAT_MILLIS = 25n * 86_400_000n;

type Paid = Pick<Line, "counterparty" | "amount" | "reference" | "time">;

/** For each row that equals an earlier one, the first of those. */
export function rowsThatStandTwice(rows: readonly Row[]): Map<number, number> {
  const [firsts, twice] = [new Map<string, number>(), new Map<number, number>()];
  for (const [row, { recipient, amount, reference = "" }] of rows.entries()) {
    const terms = `${recipient} ${amount} ${foldName(reference)}`;
    const first = firsts.get(terms);
    if (first === undefined) firsts.set(terms, row);
    else twice.set(row, first);
  }
  return twice;
}

/**
 * For each row that may have been paid under another name, the newest such payment. A row's own reference says that it is another.
 * @param paid the payer's payments, the newest first
 */
export function rowsPaidBefore<P extends Paid>(rows: readonly Row[], paid: readonly P[], now: bigint): Map<number, P> {
  const recent = new Map<string, P[]>();
  for (const each of paid.filter(({ time }) => time >= now - REPEAT_MILLIS)) {
    const terms = `${each.counterparty} ${each.amount}`;
    if (!recent.get(terms)?.push(each)) recent.set(terms, [each]);
  }
  const found = new Map<number, P>();
  for (const [row, { recipient, amount, reference }] of rows.entries()) {
    const same = recent
      .get(`${recipient} ${amount}`)
      ?.find((each) => !reference || isSameName(each.reference, reference));
    if (same) found.set(row, same);
  }
  return found;
}

/**
 * An account's number ends with its place in the table, in eight digits. Before them stands its series, which is 0 until a rescue draws
 * another. So no number that a rescue has given up is given out again.
 */
import { labelledHash } from "./crypto.ts";
import type { Summary } from "./queries.ts";
import { equal } from "./wire.ts";

export const PLACES = 100_000_000n;
export const HIGHEST_ACCOUNT = PLACES * (2n ** 31n - 1n) - 1n;

export const OF_SERIES = labelledHash("commons/series/1");

/** A summary has the first number of each series as an extent. */
export function numberAt({ later = [] }: Summary, place: bigint): bigint {
  const first = later.findLast(({ count, root }) => equal(root, OF_SERIES) && count % PLACES <= place)?.count ?? 0n;
  return first - (first % PLACES) + place;
}

/** None if that state has no such account. */
export function placeOf(summary: Summary, account: bigint): bigint | undefined {
  const place = account % PLACES;
  return place < summary.accounts.count && numberAt(summary, place) === account ? place : undefined;
}

/** Days and months as a member means them: in the device's time zone. */
import type { Period } from "./statement.ts";

/** From the start of one day, month or year, such as `2027-01-31`, `2027-01` or `2027`, to the end of another. */
export function periodOf(first: string, last = first): Period {
  const [{ from }, { until }] = [spanOf(first), spanOf(last)];
  if (until <= from) throw new RangeError("a period cannot end before it begins");
  return { from, until };
}

function spanOf(written: string): Period {
  const [, ...parts] = /^(\d{4})(?:-(\d\d?)(?:-(\d\d?))?)?$/.exec(written.trim()) ?? [];
  const given = parts.filter((part) => part !== undefined).map(Number);
  const [year = 0, month = 1, day = 1] = given;
  const start = midnight(given);
  if (year < 1970 || start.getMonth() + 1 !== month || start.getDate() !== day) {
    throw new RangeError("write a day like 2027-05-31, or a month like 2027-05");
  }
  const end = midnight(given.with(-1, Number(given.at(-1)) + 1));
  return { from: BigInt(Math.max(0, start.getTime())), until: BigInt(end.getTime()) };
}

const midnight = ([year = 0, month = 1, day = 1]: readonly number[]) => new Date(year, month - 1, day);

/** January 1970 is month 0, as in a mandate. */
export const startOfMonth = (month: bigint) => BigInt(midnight([1970, Number(month) + 1]).getTime());

/** As in `2027-01-31`. */
export function dayOf(millis: bigint): string {
  const date = new Date(Number(millis));
  return [date.getFullYear(), date.getMonth() + 1, date.getDate()]
    .map((part) => String(part).padStart(2, "0"))
    .join("-");
}

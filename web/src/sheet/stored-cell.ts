/** A workbook's cell as a text or an amount, like the command's `XlsxCell`. */
import type { CellValue } from "hucre";
import type { Unit } from "../unit.ts";
import { demand } from "./cells.ts";
import type { NumberFormat } from "./format.ts";
import { trimmed } from "./grids.ts";
import { measureOf } from "./measure.ts";

/** A spreadsheet keeps so many digits, so it may have rounded a longer number. */
const MAX_EXACT_DIGITS = 15;
/** A workbook holds 0.1 + 0.2 as 0.30000000000000004. Beyond so many decimals there is only such noise. */
const MAX_MEANT_DECIMALS = 8;
/** The noise of a long sum reaches further, though never a hundredth of the unit's smallest part. */
const MEANT_DIGITS_OF_A_RESULT = 12;
/** A plus, and the point that #.## leaves after a whole number. */
const WITHOUT_MEANING = /^\+|(?<=\d)\.(?!\d)/g;
const DAY_MILLIS = 86_400_000;
const EXCELS_DAY_ZERO = new Date("1899-12-31");

export interface StoredCell {
  /** What it shows, unless it `mayShowOtherwise`. */
  readonly text: string;
  readonly mayShowOtherwise?: boolean;
  /** What it holds, if that is a number and no date. */
  readonly number?: number;
  readonly format?: NumberFormat;
  /** Those that may take the place of its own. Their conditions are not evaluated. */
  readonly conditionalFormats?: readonly NumberFormat[];
  readonly isFormula?: boolean;
  readonly joinsTheRowAbove?: boolean;
}

/** Such as B7. */
export function addressOf(line: number, place: number): string {
  const letters = (from: number): string =>
    from < 0 ? "" : letters(Math.floor(from / 26) - 1) + String.fromCharCode(65 + (from % 26));
  return letters(place) + line;
}

export function storedCell(value: CellValue, format: NumberFormat, isFormula: boolean): StoredCell {
  const held = { format, isFormula };
  if (value === null) return { ...held, text: isFormula ? "=" : "" };
  if (value instanceof Date) {
    // The library makes a date of a time too.
    if (!format.showsDays) return storedCell((+value - +EXCELS_DAY_ZERO) / DAY_MILLIS, format, isFormula);
    // It counts from Excel's day zero. Only LibreOffice stores earlier dates, and it counts from the day before.
    const text = new Date(+value - (value < EXCELS_DAY_ZERO ? DAY_MILLIS : 0)).toISOString().slice(0, 10);
    return { ...held, text, mayShowOtherwise: !format.isUniversal };
  }
  if (typeof value !== "number") {
    const text = String(value);
    return { ...held, text, mayShowOtherwise: text !== "" && trimmed(format.shown(text) ?? text) !== trimmed(text) };
  }
  if (Math.abs(value) >= 10 ** MAX_EXACT_DIGITS) return { ...held, text: value.toExponential(6) };
  const serial = format.isUniversal && Number.isInteger(value) && value >= 0 ? format.shown(value) : undefined;
  return serial?.includes(String(value))
    ? { ...held, text: serial, number: value }
    : { ...held, text: String(value), number: value, mayShowOtherwise: !format.isGeneral };
}

export function withConditional(cell: StoredCell, value: CellValue, format: NumberFormat): StoredCell {
  const other = storedCell(value, format, cell.isFormula === true);
  return {
    ...cell,
    mayShowOtherwise: cell.mayShowOtherwise || other.mayShowOtherwise || other.text !== cell.text,
    conditionalFormats: [...new Set([...(cell.conditionalFormats ?? []), format])],
  };
}

export const shownNumber = ({ number, format }: StoredCell) =>
  number === undefined || !format || format.isGeneral ? undefined : trimmed(format.shown(number) ?? "");

/** It then holds 25 for 25%, and the minutes of 7:30. A format that only adds such signs is refused for what it shows. */
export function onTheScaleShown(cell: StoredCell): StoredCell {
  const { label } = measureOf(shownNumber(cell) ?? "");
  const factor = label === "%" ? 100 : label === "h:mm" ? 24 * 60 : 1;
  return cell.number === undefined ? cell : { ...cell, number: cell.number * factor };
}

/** Nothing unless it holds a number. */
export function storedAmount({ number, isFormula }: StoredCell, unit: Unit): bigint | undefined {
  if (number === undefined) return undefined;
  const wholeDigits = String(Math.trunc(Math.abs(number))).length;
  demand(
    wholeDigits + unit.decimals <= MAX_EXACT_DIGITS,
    `a spreadsheet cannot hold '${number}' exactly: format the column as text, and enter it again`,
  );
  const ofAResult = isFormula ? Math.max(MEANT_DIGITS_OF_A_RESULT - wholeDigits, unit.decimals + 2) : Infinity;
  const meant = number.toFixed(Math.min(MAX_MEANT_DECIMALS, ofAResult, MAX_EXACT_DIGITS - wholeDigits));
  return unit.parse(meant.includes(".") ? meant.replace(/\.?0+$/, "") : meant, ".");
}

/** A format can round, scale or hide a number, or add a sign or a currency, and its author has seen only the outcome. */
export function requireShownAs(
  cell: StoredCell,
  address: string,
  amount: bigint,
  unit: Unit,
  withoutLabel: (shown: string) => string,
): void {
  const { format: own, conditionalFormats = [], number, text, mayShowOtherwise } = cell;
  if (!own || (number === undefined && !mayShowOtherwise)) return;
  for (const format of [own, ...conditionalFormats]) {
    if (format.isGeneral) continue;
    const shown = format.shown(number ?? text);
    const meanings = amount < 0n && format.showsDebtsInRed ? [amount, -amount] : [amount];
    if (shown !== undefined && meanings.some((meant) => says(withoutLabel(trimmed(shown)), meant, unit))) continue;
    const culprit = format === own ? "its format shows" : "a conditional format may show";
    const seen = shown === undefined ? "something else" : `'${trimmed(shown)}'`;
    throw new RangeError(
      `${address} holds ${unit.format(amount)}, but ${culprit} ${seen}: correct it, or format it as a plain number`,
    );
  }
}

function says(shown: string, amount: bigint, unit: Unit): boolean {
  if (amount === 0n && !/[1-9]/.test(shown)) return true;
  try {
    return unit.parse(shown.replace(WITHOUT_MEANING, ""), ".") === amount;
  } catch {
    return false;
  }
}

/** Cells as values. Each is read exactly or refused: nothing is rounded, and nothing is guessed. */
import { accountName, parseAccountName } from "../names.ts";
import { type DecimalMark, isAmbiguous, type Unit } from "../unit.ts";

/** Also what a spreadsheet has made a date of. */
export const ACCOUNT_FORM = /^([#'="]*\d+\p{Pd}\d\d"?|\d{4}[-/]\d\d[-/]01)$/u;

const ROUNDED_OR_FAILED =
  /^(\d([.,]\d+)?[eE]\+\d+|#(N\/A|NAME\?|(REF|VALUE|NUM|NULL|SPILL|CALC|ERROR|FIELD|BLOCKED|CONNECT|BUSY|UNKNOWN|DIV\/0)!))$/;
const MAX_AMOUNT = 10n ** 18n - 1n;

/** The ways in which people keep a spreadsheet from changing a cell. */
const AS_TEXT = /^'|^="|"$/g;
const FIRST_OF_A_MONTH = /^(\d{4})[-/](\d\d)[-/]01$/;
const DATE = /^(?:\d+([-/.])\d+\1\d+.*|\p{L}{3,4}\.?[- ]\d+|\d+[-. ]+\p{L}{3,4}\.?)$/u;
/** Spreadsheets put two-digit years among these, so January 1995 may have been 1-95 as well as 1995-01. */
const [FIRST_SHORT_YEAR, LAST_SHORT_YEAR] = [1930n, 2049n];

export function demand(condition: unknown, complaint: string): asserts condition {
  if (!condition) throw new RangeError(complaint);
}

export function intact(cell: string): string {
  demand(
    !cell.includes("\ufffd"),
    `it is not UTF-8, so '${cell}' cannot be read: save the file as .xlsx or as CSV UTF-8, or name its encoding`,
  );
  return cell;
}

export function textIn(cell: string, column: string): string {
  demand(!intact(cell).includes("\n"), `the ${column} must be on one line`);
  demand(
    !ROUNDED_OR_FAILED.test(cell),
    `a spreadsheet has put '${cell}' in the place of the ${column}: format the column as text, and enter it again`,
  );
  return cell;
}

/** @param mark is asked only for an amount that needs it */
export function writtenAmount(text: string, unit: Unit, mark: () => DecimalMark | undefined): bigint {
  const needsMark = /[.,]\d{3}/.test(text) && isAmbiguous(text);
  demand(
    !needsMark || mark(),
    `'${text}' could have thousands or decimals: for thousands, write ${text.replace(/[.,]/, "")}, or name the decimal mark`,
  );
  const amount = unit.parse(text, needsMark ? mark() : undefined);
  demand(amount <= MAX_AMOUNT && amount >= -MAX_AMOUNT, `'${text}' is too large`);
  return amount;
}

export function accountIn(cell: string): bigint {
  const text = textIn(cell, "account").replace(AS_TEXT, "");
  if (!DATE.test(text)) return parseAccountName(text);
  const [, digits = "0", month] = FIRST_OF_A_MONTH.exec(text) ?? [];
  const year = BigInt(digits);
  demand(
    (year < FIRST_SHORT_YEAR || year > LAST_SHORT_YEAR) && accountName(year) === `${year}-${month}`,
    `a spreadsheet has made the date '${text}' of an account: enter it again after a #, as in #1582-08`,
  );
  return year;
}

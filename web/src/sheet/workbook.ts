/** A workbook's worksheets as their author saw them, like the command's `XlsxGrid` and `XlsxCell`. */
import { strFromU8, unzipSync } from "fflate";
import type { Cell, CellValue, Sheet } from "hucre";
import { readXlsx } from "hucre/xlsx";
import { MAX_EXACT_DIGITS } from "./cells.ts";
import { hasContent, type SheetLine, trimmed } from "./grids.ts";

const MAX_UNPACKED_MEGABYTES = 256;
const DAY_MILLIS = 86_400_000;
const EXCELS_DAY_ZERO = new Date("1899-12-31");

const LITERALS = /"[^"]*"|\[(?![hmsHMS]+])[^\]]*]|[\\_*]./g;
const PADDING = /[_*].|\\? |" *"|\[[^\]]*]/g;
const DATE = /yy|mmm|m.?d|d.?m/i;
const TIME_OR_PERCENT = /[hs%]|\[m/i;
const AS_IT_IS = /^(general|@)$/i;
const ISO_DATE = /^yyyy\\?-mm\\?-dd(;@)?$/i;
/** Digits between fixed texts, such as "INV-"0000. No other format shows the same in every country. */
const SERIAL = /^((?:"[^"]*"|\\.|[- ])*)(0+)((?:"[^"]*"|\\.|[- ])*)$/;

export const DOUBTS = {
  /** Its value is still good for an amount or an account. */
  format:
    "has a format that may show it otherwise: format the column as text and enter it again, or save the sheet as CSV",
  noAmount: "is a time or a percentage: write it as a plain number",
  noValue: "is a formula without a stored value: open the file in a spreadsheet program, and save it",
  merged: "is merged with the cell above it: give each row its own",
};

export interface StoredCell {
  /** What it shows, unless there is a doubt. */
  readonly text: string;
  /** What it holds, if that is a number and no date. */
  readonly number?: number;
  readonly doubt?: keyof typeof DOUBTS | undefined;
}

export interface Worksheet {
  readonly name: string;
  /** Whether it was on the screen when the file was saved. */
  readonly isOpen: boolean;
  readonly lines: SheetLine[];
  hides(place: number): boolean;
}

/** Those that are not hidden. */
export async function worksheetsOf(file: Uint8Array): Promise<Worksheet[]> {
  try {
    requireSmall(file);
    const { sheets, activeSheet = 0 } = await readXlsx(file, { readStyles: true });
    const hasPlaceholders = isUncalculated(file);
    return sheets.flatMap((sheet, index) =>
      sheet.hidden || sheet.veryHidden
        ? []
        : {
            name: sheet.name,
            isOpen: index === activeSheet,
            lines: linesOf(sheet, hasPlaceholders),
            hides: (place) => sheet.columns?.[place]?.hidden === true,
          },
    );
  } catch (cause) {
    const why = (cause as Error).message;
    throw new RangeError(`it cannot be read as an .xlsx workbook (${why}): save it again as .xlsx, or as CSV`, {
      cause,
    });
  }
}

/** The library would unpack gigabytes. */
function requireSmall(file: Uint8Array): void {
  let bytes = 0;
  unzipSync(file, {
    filter({ originalSize }) {
      bytes += originalSize;
      if (bytes > MAX_UNPACKED_MEGABYTES << 20) throw new RangeError(`it unpacks to over ${MAX_UNPACKED_MEGABYTES} MB`);
      return false;
    },
  });
}

/** A program that cannot calculate stores 0 for each formula, and asks whoever opens the workbook to do it. */
function isUncalculated(file: Uint8Array): boolean {
  const parts = unzipSync(file, { filter: ({ name }) => /^[^/]*\/workbook\d*\.xml$/i.test(name) });
  return Object.values(parts).some((part) => /\sfullCalcOnLoad=["'](1|true)["']/.test(strFromU8(part)));
}

function linesOf({ rows, cells, rowDefs, merges = [] }: Sheet, hasPlaceholders: boolean): SheetLine[] {
  const table = rows.map((row, index) =>
    row.map((value, place) => {
      const cell = cells?.get(`${index},${place}`);
      return storedCell(hasPlaceholders && value === 0 && cell?.formula !== undefined ? null : value, cell);
    }),
  );
  for (const { startRow, endRow, startCol } of merges) {
    for (const row of table.slice(startRow + 1, endRow + 1))
      row[startCol] = { text: "", ...row[startCol], doubt: "merged" };
  }
  return table
    .map((stored, index) => ({
      number: index + 1,
      cells: Array.from(stored, (cell) => trimmed(cell?.text ?? "")),
      stored,
      isHidden: rowDefs?.get(index)?.hidden === true,
    }))
    .filter(hasContent);
}

function storedCell(value: CellValue, cell: Cell | undefined): StoredCell {
  if (value === null) return cell?.formula === undefined ? { text: "" } : { text: "=", doubt: "noValue" };
  const format = cell?.style?.numFmt ?? "General";
  const codes = format.replace(LITERALS, "");
  const isTimeOrPercent = TIME_OR_PERCENT.test(codes) && !DATE.test(codes);
  if (value instanceof Date) {
    // The library counts from Excel's day zero. Only LibreOffice stores earlier dates, and it counts from the day before.
    const text = new Date(+value - (value < EXCELS_DAY_ZERO ? DAY_MILLIS : 0)).toISOString();
    if (isTimeOrPercent) return { text: text.slice(11, 19), doubt: "noAmount" };
    return { text: text.slice(0, 10), doubt: ISO_DATE.test(format) ? undefined : "format" };
  }
  if (typeof value !== "number") return { text: String(value), doubt: changesTexts(format) ? "format" : undefined };
  if (Math.abs(value) >= 10 ** MAX_EXACT_DIGITS) return { text: value.toExponential(6) };
  const [, before = "", zeros, after = ""] = SERIAL.exec(format) ?? [];
  if (zeros && Number.isInteger(value) && value >= 0)
    return { text: unquoted(before) + String(value).padStart(zeros.length, "0") + unquoted(after), number: value };
  const doubt = isTimeOrPercent ? "noAmount" : "format";
  return { text: String(value), number: value, doubt: AS_IT_IS.test(format) ? undefined : doubt };
}

/** A format's last section is for texts, if it is the fourth or has their sign. */
function changesTexts(format: string): boolean {
  const sections = format.replace(PADDING, "").split(";");
  const last = sections.at(-1) ?? "";
  return (sections.length === 4 || last.includes("@")) && !AS_IT_IS.test(last);
}

const unquoted = (literals: string) => literals.replace(/"([^"]*)"|\\(.)/g, "$1$2");

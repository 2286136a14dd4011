/** A workbook's worksheets as their author saw them, like the command's `XlsxGrid`. */
import { strFromU8, unzipSync } from "fflate";
import type { Sheet } from "hucre";
import { readXlsx } from "hucre/xlsx";
import { NumberFormat } from "./format.ts";
import { hasContent, type SheetLine, trimmed } from "./grids.ts";
import { type StoredCell, storedCell } from "./stored-cell.ts";

const MAX_UNPACKED_MEGABYTES = 256;
const MAX_DEFLATE_RATIO = 1032;
const ARRAY_RANGE = /^\$?([A-Z]{1,3})\$?(\d+):\$?([A-Z]{1,3})\$?(\d+)$/;
const MAX_CELLS_OF_ARRAYS = 5_000_000;

export interface Worksheet {
  readonly name: string;
  /** Whether it was on the screen when the file was saved. */
  readonly isOpen: boolean;
  readonly lines: SheetLine[];
  /** Also those that look empty. */
  readonly linesWithFormulas: SheetLine[];
  hides(place: number): boolean;
}

/** Those that are not hidden. */
export async function worksheetsOf(file: Uint8Array): Promise<Worksheet[]> {
  try {
    requireSmall(file);
    const charts = chartTabsOf(file);
    const tabs: number[] = [];
    const { sheets, activeSheet = 0 } = await readXlsx(file, {
      readStyles: true,
      sheets: ({ index, hidden, veryHidden }) => !hidden && !veryHidden && !charts.has(index) && tabs.push(index) > 0,
    });
    return sheets.map((sheet, index) => {
      const lines = linesOf(sheet);
      return {
        name: sheet.name,
        isOpen: tabs[index] === activeSheet,
        lines: lines.filter(hasContent),
        linesWithFormulas: lines.filter(({ stored }) => stored?.some((cell) => cell.isFormula)),
        hides: (place) => sheet.columns?.[place]?.hidden === true,
      };
    });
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
    filter({ size, originalSize }) {
      // The library holds a part to the size that it states, unless that is 0.
      bytes += originalSize || size * MAX_DEFLATE_RATIO;
      if (bytes > MAX_UNPACKED_MEGABYTES << 20) throw new RangeError(`it unpacks to over ${MAX_UNPACKED_MEGABYTES} MB`);
      return false;
    },
  });
}

/** The library fails on a tab that holds only a chart, and does not say which those are. */
function chartTabsOf(file: Uint8Array): Set<number> {
  const parts = unzipSync(file, { filter: ({ name }) => /(^|\/)workbook\d*\.xml(\.rels)?$/i.test(name) });
  const xml = Object.values(parts).map((part) => strFromU8(part));
  const idsOf = (tags: RegExp) =>
    xml.flatMap((part) => part.match(tags) ?? []).map((tag) => /[\s:]id=["']([^"']*)/i.exec(tag)?.[1]);
  const charts = new Set(idsOf(/<[^<>]*\/chartsheet["'][^<>]*/g));
  return new Set(idsOf(/<(\w+:)?sheet\s[^<>]*/g).flatMap((id, tab) => (charts.has(id) ? [tab] : [])));
}

function linesOf({ rows, cells, rowDefs, merges = [] }: Sheet): SheetLine[] {
  const formats = new Map<string, NumberFormat>();
  const formatOf = (code: string) =>
    formats.get(code) ?? (formats.set(code, new NumberFormat(code)).get(code) as NumberFormat);
  const table = rows.map((row, index) =>
    row.map((value, place) => {
      const cell = cells?.get(`${index},${place}`);
      // The built-in formats that the library has no code for are East Asian dates.
      const code = cell?.style?.numFmt ?? (value instanceof Date ? "d/m/yy" : "General");
      return storedCell(value, formatOf(code), cell?.formula !== undefined);
    }),
  );
  for (const { startRow, endRow, startCol } of merges) {
    for (const row of table.slice(startRow + 1, endRow + 1))
      row[startCol] = { text: "", ...row[startCol], joinsTheRowAbove: true };
  }
  markArrays(
    table,
    [...(cells?.values() ?? [])].flatMap(({ formulaType, formulaRef = "" }) =>
      formulaType === "array" ? formulaRef : [],
    ),
  );
  return table.map((stored, index) => ({
    number: index + 1,
    cells: Array.from(stored, (cell) => trimmed(cell?.text ?? "")),
    stored,
    isHidden: rowDefs?.get(index)?.hidden === true,
  }));
}

/** Only the first cell of an array formula's range says that it is one. */
function markArrays(table: StoredCell[][], ranges: readonly string[]): void {
  const placeOf = (letters: string) =>
    [...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0) - 1;
  let marked = 0;
  for (const range of ranges) {
    const [, left = "", top = 1, right = "", bottom = 0] = ARRAY_RANGE.exec(range) ?? [];
    for (const row of table.slice(Number(top) - 1, Number(bottom))) {
      for (let place = placeOf(left); place <= placeOf(right); place++) {
        if (++marked > MAX_CELLS_OF_ARRAYS) throw new RangeError("its array formulas cover too many cells");
        row[place] = { text: "", ...row[place], isFormula: true };
      }
    }
  }
}

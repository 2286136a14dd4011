/** A workbook's worksheets as their author saw them, like the command's `XlsxGrid`. */
import { strFromU8, unzipSync } from "fflate";
import type { CellValue, Sheet } from "hucre";
import { readXlsx } from "hucre/xlsx";
import { NumberFormat } from "./format.ts";
import { hasContent, type SheetLine, trimmed } from "./grids.ts";
import { type StoredCell, storedCell, withConditional } from "./stored-cell.ts";

const MAX_UNPACKED_MEGABYTES = 256;
const MAX_DEFLATE_RATIO = 1032;
const RANGE = /^([A-Z]{0,3})(\d*)(?::([A-Z]{0,3})(\d*))?$/;
const MAX_COVERED_CELLS = 5_000_000;
const MAX_CONDITIONAL_FORMATS = 64;
const WHAT_IF_TABLE = /<(\w+:)?f\s[^<>]*dataTable/;
const NUMBER_FORMAT = /<(\w+:)?numFmt\s/;
const DROPPED_RULE = /<(\w+:)?cfRule\s[^<>]*(timePeriod|[cC]ontainsErrors)/;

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
    requireNothingUnreported(file);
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
        hides: (place) => sheet.columns?.[place]?.hidden === true || sheet.columns?.[place]?.width === 0,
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

/** The library gives these cells as if they were typed, and shown as they are. */
function requireNothingUnreported(file: Uint8Array): void {
  const partsNamed = (pattern: RegExp) => Object.values(unzipSync(file, { filter: ({ name }) => pattern.test(name) }));
  const rulesHaveFormats = partsNamed(/styles\d*\.xml$/i).some((part) =>
    NUMBER_FORMAT.test(strFromU8(part).split(/<(?:\w+:)?dxfs\b/)[1] ?? ""),
  );
  for (const part of partsNamed(/worksheets\/[^/]*\.xml$/i)) {
    const xml = strFromU8(part);
    if (WHAT_IF_TABLE.test(xml)) throw new RangeError("its what-if table cannot be evaluated here");
    if (NUMBER_FORMAT.test(xml) || (rulesHaveFormats && DROPPED_RULE.test(xml)))
      throw new RangeError("a conditional format of numbers cannot be read here");
  }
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

function linesOf({ rows, cells, rowDefs, merges = [], conditionalRules = [] }: Sheet): SheetLine[] {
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
  const cover = coverOf(table);
  const change = (ranges: string, changed: (cell: StoredCell, value: CellValue) => StoredCell) => {
    for (const [row, place] of cover(ranges)) {
      const stored = table[row] as StoredCell[];
      stored[place] = changed(stored[place] ?? { text: "" }, rows[row]?.[place] ?? null);
    }
  };
  // Only the first cell of an array formula's range says that it is one.
  for (const { formulaType, formulaRef = "" } of cells?.values() ?? [])
    if (formulaType === "array") change(formulaRef, (cell) => ({ ...cell, isFormula: true }));
  const rules = conditionalRules.flatMap(({ range, style }) => (style?.numFmt ? { range, code: style.numFmt } : []));
  if (new Set(rules.map(({ code }) => code)).size > MAX_CONDITIONAL_FORMATS)
    throw new RangeError("it has too many conditional formats of numbers");
  for (const { range, code } of rules) change(range, (cell, value) => withConditional(cell, value, formatOf(code)));
  return table.map((stored, index) => ({
    number: index + 1,
    cells: Array.from(stored, (cell) => trimmed(cell?.text ?? "")),
    stored,
    isHidden: rowDefs?.get(index)?.hidden === true || rowDefs?.get(index)?.height === 0,
  }));
}

/** Gives a function that lists the rows and places of ranges such as "B2:B9 D:D", as far as the table has rows and columns. */
function coverOf(table: readonly StoredCell[][]): (ranges: string) => Generator<[number, number]> {
  const placeOf = (letters: string) =>
    [...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0) - 1;
  const width = table.reduce((most, row) => Math.max(most, row.length), 0);
  let covered = 0;
  const count = () => {
    if (++covered > MAX_COVERED_CELLS)
      throw new RangeError("its array formulas and conditional formats cover too many cells");
  };
  return function* (ranges) {
    for (const range of ranges.split(" ")) {
      count();
      const [found, left = "", top = "", right = left, bottom = top] = RANGE.exec(range.replaceAll("$", "")) ?? [];
      const endRow = found ? Math.min(table.length, Number(bottom || table.length)) : 0;
      const [start, end] = [Math.max(0, placeOf(left)), right ? Math.min(width, placeOf(right) + 1) : width];
      for (let row = Math.max(0, Number(top) - 1); row < endRow && start < end; row++) {
        for (let place = start; place < end; place++) {
          count();
          yield [row, place];
        }
      }
    }
  };
}

/** The ways to see a file as rows: each worksheet of a workbook, or a text cut at each separator. */
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import Papa from "papaparse";
import readWorkbook from "read-excel-file/universal";
import { MAX_EXACT_DIGITS } from "./cells.ts";

/** A row of a file, without the white space round its cells. */
export interface SheetLine {
  /** Of its first line in a CSV file, or of its row in a worksheet. */
  readonly number: number;
  readonly cells: readonly string[];
  /** Those cells that had a line break, if only at an end. */
  readonly ofSeveralLines?: readonly string[];
  /** A workbook's cells, as it holds them. */
  readonly values?: readonly unknown[];
  readonly hasBadQuotes?: boolean;
}

/** Spreadsheets write a semicolon where the comma is the decimal mark, and a tab in their "Unicode text". */
export const SEPARATORS = [",", ";", "\t", "|"];
const MAX_UNPACKED_MEGABYTES = 256;

const isUnseen = (character: string) => /[\s\u200b]/.test(character);

function trimmed(cell: string): string {
  let [start, end] = [0, cell.length];
  while (start < end && isUnseen(cell.charAt(start))) start++;
  while (start < end && isUnseen(cell.charAt(end - 1))) end--;
  return cell.slice(start, end);
}

/** A spreadsheet writes a row of separators for each row that was once used. */
const hasContent = ({ cells, hasBadQuotes }: SheetLine) => hasBadQuotes || cells.some(Boolean);

const beginsWith = (file: Uint8Array, ...bytes: number[]) => bytes.every((byte, place) => file[place] === byte);
export const isWorkbook = (file: Uint8Array) => beginsWith(file, 0x50, 0x4b, 3, 4);
export const isOldOrLockedWorkbook = (file: Uint8Array) => beginsWith(file, 0xd0, 0xcf, 0x11, 0xe0);

const BYTE_ORDER_MARKS = { "utf-8": [0xef, 0xbb, 0xbf], "utf-16le": [0xff, 0xfe], "utf-16be": [0xfe, 0xff] };

/** @param unmarked the encoding of a file without a byte order mark */
export function textOf(file: Uint8Array, unmarked = "utf-8"): string {
  const [marked] = Object.entries(BYTE_ORDER_MARKS).find(([, mark]) => beginsWith(file, ...mark)) ?? [];
  const decoder = new TextDecoder(marked ?? unmarked);
  // In one piece, Node 20 takes windows-1252 for Latin-1, and loses the euro sign.
  return (decoder.decode(file, { stream: true }) + decoder.decode()).replace(/\r\n?/g, "\n");
}

export function linesOfText(text: string, delimiter: string, most = Infinity): SheetLine[] {
  const lines: SheetLine[] = [];
  let number = 1;
  Papa.parse<string[]>(text, {
    delimiter,
    newline: "\n",
    step({ data, errors }, parser) {
      const ofSeveralLines = data.filter((cell) => cell.includes("\n"));
      const line = { number, cells: data.map(trimmed), ofSeveralLines, hasBadQuotes: errors.length > 0 };
      number += ofSeveralLines.join("").split("\n").length;
      if (hasContent(line) && lines.push(line) >= most) parser.abort();
    },
  });
  return lines;
}

/** Cells are their values, whatever format shows them, and hidden rows count as they do when a worksheet is saved as CSV. */
export async function worksheetsOf(file: Uint8Array): Promise<SheetLine[][]> {
  try {
    const worksheets = await readWorkbook(new Blob([repacked(file)]), { trim: false });
    return worksheets.map(({ data }) =>
      data.map((row, index) => ({ number: index + 1, cells: row.map(cellText), values: row })).filter(hasContent),
    );
  } catch (cause) {
    const why = (cause as Error).message;
    throw new RangeError(`it cannot be read as an .xlsx workbook (${why}): save it again as .xlsx, or as CSV`, {
      cause,
    });
  }
}

/**
 * The library would unpack any size, and large parts in a worker, which the page's policy forbids. It would also read a failed
 * formula as an empty cell, so those are marked as text.
 */
function repacked(file: Uint8Array): Uint8Array<ArrayBuffer> {
  let bytes = 0;
  const parts = unzipSync(file, {
    filter({ originalSize }) {
      bytes += originalSize;
      if (bytes > MAX_UNPACKED_MEGABYTES << 20) throw new RangeError(`it unpacks to over ${MAX_UNPACKED_MEGABYTES} MB`);
      return true;
    },
  });
  for (const [name, part] of Object.entries(parts)) {
    if (name.includes("worksheets/"))
      parts[name] = strToU8(strFromU8(part).replace(/(<(?:\w+:)?c\b[^<>]* t=")e"/g, '$1str"'));
  }
  return zipSync(parts, { level: 0 }) as Uint8Array<ArrayBuffer>;
}

function cellText(value: unknown): string {
  if (value instanceof Date) return value.toISOString().slice(0, 10);
  return typeof value === "number" && Math.abs(value) >= 10 ** MAX_EXACT_DIGITS
    ? value.toExponential(6)
    : trimmed(String(value ?? ""));
}

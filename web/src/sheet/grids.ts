/** A file as rows: a text that is cut at a separator, or a worksheet from `workbook.ts`. */
import Papa from "papaparse";
import type { StoredCell } from "./stored-cell.ts";

/** A row of a file, without the white space round its cells. */
export interface SheetLine {
  /** Of its first line in a CSV file, or of its row in a worksheet. */
  readonly number: number;
  readonly cells: readonly string[];
  /** Those cells that had a line break, if only at an end. */
  readonly ofSeveralLines?: readonly string[];
  /** A workbook's cells, as it holds them. */
  readonly stored?: readonly StoredCell[];
  readonly isHidden?: boolean;
  readonly hasBadQuotes?: boolean;
}

/** Spreadsheets write a semicolon where the comma is the decimal mark, and a tab in their "Unicode text". */
export const SEPARATORS = [",", ";", "\t", "|"];

const isUnseen = (character: string) => /[\s\u200b]/.test(character);

export function trimmed(cell: string): string {
  let [start, end] = [0, cell.length];
  while (start < end && isUnseen(cell.charAt(start))) start++;
  while (start < end && isUnseen(cell.charAt(end - 1))) end--;
  return cell.slice(start, end);
}

/** A spreadsheet writes a row of separators for each row that was once used. */
export const hasContent = ({ cells, hasBadQuotes }: SheetLine) => hasBadQuotes || cells.some(Boolean);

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

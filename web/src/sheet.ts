/** A pay run's rows from a CSV file, read as `commons pay` reads it. */
import type { Row } from "./actions.ts";
import { parseAccountName } from "./names.ts";

const COLUMNS = ["account", "credits"];
/** Spreadsheets write a semicolon where the comma is the decimal mark, and a tab in their "Unicode text". */
const SEPARATORS = [",", ";", "\t"];

/** A quoted cell must end on its line: a spreadsheet would show the lines up to the next quote as one cell. */
function cellsOf(line: string, separator: string): string[] | undefined {
  const cell = new RegExp(`(?:"((?:[^"]|"")*)"|(?!")([^${separator}]*))(${separator}|$)`, "y");
  const cells = [];
  for (let match = cell.exec(line); match; match = cell.exec(line)) {
    cells.push((match[1]?.replaceAll('""', '"') ?? match[2] ?? "").trim());
    if (!match[3]) return cells;
  }
  return undefined;
}

/** A spreadsheet writes a row of separators for each row that was once used. */
const recordsOf = (lines: string[], separator: string) =>
  lines
    .map((line, index) => ({ line: index + 1, cells: cellsOf(line, separator) }))
    .filter(({ cells }) => !cells || cells.some(Boolean));

function textOf(file: Uint8Array): string {
  const mark = `${file[0]} ${file[1]}`;
  return new TextDecoder(mark === "255 254" ? "utf-16le" : mark === "254 255" ? "utf-16be" : "utf-8").decode(file);
}

/** The first line names the columns, and so the one separator of the whole file. Other columns are for people. */
export function rowsOfSheet(file: Uint8Array): Row[] {
  const lines = textOf(file).split(/\r\n|\r|\n/);
  for (const separator of SEPARATORS) {
    const [first, ...records] = recordsOf(lines, separator);
    const header = first?.cells?.map((name) => name.toLowerCase()) ?? [];
    if (!COLUMNS.every((column) => header.includes(column))) continue;
    if (COLUMNS.some((column) => header.indexOf(column) !== header.lastIndexOf(column))) {
      throw new RangeError("the file names the column account or credits twice");
    }
    if (records.length === 0) break;
    return records.map(({ line, cells }) => {
      try {
        return rowOf(header, cells);
      } catch (error) {
        throw new RangeError(`line ${line}: ${(error as Error).message}`);
      }
    });
  }
  throw new RangeError("the file needs the columns account and credits, and at least one row");
}

function rowOf(header: string[], cells: string[] | undefined): Row {
  if (!cells) throw new RangeError("a quoted cell does not end on its line, or goes on after its quote");
  // Otherwise 1,000 without quotes would pay 1.
  if (cells.length !== header.length) throw new RangeError("it does not have as many cells as the first line");
  const [account = "", credits = ""] = COLUMNS.map((column) => cells[header.indexOf(column)]);
  if (!/^\d{1,18}$/.test(credits) || BigInt(credits) === 0n) {
    throw new RangeError("the credits must be a whole number above 0, in digits only");
  }
  return { recipient: parseAccountName(account), amount: BigInt(credits) };
}

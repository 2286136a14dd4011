/** Reads a sheet from CSV or .xlsx as people save them (docs/MEMBERS.md), as the command's `SheetReader` does. */
import { type DecimalMark, markShownBy, type Unit } from "../unit.ts";
import { demand, storedAmount, textIn, writtenAmount } from "./cells.ts";
import {
  isOldOrLockedWorkbook,
  isWorkbook,
  linesOfText,
  SEPARATORS,
  type SheetLine,
  textOf,
  worksheetsOf,
} from "./grids.ts";

const MAX_TITLE_ROWS = 50;
const NOTHING = /^([\p{Sc}\p{Zs}]{0,9}\p{Pd}[\p{Sc}\p{Zs}]{0,9})?$/u;
const LONG_TOTAL = /^(grand |sub-?)?totals?:? (\(|\d|of |for |members|balance)/i;
const TOTAL = /^((grand |sub-?)?totals?|sum|summe|gesamt):?$/i;

/** What a sheet may leave open. */
export interface Dialect {
  /** That of a text without a byte order mark, such as `windows-1252`. Otherwise it is UTF-8. */
  readonly encoding?: string | undefined;
  /** Otherwise the column of amounts must show it, wherever that matters. */
  readonly decimalMark?: DecimalMark | undefined;
}

export interface SheetRow<Name> {
  /** Those of all the sheet's columns, read or not. */
  readonly headings: readonly string[];
  readonly cells: readonly string[];
  cell(column: Name): string;
  /** In the unit's smallest parts. It may be negative. */
  amount(column: Name): bigint;
  /** For a column in which nothing is written as an empty cell or, as accountants do, as a dash. */
  amountOrZero(column: Name): bigint;
}

/** Headings are as `fold` gives them. */
interface Column {
  readonly otherHeadings: readonly string[];
  /** These may or may not mean it, so that their column can be neither read nor left out. */
  readonly doubtful?: RegExp;
  readonly isOptional?: boolean;
}

export interface SheetKind<Name extends string> {
  readonly columns: Readonly<Record<Name, Column>>;
  /** Tells a row from a title or a total. Without one, any text could be a row. */
  readonly key?: { readonly column: NoInfer<Name>; readonly form: RegExp };
  /** Its total is checked, if the sheet gives one. */
  readonly summed: NoInfer<Name>;
}

/** "Account No." and "account_no" are one heading. */
const fold = (heading: string) =>
  heading
    .normalize("NFKC")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]/gu, "");

/** The other headings of a column of amounts, which may also name the unit, as "Balance (EUR)" does. */
export const headingsIn = ({ plural }: Unit, name: string, ...others: string[]) => [
  ...others,
  ...[name, ...others].map((heading) => heading + fold(plural)),
];

/** A column's own name goes before its other headings. */
function placesOf(name: string, { otherHeadings }: Column, header: SheetLine): number[] {
  const folded = header.cells.map(fold);
  const meant = folded.includes(name) ? [name] : otherHeadings;
  return folded.flatMap((heading, place) => (meant.includes(heading) ? [place] : []));
}

/** Where any text could be a row, a label such as "Total (40 members)" counts too. The sum then confirms it, or the sheet is refused. */
function isTotalOfNames({ cells }: SheetLine, amount: string): boolean {
  const [label = "", ...others] = cells.filter((cell) => cell !== amount && /\p{L}/u.test(cell));
  return others.length === 0 && (TOTAL.test(label) || (amount !== "" && LONG_TOTAL.test(label)));
}

function at<T>(line: SheetLine, step: () => T): T {
  try {
    demand(!line.hasBadQuotes, "a quoted cell goes on after its quote, or never ends");
    return step();
  } catch (cause) {
    throw new RangeError(`line ${line.number}: ${(cause as Error).message}`, { cause });
  }
}

export async function readSheet<Name extends string, T>(
  file: Uint8Array,
  kind: SheetKind<Name>,
  unit: Unit,
  { encoding, decimalMark }: Dialect,
  rowOf: (row: SheetRow<Name>) => T,
): Promise<T[]> {
  const { lines, top, separator } = await findHeader(file, kind, encoding);
  const header = lines[top] as SheetLine;
  const body = at(header, () => new Body(kind, header, lines.slice(top + 1), separator, unit, decimalMark));
  // Sorting a sheet may move its header down among the rows.
  for (const line of lines.slice(0, top))
    at(line, () => demand(body.headsTheAmounts(line) || !body.isRow(line), "a row is above the names of the columns"));
  const rows = lines
    .slice(top + 1)
    .flatMap((line) => at(line, () => (body.takes(line) ? [rowOf(body.rowOf(line))] : [])));
  body.requireNoSplitNumber();
  return rows;
}

async function findHeader(file: Uint8Array, kind: SheetKind<string>, encoding: string | undefined) {
  const required = Object.entries(kind.columns).filter(([, column]) => !column.isOptional);
  const topOf = (lines: SheetLine[]) =>
    lines
      .slice(0, MAX_TITLE_ROWS + 1)
      .findIndex((line) => required.every(([name, column]) => placesOf(name, column, line).length > 0));
  const noHeader = `line 1: it must name the columns, as in: ${required.map(([name]) => name)},note`;
  demand(
    !isOldOrLockedWorkbook(file),
    "it is an .xls workbook, or has a password: save it as .xlsx without one, or as CSV",
  );
  if (isWorkbook(file)) {
    const [lines, ...others] = (await worksheetsOf(file)).filter((worksheet) => topOf(worksheet) >= 0);
    demand(lines, noHeader);
    demand(
      others.length === 0,
      `${others.length + 1} worksheets have these columns: save the one that is meant by itself`,
    );
    return { lines, top: topOf(lines), separator: undefined };
  }
  const text = textOf(file, encoding);
  const separator = SEPARATORS.find((tried) => topOf(linesOfText(text, tried, MAX_TITLE_ROWS + 1)) >= 0);
  demand(separator, noHeader);
  const lines = linesOfText(text, separator);
  return { lines, top: topOf(lines), separator };
}

/** Tells a sheet's rows from its totals, and refuses a line that could be read in two ways. It is given the lines in order. */
class Body<Name extends string> {
  readonly #places = new Map<string, number>();
  #sum = 0n;
  #sumAtLastTotal = 0n;
  #isRagged = false;
  #hasSoughtMark = false;
  #lineOfSplitNumber: SheetLine | undefined;

  constructor(
    private readonly kind: SheetKind<Name>,
    private readonly header: SheetLine,
    private readonly lines: readonly SheetLine[],
    private readonly separator: string | undefined,
    private readonly unit: Unit,
    private mark: DecimalMark | undefined,
  ) {
    for (const [name, column] of Object.entries<Column>(kind.columns)) {
      const [place = -1, ...others] = placesOf(name, column, header);
      const doubtful = header.cells.find((heading) => column.doubtful?.test(fold(heading)));
      demand(others.length === 0, `two columns could be the ${name}: rename one`);
      demand(
        place >= 0 || !doubtful,
        `the column '${doubtful}' could be the ${name}: call it '${name}' to publish it, or 'note' to keep it to yourself`,
      );
      this.#places.set(name, place);
    }
  }

  cell({ cells }: SheetLine, column: Name): string {
    return cells[this.#places.get(column) ?? -1] ?? "";
  }

  rowOf(line: SheetLine): SheetRow<Name> {
    const cell = (column: Name) => this.cell(line, column);
    const amount = (column: Name) => {
      const [text, value] = [textIn(cell(column), column), this.#storedNumber(line, column)];
      return value === undefined
        ? writtenAmount(text, this.unit, () => this.#decimalMark())
        : storedAmount(value, this.unit);
    };
    return {
      headings: this.header.cells,
      cells: line.cells,
      cell,
      amount,
      amountOrZero: (column) => (NOTHING.test(cell(column)) ? 0n : amount(column)),
    };
  }

  #storedNumber({ values }: SheetLine, column: Name): number | undefined {
    const value = values?.[this.#places.get(column) ?? -1];
    return typeof value === "number" ? value : undefined;
  }

  #decimalMark(): DecimalMark | undefined {
    if (!this.mark && !this.#hasSoughtMark) {
      const written = this.lines.filter((line) => this.#storedNumber(line, this.kind.summed) === undefined);
      this.mark = markShownBy(
        written.map((line) => this.cell(line, this.kind.summed)),
        this.unit,
      );
      this.#hasSoughtMark = true;
    }
    return this.mark;
  }

  /** Its word must be longer than "none", which may stand for an amount. */
  headsTheAmounts(line: SheetLine): boolean {
    return !this.kind.key && /^\p{L}\D{4,}$/u.test(this.cell(line, this.kind.summed));
  }

  isRow(line: SheetLine): boolean {
    const { key, columns } = this.kind;
    if (key) return key.form.test(this.cell(line, key.column));
    const names = Object.keys(columns) as Name[];
    return (
      line.cells.filter(Boolean).length > 1 && names.every((name) => columns[name].isOptional || this.cell(line, name))
    );
  }

  /** False for a total, and for the header of another page. */
  takes(line: SheetLine): boolean {
    const named = this.header.cells;
    if (line.cells.length === named.length && line.cells.every((cell, place) => cell === named[place])) return false;
    if (this.separator) this.#checkCuts(line, this.separator);
    const summed = this.cell(line, this.kind.summed);
    const amount = summed ? this.rowOf(line).amountOrZero(this.kind.summed) : undefined;
    if (!this.#isTotal(line)) {
      this.#sum += amount ?? 0n;
      return true;
    }
    demand(
      [undefined, this.#sum, this.#sum - this.#sumAtLastTotal].includes(amount),
      `the total is ${this.unit.plain(amount ?? 0n)}, but the rows above it add up to ${this.unit.plain(this.#sum)}`,
    );
    this.#sumAtLastTotal = this.#sum;
    return false;
  }

  /** A payee may be called Total, and have a mistyped account. */
  #isTotal(line: SheetLine): boolean {
    if (!this.kind.key) return isTotalOfNames(line, this.cell(line, this.kind.summed));
    const key = this.cell(line, this.kind.key.column);
    return (key ? [key] : line.cells).some((cell) => TOTAL.test(cell));
  }

  #checkCuts(line: SheetLine, separator: string): void {
    const [{ cells, ofSeveralLines = [] }, named] = [line, this.header.cells];
    demand(
      !cells.slice(named.length).some(Boolean),
      `it has more cells than there are columns: put quotes round a cell that holds a '${separator}'`,
    );
    // A stray quote swallows the rows up to the next one.
    const swallowed = ofSeveralLines.flatMap((cell) => cell.split(new RegExp(`[\n"${separator}]`)));
    demand(
      !swallowed.some((piece) => this.kind.key?.form.test(piece.trim())),
      "a quoted cell does not end on its line, and seems to hold another row",
    );
    this.#isRagged ||= cells.length !== named.length;
    const place = this.#places.get(this.kind.summed) ?? -1;
    const [before = "", after = ""] = cells.slice(place);
    if (separator === "," && /^\d{1,3}(\.\d+)?[)\p{Sc}\p{Zs}]*$/u.test(after) && /^\D*\d+(\.\d{3})*$/.test(before)) {
      this.#lineOfSplitNumber ??= line;
      this.#isRagged ||= !named[place + 1] || after.startsWith("000");
    }
  }

  /** Unless every row has all of its cells, nothing shows whether 1,000 without quotes is one cell or two. */
  requireNoSplitNumber(): void {
    demand(
      !(this.#isRagged && this.#lineOfSplitNumber),
      `line ${this.#lineOfSplitNumber?.number}: a comma may have cut a number in two: write it without one, and give every row all of its cells`,
    );
  }
}

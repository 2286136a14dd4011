/** Reads a sheet from CSV or .xlsx as people save them (docs/SHEETS.md), as the command's `SheetReader` does. */
import { demand, wholeNumberIn } from "./cells.ts";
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
const TOTAL = /^((grand |sub-?)?totals?|sum|summe|gesamt):?$/i;

/** Headings are as `fold` gives them. */
interface Column {
  readonly otherHeadings: readonly string[];
  /** These may or may not mean it, so that their column can be neither read nor left out. */
  readonly doubtful?: readonly string[];
  readonly isOptional?: boolean;
}

export interface SheetKind<Name extends string> {
  readonly columns: Readonly<Record<Name, Column>>;
  /** Tells a row from a title or a total. */
  readonly key: { readonly column: NoInfer<Name>; readonly form: RegExp };
  /** Its total is checked, if the sheet gives one. */
  readonly summed: NoInfer<Name>;
}

/** "Account No." and "account_no" are one heading. */
const fold = (heading: string) =>
  heading
    .normalize("NFKC")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]/gu, "");

/** A column's own name goes before its other headings. */
function placesOf(name: string, { otherHeadings }: Column, header: SheetLine): number[] {
  const folded = header.cells.map(fold);
  const meant = folded.includes(name) ? [name] : otherHeadings;
  return folded.flatMap((heading, place) => (meant.includes(heading) ? [place] : []));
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
  rowOf: (cell: (column: Name) => string) => T,
): Promise<T[]> {
  const { lines, top, separator } = await findHeader(file, kind);
  const header = lines[top] as SheetLine;
  const body = at(header, () => new Body(kind, header, separator));
  // Sorting a sheet may move its header down among the rows.
  for (const line of lines.slice(0, top))
    at(line, () => demand(!body.isRow(line), "a row is above the names of the columns"));
  const rows = lines
    .slice(top + 1)
    .flatMap((line) => at(line, () => (body.takes(line) ? [rowOf((column) => body.cell(line, column))] : [])));
  body.requireNoSplitNumber();
  return rows;
}

async function findHeader(file: Uint8Array, kind: SheetKind<string>) {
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
  const text = textOf(file);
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
  #lineOfSplitNumber: SheetLine | undefined;

  constructor(
    private readonly kind: SheetKind<Name>,
    private readonly header: SheetLine,
    private readonly separator: string | undefined,
  ) {
    for (const [name, column] of Object.entries<Column>(kind.columns)) {
      const [place = -1, ...others] = placesOf(name, column, header);
      const doubtful = header.cells.find((heading) => column.doubtful?.includes(fold(heading)));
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

  isRow(line: SheetLine): boolean {
    return this.kind.key.form.test(this.cell(line, this.kind.key.column));
  }

  /** False for a total, and for the header of another page. */
  takes(line: SheetLine): boolean {
    const named = this.header.cells;
    if (line.cells.length === named.length && line.cells.every((cell, place) => cell === named[place])) return false;
    if (this.separator) this.#checkCuts(line, this.separator);
    const summed = this.cell(line, this.kind.summed);
    const amount = summed ? wholeNumberIn(summed, this.kind.summed) : undefined;
    if (!this.#isTotal(line)) {
      this.#sum += amount ?? 0n;
      return true;
    }
    demand(
      [undefined, this.#sum, this.#sum - this.#sumAtLastTotal].includes(amount),
      `the total is ${amount}, but the rows above it add up to ${this.#sum}`,
    );
    this.#sumAtLastTotal = this.#sum;
    return false;
  }

  /** A payee may be called Total, and have a mistyped account. */
  #isTotal(line: SheetLine): boolean {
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
      !swallowed.some((piece) => this.kind.key.form.test(piece.trim())),
      "a quoted cell does not end on its line, and seems to hold another row",
    );
    this.#isRagged ||= cells.length !== named.length;
    const place = this.#places.get(this.kind.summed) ?? -1;
    const [before = "", after = ""] = cells.slice(place);
    if (separator === "," && /^\d{1,3}(\.\d+)?$/.test(after) && /^\d+$/.test(before)) {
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

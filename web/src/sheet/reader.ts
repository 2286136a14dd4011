/** Reads a sheet from CSV or .xlsx as people save them (docs/MEMBERS.md), as the command's `SheetReader` does. */
import { type DecimalMark, markShownBy, type Unit } from "../unit.ts";
import { demand, textIn, writtenAmount } from "./cells.ts";
import { isOldOrLockedWorkbook, isWorkbook, linesOfText, SEPARATORS, type SheetLine, textOf } from "./grids.ts";
import { type Column, columnsNamedBy, fold, placesOf, requiredOf, type SheetKind } from "./headings.ts";
import { measureOf } from "./measure.ts";
import { RivalColumns } from "./rivals.ts";
import { addressOf, onTheScaleShown, requireShownAs, shownNumber, storedAmount } from "./stored-cell.ts";
import { StrayRows } from "./strays.ts";
import { checkOfUnreadTerms } from "./terms.ts";
import { type Worksheet, worksheetsOf } from "./workbook.ts";

const MAX_TITLE_ROWS = 50;
const NOTHING = /^([\p{Sc}\p{Zs}]{0,9}\p{Pd}[\p{Sc}\p{Zs}]{0,9})?$/u;
const LONG_TOTAL = /^(grand |sub-?)?totals?:? (\(|\d|\p{Sc}|of |for |members|balance)/iu;
const CURRENCY_AT_THE_END = / [A-Z]{3}$/;
const TOTAL = /^((grand |sub-?)?totals?|sum|summe|gesamt):?$/i;
const WORD_TOTAL = /\b(sub)?totals?\b/i;
const LIKE_A_TOTAL = /\b((sub)?tota(a?l|ux)|gesamt|(sum|summ[ae]|suma|somm[ae])\b)/i;
/** With fewer rows above it, a balance is too often their sum by chance. */
const ROWS_OF_A_TELLING_SUM = 3;
/** Such as an average. */
const FIGURES_BELOW_A_SUM = 2;
const MAY_BE_A_WRONG_TOTAL =
  "it may be a total, but is not the sum of the rows above: correct it if it is one, and otherwise move it up";
const COULD_BE_A_TOTAL =
  "its balance is the sum of the rows above: call it Total if it is one, and otherwise move it up";

/** Sum is a surname too. */
const saysTotal = (cell: string) => TOTAL.test(cell) && cell.toLowerCase() !== "sum";
const isLikeATotal = ({ cells }: SheetLine) => cells.some((cell) => LIKE_A_TOTAL.test(cell));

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
  /** Those of the columns that are not read. */
  readonly otherCells: readonly string[];
  /** As its author saw it. */
  cell(column: Name): string;
  /** For a cell whose value counts, whatever format shows it. */
  value(column: Name): string;
  /** In the unit's smallest parts. It may be negative. */
  amount(column: Name): bigint;
  /** For a column in which nothing is written as an empty cell or, as accountants do, as a dash. */
  amountOrZero(column: Name): bigint;
  headingOf(column: Name): string;
  /** What a measure is in. */
  labelOf(column: Name): string;
  readonly line: number;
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
  const { lines, top, ...grid } = await findHeader(file, kind, encoding);
  const header = lines[top] as SheetLine;
  const body = at(header, () => new Body(kind, header, lines.slice(top + 1), grid, unit, decimalMark));
  body.requireTitles(lines.slice(0, top), lines.slice(0, MAX_TITLE_ROWS + 1));
  body.requireNoFormulas();
  const rows = lines
    .slice(top + 1)
    .flatMap((line) => at(line, () => (body.takes(line) ? [rowOf(body.rowOf(line))] : [])));
  body.requireASoundEnd();
  return rows;
}

/** A text has a separator, and a worksheet may hide columns and have formulas. */
type Grid = { readonly separator?: string } & Partial<Pick<Worksheet, "hides" | "linesWithFormulas">>;

async function findHeader(
  file: Uint8Array,
  kind: SheetKind<string>,
  encoding: string | undefined,
): Promise<Grid & { lines: SheetLine[]; top: number }> {
  const required = requiredOf(kind);
  const namedAtTheTop = (lines: SheetLine[]) =>
    lines.slice(0, MAX_TITLE_ROWS + 1).map((line) => columnsNamedBy(kind, line));
  // A title may hold a heading too, as "Name:" is one. Of those that name the most columns, this is the first.
  const topOf = (lines: SheetLine[]) => {
    const named = namedAtTheTop(lines).map((count, index) =>
      required.every(([name, column]) => placesOf(name, column, lines[index] as SheetLine).length > 0) ? count : 0,
    );
    return named.indexOf(Math.max(1, ...named));
  };
  const noHeader = `line 1: it must name the columns, as in: ${required.map(([name]) => name)},note`;
  demand(
    !isOldOrLockedWorkbook(file),
    "it is an .xls workbook, or has a password: save it as .xlsx without one, or as CSV",
  );
  if (isWorkbook(file)) {
    const worksheets = await worksheetsOf(file);
    const [meant, ...others] = worksheets.filter(({ lines }) => topOf(lines) >= 0);
    demand(meant, noHeader);
    demand(
      others.length === 0,
      `${others.length + 1} worksheets have these columns: save the one that is meant by itself`,
    );
    // The worksheet that its author had open may be the one that is meant, under a heading that we do not know.
    const open = worksheets.find(({ isOpen }) => isOpen) ?? meant;
    demand(
      open === meant || !namedAtTheTop(open.lines).some(Boolean),
      `the worksheet '${open.name}' is open, but only '${meant.name}' has the columns: mend the headings, or save the file with the one open that is meant`,
    );
    return { ...meant, top: topOf(meant.lines) };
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
  readonly #rivals: RivalColumns;
  readonly #requireNoTerms: (line: SheetLine) => void;
  readonly #strays: StrayRows;
  #sum = 0n;
  #sumAtLastTotal = 0n;
  #rowsWithAmounts = 0;
  #hasTotal = false;
  #first: { readonly line: SheetLine; readonly amount: bigint } | undefined;
  /** Why the sheet is refused if it ends here. */
  #doubt = "";
  #endOfFooter = 0;
  #isRagged = false;
  #hasSoughtMark = false;
  #lineOfSplitNumber: SheetLine | undefined;

  constructor(
    private readonly kind: SheetKind<Name>,
    private readonly header: SheetLine,
    private readonly lines: readonly SheetLine[],
    private readonly grid: Grid,
    private readonly unit: Unit,
    private mark: DecimalMark | undefined,
  ) {
    for (const [name, column] of Object.entries<Column>(kind.columns)) {
      const [place = -1, ...others] = placesOf(name, column, header);
      const doubtful = header.cells.find((heading) => column.doubtful?.test(fold(heading) || heading));
      demand(others.length === 0, `two columns could be the ${name}: rename one`);
      demand(
        place >= 0 || !doubtful,
        `the column '${doubtful}' could be the ${name}: call it '${name}' to publish it, or 'note' to keep it to yourself`,
      );
      demand(
        !grid.hides?.(place) ||
          (name === kind.key?.column &&
            header.cells.filter((heading) => [name, ...column.otherHeadings].includes(fold(heading))).length === 1),
        `the column '${header.cells[place]}' is hidden: show it, or rename it`,
      );
      this.#places.set(name, place);
    }
    this.#rivals = new RivalColumns(kind, header, this.#placeOf(kind.summed));
    this.#requireNoTerms = checkOfUnreadTerms(kind, header, [...this.#places.values()]);
    this.#strays = new StrayRows(header, this.#placeOf(requiredOf(kind)[0]?.[0] as Name), this.#placeOf(kind.summed));
  }

  #placeOf(column: Name | undefined): number {
    return column === undefined ? -1 : (this.#places.get(column) ?? -1);
  }

  cell({ cells }: SheetLine, column: Name | undefined): string {
    return cells[this.#placeOf(column)] ?? "";
  }

  /**
   * What a file holds for a formula may be a placeholder or an old result, and nothing here can evaluate it. Only a total may be
   * one, since the rows above confirm it. This goes before any row is judged, as an old result may make a row look empty.
   */
  requireNoFormulas(): void {
    const read = [...this.#places.values()].sort((one, other) => one - other);
    const amounts = this.#placeOf(this.kind.summed);
    for (const line of this.grid.linesWithFormulas?.filter(({ number }) => number >= this.header.number) ?? []) {
      const isConfirmed = (place: number) =>
        place === amounts && line.stored?.[place]?.number !== undefined && this.#isTotal(line);
      const place = read.find((place) => line.stored?.[place]?.isFormula && !isConfirmed(place));
      demand(
        place === undefined,
        `line ${line.number}: the formula in ${addressOf(line.number, place ?? 0)} cannot be evaluated here: save the sheet as CSV, or paste values in the place of formulas`,
      );
    }
  }

  rowOf(line: SheetLine): SheetRow<Name> {
    const cell = (column: Name, formatMatters = true) => {
      const stored = line.stored?.[this.#placeOf(column)];
      demand(!stored?.joinsTheRowAbove, `the ${column} is merged with the cell above it: give each row its own`);
      demand(
        !(formatMatters && stored?.mayShowOtherwise),
        `the ${column} has a format that may show it otherwise: format the column as text and enter it again, or save the sheet as CSV`,
      );
      return this.cell(line, column);
    };
    const read = [...this.#places.values()];
    const amount = (column: Name) => {
      const place = this.#placeOf(column);
      const [text, stored] = [textIn(cell(column, false), column), line.stored?.[place]];
      const { isMeasure } = this.kind.columns[column];
      const bare = (seen: string) => (isMeasure ? measureOf(seen).number : seen);
      const amount =
        (stored && storedAmount(isMeasure ? onTheScaleShown(stored) : stored, this.unit)) ??
        writtenAmount(bare(text), this.unit, () => this.#decimalMark());
      if (stored) requireShownAs(stored, addressOf(line.number, place), amount, this.unit, bare);
      return amount;
    };
    return {
      headings: this.header.cells,
      cells: line.cells,
      otherCells: this.header.cells.flatMap((_, place) => (read.includes(place) ? [] : (line.cells[place] ?? ""))),
      cell,
      value: (column) => cell(column, false),
      amount,
      line: line.number,
      headingOf: (column) => this.cell(this.header, column),
      labelOf: (column) => {
        const stored = line.stored?.[this.#placeOf(column)];
        return measureOf((stored && shownNumber(stored)) ?? cell(column, false)).label;
      },
      amountOrZero: (column) => (NOTHING.test(cell(column, false)) ? 0n : amount(column)),
    };
  }

  #decimalMark(): DecimalMark | undefined {
    if (!this.mark && !this.#hasSoughtMark) {
      const written = this.lines.filter((line) => line.stored?.[this.#placeOf(this.kind.summed)]?.number === undefined);
      this.mark = markShownBy(
        written.map((line) => this.cell(line, this.kind.summed)),
        this.unit,
      );
      this.#hasSoughtMark = true;
    }
    return this.mark;
  }

  /**
   * Sorting a sheet may move its header down among the rows. Names that stand alone above it are then told from titles only
   * by their order or their number, and because sorting leaves no empty row.
   *
   * @param top the sheet's first lines, with the titles and the header
   */
  requireTitles(titles: readonly SheetLine[], top: readonly SheetLine[]): void {
    const initials = top.map((line) =>
      fold(this.cell(line, requiredOf(this.kind)[0]?.[0] as Name))
        .normalize("NFD")
        .slice(0, 1),
    );
    const isOneColumn = this.header.cells.filter(Boolean).length === 1;
    const isSorted =
      titles.at(-1)?.number === this.header.number - 1 &&
      (initials.every((initial, index) => initial >= (initials[index - 1] ?? "")) ||
        (isOneColumn && titles.length > 1));
    for (const line of titles) {
      const isLone = !isSorted && line.cells.filter(Boolean).length === 1;
      // Its word must be longer than "none", which may stand for an amount.
      const headsTheAmounts = /^\p{L}\D{4,}$/u.test(this.cell(line, this.kind.summed));
      const isTitle = (!this.kind.key && (isLone || headsTheAmounts)) || !this.#isRow(line);
      at(line, () => demand(isTitle, "a row is above the names of the columns"));
    }
  }

  #isRow(line: SheetLine): boolean {
    const { key } = this.kind;
    return key
      ? key.form.test(this.cell(line, key.column))
      : requiredOf(this.kind).every(([name]) => this.cell(line, name as Name));
  }

  /** False for a total, and for the header of another page. */
  takes(line: SheetLine): boolean {
    const named = this.header.cells;
    const gap = this.#strays.gapAbove(line);
    if (line.cells.length === named.length && line.cells.every((cell, place) => cell === named[place])) return false;
    if (this.grid.separator) this.#checkCuts(line, this.grid.separator);
    const summed = this.cell(line, this.kind.summed);
    const amount = summed && this.kind.summed ? this.rowOf(line).amountOrZero(this.kind.summed) : undefined;
    if (!this.#isTotal(line)) {
      demand(!line.isHidden, "it is hidden, as by a filter: show the row, or delete it");
      if (!this.kind.key) {
        this.#checkRowOfNames(line, amount ?? 0n);
        this.#strays.note(line, gap);
      }
      this.#requireNoTerms(line);
      this.#rivals.note(line, amount ?? 0n);
      this.#sum += amount ?? 0n;
      if (amount) this.#rowsWithAmounts++;
      return true;
    }
    demand(
      [undefined, this.#sum, this.#sum - this.#sumAtLastTotal].includes(amount),
      `the total is ${this.unit.plain(amount ?? 0n)}, but the rows above it add up to ${this.unit.plain(this.#sum)}`,
    );
    this.#sumAtLastTotal = this.#sum;
    this.#hasTotal = true;
    this.#doubt = "";
    return false;
  }

  /** Where any text could be a row, a header or a total that is not known for one would get an account. */
  #checkRowOfNames(line: SheetLine, amount: bigint): void {
    const folded = line.cells.map(fold);
    demand(
      !requiredOf(this.kind).every(
        ([name, { otherHeadings }]) =>
          folded.includes(name) || otherHeadings.includes(fold(this.cell(line, name as Name))),
      ),
      `it names the columns again, but not as line ${this.header.number} does: remove one of the two`,
    );
    if (amount !== 0n) {
      demand(!line.cells.some(saysTotal), "it is called a total, but has a name too: remove one of the two");
      const isASum = [this.#sum, this.#sum - this.#sumAtLastTotal].includes(amount);
      demand(!(isASum && isLikeATotal(line)), COULD_BE_A_TOTAL);
      if (isASum && this.#rowsWithAmounts >= ROWS_OF_A_TELLING_SUM) {
        this.#doubt = `line ${line.number}: ${COULD_BE_A_TOTAL}`;
        this.#endOfFooter = this.#rowsWithAmounts + FIGURES_BELOW_A_SUM;
      } else if (this.#rowsWithAmounts > this.#endOfFooter) {
        this.#doubt = line.cells.some((cell) => WORD_TOTAL.test(cell))
          ? `line ${line.number}: ${MAY_BE_A_WRONG_TOTAL}`
          : "";
      }
      this.#first ??= { line, amount };
    }
    if (this.#hasTotal)
      this.#doubt = `line ${line.number}: it is below the last total: move it up if it is a member, and otherwise remove it`;
  }

  /** Where any text could be a row, a label such as "Total (40 members)" counts too. The sum then confirms it, or the sheet is refused. */
  #isTotalOfNames(line: SheetLine, amount: string): boolean {
    const read = [...this.#places.values()];
    const labels = amount && this.#isRow(line) ? line.cells.filter((_, place) => read.includes(place)) : line.cells;
    const [label = "", ...others] = labels.filter((cell) => cell !== amount && /\p{L}/u.test(cell));
    if (others.length > 0) return false;
    if (!amount) return saysTotal(label);
    return TOTAL.test(label.replace(CURRENCY_AT_THE_END, "")) || LONG_TOTAL.test(label);
  }

  /** A payee may be called Total, and have a mistyped account. */
  #isTotal(line: SheetLine): boolean {
    if (!this.kind.key) return this.#isTotalOfNames(line, this.cell(line, this.kind.summed));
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
    const place = this.#placeOf(this.kind.summed);
    const [before = "", after = ""] = cells.slice(place);
    if (separator === "," && /^\d{1,3}(\.\d+)?[)\p{Sc}\p{Zs}]*$/u.test(after) && /^\D*\d+(\.\d{3})*$/.test(before)) {
      this.#lineOfSplitNumber ??= line;
      this.#isRagged ||= !named[place + 1] || after.startsWith("000");
    }
  }

  requireASoundEnd(): void {
    this.#rivals.requireNone();
    demand(!this.#doubt, this.#doubt);
    const first = this.#hasTotal ? undefined : this.#first;
    if (first && (this.#rowsWithAmounts > ROWS_OF_A_TELLING_SUM || isLikeATotal(first.line))) {
      demand(
        2n * first.amount !== this.#sum,
        `line ${first.line.number}: its balance is the sum of the rows below: remove it if it is a total, and otherwise move it down`,
      );
    }
    this.#strays.requireNone();
    // Unless every row has all of its cells, nothing shows whether 1,000 without quotes is one cell or two.
    demand(
      !(this.#isRagged && this.#lineOfSplitNumber),
      `line ${this.#lineOfSplitNumber?.number}: a comma may have cut a number in two: write it without one, and give every row all of its cells`,
    );
  }
}

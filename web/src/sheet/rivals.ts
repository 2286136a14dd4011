/** The command's `RivalColumns` is its twin. */
import { demand } from "./cells.ts";
import type { SheetLine } from "./grids.ts";
import { fold, type SheetKind } from "./headings.ts";

/** Beside one of these, "Credits" may be a bookkeeper's word, and not the unit. */
const BESIDE_CREDITS = /amount|balance|^debits?$/;
/** What else a register says of its members in money. */
const OTHER_THAN_A_BALANCE =
  /^(shares?|rent|fees?|dues|deposit|subscription|limit|directdebit|(week|month|year)ly\p{L}*|annual\p{L}*)amount$/u;
/** By the column that is read, the headings that may be another version of it, as "New rent" is. Words below them are none. */
const VERSIONS: Readonly<Record<string, RegExp>> = {
  credits: /^(?!.*(gross|tax|vat|fee|deduct|withheld|discount|previous|last|old|todate|ytd)).*(amount|credits).*$/,
  rent: /^(?!old|previous|last|.*(arrears|deposit|day$|date$|ref)).*(?<!cur|pa|ffe)rent.*$/,
  weight: /^(?!.*(holder|code$|date$|price|certificate)).*(weight|hours|share|area|patronage|percent).*$/,
};
/** A column that says which amounts are debts. */
const SIGNS = /^(drcr|crdr|debitcredit|creditdebit)$/;
const DEBIT = /^(d|dr|debit)$/;
const CREDIT = /^(c|cr|credit)?$/;
const NO_AMOUNT = /^((yes|y|no|n|true|false)?|\d+[-. ]+\p{L}+[-., ]+\d+|\d+([-/])\d+\3\d+.*|\d\d?\.\d\d?\.\d+)$/iu;

/**
 * The unread columns that may hold the amounts that are meant, or their signs. A heading only raises the doubt. The sheet is refused
 * if a cell below it would make a difference.
 */
export class RivalColumns {
  readonly #rivals: number[] = [];
  readonly #versions: number[] = [];
  readonly #signs: number[] = [];
  #complaint = "";

  /** @param amounts the place of the column that is read, or -1 */
  constructor(
    { columns, key, summed = "" }: SheetKind<string>,
    private readonly header: SheetLine,
    private readonly amounts: number,
  ) {
    const folded = amounts < 0 ? [] : header.cells.map(fold);
    const own = folded[amounts] ?? "";
    const isRival = (heading: string) =>
      (key || !OTHER_THAN_A_BALANCE.test(heading)) &&
      ((own.startsWith("credits") && BESIDE_CREDITS.test(heading)) ||
        (!own.startsWith(summed) && columns[summed]?.doubtful?.test(heading)));
    for (const [place, heading] of folded.entries()) {
      if (SIGNS.test(heading)) this.#signs.push(place);
      else if (place !== amounts && isRival(heading)) this.#rivals.push(place);
      else if (place !== amounts && VERSIONS[summed]?.test(heading)) this.#versions.push(place);
    }
  }

  note({ cells, stored }: SheetLine, amount: bigint): void {
    const headings = this.header.cells;
    // A formula is not evaluated, so it could give anything.
    const isFormula = (place: number) => stored?.[place]?.isFormula;
    for (const place of amount === 0n ? [] : this.#signs) {
      if (isFormula(place) || !(amount < 0n ? DEBIT : CREDIT).test(fold(cells[place] ?? "")))
        this.#complaint ||= `the column '${headings[place]}' is not read: write each debt with a minus, and remove it`;
    }
    const versions = this.#versions.filter((place) => isFormula(place) || /\p{Nd}/u.test(cells[place] ?? ""));
    for (const place of [...this.#rivals, ...versions]) {
      const cell = cells[place] ?? "";
      if (isFormula(place) || !(NO_AMOUNT.test(cell) || cell === cells[this.amounts]))
        this.#complaint ||= `'${headings[this.amounts]}' and '${headings[place]}' could both be the amount: rename the one that is not`;
    }
  }

  requireNone(): void {
    demand(!this.#complaint, `line ${this.header.number}: ${this.#complaint}`);
  }
}

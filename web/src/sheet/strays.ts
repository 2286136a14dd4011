/** The command's `StrayRows` is its twin. */
import { demand } from "./cells.ts";
import type { SheetLine } from "./grids.ts";

/** These have a figure where the balance stands. */
const STATISTIC =
  /^((average|mean|median|minimum|maximum|lowest|highest)( balance)?|(member )?count|(all )?members|(number|no\.?) of .*):?$/i;
const REMARKS = [
  /^[*#([<=_\p{Pd}\u2020]|[:\u00a9]/u,
  /^(printed|generated|exported|prepared|signed|approved|checked|updated|continued|confidential|end of)\b/i,
  /^page \d|\d (of|\/) \d|^\d+ (members|rows|records|people)/i,
  /\d[-/.]\d\d?[-/.]\d|\d\.? \p{L}+\.? \d{4}|\p{L} \d\d?, \d{4}|^(\S+ ){5,}\S{5,}\.$/u,
];
/** With fewer, it is chance that all of them fill a column. */
const ROWS_OF_A_TELLING_SHAPE = 3;
/** A member may lack a balance or an address, but hardly this many of the things that everybody else has. */
const COLUMNS_OF_A_TELLING_SHAPE = 2;

/**
 * Finds a register's rows that are no member's, such as a footer or a section's title, by their words or by their shape. A written
 * balance, if only 0, vouches for a row.
 */
export class StrayRows {
  /** The rows with nothing but a name. */
  readonly #lone: { readonly line: number; readonly gap: number }[] = [];
  #filledByAllOthers: number[];
  #others = 0;
  #lastLine = 0;
  #endOfLineAbove = 0;
  #leastGap = Infinity;
  #byItsWords: number | undefined;

  /** @param amounts the place of the balances, or -1 */
  constructor(
    header: SheetLine,
    private readonly names: number,
    private readonly amounts: number,
  ) {
    this.#filledByAllOthers = [...header.cells.keys()].filter((place) => place !== names);
  }

  /** How many empty rows there are between a line and the one before. It is given every line below the header, totals too. */
  gapAbove({ number, ofSeveralLines = [] }: SheetLine): number {
    const gap = this.#endOfLineAbove && number - this.#endOfLineAbove - 1;
    if (this.#endOfLineAbove) this.#leastGap = Math.min(this.#leastGap, gap);
    this.#endOfLineAbove = number + ofSeveralLines.join("").split("\n").length - 1;
    return gap;
  }

  note({ number, cells }: SheetLine, gap: number): void {
    const name = cells[this.names] ?? "";
    if (STATISTIC.test(name) || (!cells[this.amounts] && REMARKS.some((remark) => remark.test(name))))
      this.#byItsWords ??= number;
    this.#lastLine = number;
    if (cells.filter(Boolean).length === 1) {
      this.#lone.push({ line: number, gap });
    } else {
      this.#others++;
      this.#filledByAllOthers = this.#filledByAllOthers.filter((place) => cells[place]);
    }
  }

  requireNone(): void {
    const lacksWhatAllHave =
      this.#others >= ROWS_OF_A_TELLING_SHAPE && this.#filledByAllOthers.length >= COLUMNS_OF_A_TELLING_SHAPE;
    const byItsShape = this.#lone.find(
      ({ line, gap }) =>
        lacksWhatAllHave || (gap > this.#leastGap && (this.#others > this.#lone.length || line === this.#lastLine)),
    );
    const stray = this.#byItsWords ?? byItsShape?.line;
    demand(
      stray === undefined,
      `line ${stray}: it looks like a title or a footer: remove it, or write 0 as its balance if it is a member`,
    );
  }
}

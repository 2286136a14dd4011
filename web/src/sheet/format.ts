/** What a cell's format makes of its value, like the command's `NumberFormat`. */
import { format } from "numfmt";

/** A spreadsheet allows no more. */
const MAX_LENGTH = 255;
/** Such as [$€-407]: a sign, and the country whose marks it would like. */
const CURRENCY = /\[\$([^\]"-]*)[^\]]*]/g;
const AS_IT_IS = /^(general|@)?$/i;
const OF_DAYS = /[yd]|mmm/i;
const ISO_DATE = /^yyyy\\?-mm\\?-dd(;@)?$/i;
const RED_FOR_DEBTS = /^[^;]*;\[red]/i;
const SAMPLE = 1_234_567;
const SAMPLE_WITHOUT_MARKS = /1234567(?!\.?\d)/;

export class NumberFormat {
  readonly #code: string;
  /** Whether it shows every value as it is. */
  readonly isGeneral: boolean;
  /** Whether it shows a whole number, or a date, alike in every country: it has no decimals, thousands or names of months. */
  readonly isUniversal: boolean;
  /** For a format of dates or times: whether it is the first. */
  readonly showsDays: boolean;
  /** Accountants take the colour for the minus. */
  readonly showsDebtsInRed: boolean;

  constructor(written: string) {
    if (written.length > MAX_LENGTH) throw new RangeError(`a format has over ${MAX_LENGTH} characters`);
    this.#code = written.replace(CURRENCY, '"$1"').replaceAll('""', "");
    this.isGeneral = AS_IT_IS.test(this.#code);
    this.isUniversal =
      this.isGeneral || ISO_DATE.test(this.#code) || SAMPLE_WITHOUT_MARKS.test(this.shown(SAMPLE) ?? "");
    this.showsDays = OF_DAYS.test(written.replace(/\[[^\]]*]/g, ""));
    this.showsDebtsInRed = RED_FOR_DEBTS.test(this.#code);
  }

  /** With a point for the decimal mark. Nothing for a general format, and where the library cannot tell. */
  shown(value: number | string): string | undefined {
    try {
      return this.isGeneral ? undefined : format(this.#code, value);
    } catch {
      return undefined;
    }
  }
}

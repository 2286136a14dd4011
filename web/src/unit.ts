/** Amounts as text, and back. Nothing else does that, and nothing is ever rounded. Java's `Unit` is its twin. */
import { MAX_VARINT, mapped, octet, record, text } from "./wire.ts";

/** What stands before the decimals. The other of the two may part thousands. */
export type DecimalMark = "." | ",";

const MAX_LENGTH = 80;
const PARTS = /^([^\d.,]*)([\d.,'\u2019\p{Zs}]*\d)(\D*)$/u;
const FORMS = {
  ".": /^(\d*|[1-9]\d{0,2}([,'\u2019\p{Zs}])(?:\d{2,3}\2)*\d{3})(?:\.(\d+))?$/u,
  ",": /^(\d*|[1-9]\d{0,2}([.'\u2019\p{Zs}])(?:\d{2,3}\2)*\d{3})(?:,(\d+))?$/u,
};

/** An amount as somebody wrote it, with its reading by each mark that gives one. */
function numeralOf(written: string) {
  const [, before = "", digits, after = ""] = (written.length <= MAX_LENGTH && PARTS.exec(written)) || [];
  const minus = `${before}0${after}`.replace(/[^-\u2212()0]/g, "");
  if (!digits || !["0", "-0", "\u22120", "(0)"].includes(minus)) return undefined;
  const readings = ([".", ","] as const).flatMap((mark) => {
    const [, whole, , fraction = ""] = FORMS[mark].exec(digits) ?? [];
    return whole === undefined ? [] : [{ mark, whole: whole.replace(/\D/g, ""), fraction }];
  });
  const label = (before + after).replace(/[-\u2212()\s]/g, "").toLowerCase();
  const isAmbiguous = readings.some(({ whole }) => whole !== readings[0]?.whole);
  return { isNegative: minus !== "0", digits, label, readings, isAmbiguous };
}

/** Whether only its decimal mark would settle it, as with `12,000`. */
export const isAmbiguous = (written: string) => numeralOf(written)?.isAmbiguous === true;

/** Nothing if these amounts of one column do not show which they use, or use both. */
export function markShownBy(column: readonly string[], { decimals }: Unit): DecimalMark | undefined {
  const numerals = column.flatMap((cell) => numeralOf(cell) ?? []);
  let shown = numerals.flatMap(({ readings }) => (readings.length === 1 ? readings.map(({ mark }) => mark) : []));
  // Decimals end in 0 only where all are padded to one length. Beside a bare 500, then, 12,000 has none.
  if (shown.length === 0 && decimals < 3 && numerals.some((each) => each.readings.length > 0 && !each.isAmbiguous)) {
    const padded = numerals.filter((each) => each.isAmbiguous && each.digits.endsWith("0"));
    shown = padded.map(({ digits }) => (digits.includes(",") ? "." : ","));
  }
  return new Set(shown).size === 1 ? shown[0] : undefined;
}

/** What a network counts in. Every amount is a whole number of its smallest part, so 1,801.50 is `180150n` where there are two decimals. */
export class Unit {
  /** That of a network which names none. */
  static readonly CREDITS = new Unit("credit", "credits", "", 0);

  /** @param sign such as a currency's, or empty. It is accepted beside an amount, and never printed */
  constructor(
    readonly singular: string,
    readonly plural: string,
    readonly sign: string,
    readonly decimals: number,
  ) {}

  /** For files: `1801.50`. */
  plain(amount: bigint): string {
    if (this.decimals === 0) return String(amount);
    const digits = String(amount < 0n ? -amount : amount).padStart(this.decimals + 1, "0");
    return `${amount < 0n ? "-" : ""}${digits.slice(0, -this.decimals)}.${digits.slice(-this.decimals)}`;
  }

  /** For tables: `1,801.50`. */
  figure(amount: bigint): string {
    return this.plain(amount).replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));
  }

  /** For people: `1,801.50 EUR`. */
  format(amount: bigint): string {
    const figure = this.figure(amount);
    return `${figure} ${figure === "1" || figure === "-1" ? this.singular : this.plural}`;
  }

  /**
   * Reads an amount as people type it. It may be negative. It throws a `RangeError` if that would have to be rounded, is in another
   * unit, or could mean two things, as `12,000` does.
   *
   * @param mark settles only what the text itself leaves open. A unit whose own amounts are printed like 1.250 reads those back
   */
  parse(
    written: string,
    mark: DecimalMark | undefined = this.decimals >= 3 && written.includes(".") ? "." : undefined,
  ): bigint {
    if (typeof written !== "string")
      throw new RangeError(`an amount is read from text, not from the ${typeof written} ${written}`);
    const numeral = numeralOf(written);
    if (!numeral?.readings.length || !this.#isLabel(numeral.label)) throw this.#notAnAmount(written);
    const { digits, readings, isAmbiguous, isNegative } = numeral;
    const reading = readings.find((each) => !isAmbiguous || each.mark === mark);
    if (!reading)
      throw new RangeError(
        `'${digits}' could have thousands or decimals: for thousands, write ${digits.replace(/\D/g, "")}`,
      );
    if (/[1-9]/.test(reading.fraction.slice(this.decimals))) throw this.#notAnAmount(written);
    const parts = BigInt(reading.whole + reading.fraction.slice(0, this.decimals).padEnd(this.decimals, "0"));
    if (parts > MAX_VARINT) throw new RangeError(`'${written}' is too large`);
    return isNegative ? -parts : parts;
  }

  #isLabel(label: string): boolean {
    return (
      !label || [this.singular, this.plural, this.sign].some((own) => own.replaceAll(" ", "").toLowerCase() === label)
    );
  }

  #notAnAmount(written: string): RangeError {
    const wanted = this.decimals
      ? `an amount of ${this.plural} in steps of ${this.plain(1n)}`
      : `a whole number of ${this.plural}`;
    return new RangeError(`'${written}' is not ${wanted}`);
  }
}

export const UnitCodec = mapped(
  record({ singular: text, plural: text, sign: text, decimals: octet }),
  ({ singular, plural, sign, decimals }) => new Unit(singular, plural, sign, decimals),
  (unit) => unit,
);

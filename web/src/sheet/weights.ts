/** The command's `Weights` is its twin. */
import { sharesOf } from "../shares.ts";
import { Unit } from "../unit.ts";
import { demand } from "./cells.ts";
import { areAlike } from "./measure.ts";
import type { SheetRow } from "./reader.ts";

export const WEIGHTS = new Unit("weight", "weight", "", 6);

/** A heading may end in a label, as "Area (m2)" does. */
export const WEIGHT_HEADINGS = [
  "weight",
  "weights",
  "hours",
  "hoursworked",
  "share",
  "shares",
  "area",
  "floorarea",
  "patronage",
  "percent",
  "percentage",
].flatMap((heading) => [
  heading,
  ...["h", "hrs", "m2", "sqm", "ft2", "sqft", "kg", "credits", "eur", "gbp", "usd", "chf"].flatMap((label) => [
    heading + label,
    `${heading}in${label}`,
  ]),
]);

const ONE = 1_000_000n;
const PERCENT = /[%\uff05]|per ?cent|pro[cz]ent|^pct?$/i;
/** Rounding excuses a thousandth of the whole at most. In a long sheet it would otherwise excuse missing rows. */
const PARTS_OF_THE_WHOLE = 1_000n;

/** A sheet's weights, which must all be on one scale. */
export class Weights {
  readonly #all: bigint[] = [];
  readonly #firstLinesByLabel = new Map<string, number>();
  #heading = "";

  add(row: SheetRow<"weight">): void {
    const weight = row.amountOrZero("weight");
    demand(weight >= 0n, "a weight is not negative");
    if (weight > 0n) {
      const label = row.labelOf("weight");
      for (const [earlier, line] of this.#firstLinesByLabel)
        demand(
          areAlike(label, earlier),
          `its weight is not in the same unit as that of line ${line}: write them all alike`,
        );
      if (!this.#firstLinesByLabel.has(label)) this.#firstLinesByLabel.set(label, row.line);
    }
    this.#heading = row.headingOf("weight");
    this.#all.push(weight);
  }

  /** One for each row. Percentages without a sign may also be written as fractions of 1. */
  sharesOf(total: bigint): bigint[] {
    const shares = sharesOf(total, this.#all);
    const cellsSayPercent = [...this.#firstLinesByLabel.keys()].some((label) => PERCENT.test(label));
    if (cellsSayPercent || PERCENT.test(this.#heading)) {
      const sum = this.#all.reduce((one, other) => one + other, 0n);
      demand(
        this.#isRounded(sum, 100n * ONE) || (!cellsSayPercent && this.#isRounded(sum, ONE)),
        `the percentages add up to ${WEIGHTS.plain(sum).replace(/\.?0*$/, "")}%, not 100%: correct them, or write plain numbers under 'weight'`,
      );
    }
    return shares;
  }

  /** Each row may be off by less than half of the last digit that any of them has. */
  #isRounded(sum: bigint, whole: bigint): boolean {
    let step = ONE;
    for (const weight of this.#all) while (weight % step !== 0n) step /= 10n;
    const gap = sum > whole ? sum - whole : whole - sum;
    return gap <= whole / PARTS_OF_THE_WHOLE && 2n * gap < step * BigInt(this.#all.filter(Boolean).length);
  }
}

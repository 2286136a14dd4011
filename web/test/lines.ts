/** A few lines of every kind, and the ways to lie about them. */
import { type Line, type LinePage, lineAfter, NO_LINES } from "../src/lines.ts";
import { concat } from "../src/wire.ts";
import { TIME } from "./federation.ts";

const line = (position: bigint, fields: Partial<Line>): Line => ({
  ...{ position, time: TIME + position, number: undefined, verdict: "done", flow: "none" },
  ...{ counterparty: 0n, amount: 0n, reference: "", ...fields },
});

export const LINES = [
  line(3n, { flow: "issued", counterparty: 3n, amount: 50n }),
  line(8n, { number: 0n }),
  line(9n, { flow: "received", counterparty: 2n, amount: 10n, reference: "wages, May" }),
  line(300n, { number: 1n, verdict: "insufficient funds", flow: "unmoved", counterparty: 1n, amount: 999n }),
  line(301n, { number: 2n, flow: "paid", counterparty: 1n, amount: 25n, reference: "Rent ✓" }),
];

export const pageOfLines = (lines: readonly Line[]): LinePage => ({
  before: NO_LINES,
  lines: concat(...lines.map((each, index) => lineAfter(lines[index - 1]?.position ?? 0n).encode(each))),
});

const [first, second, third, ...others] = LINES as [Line, Line, Line, Line, Line];

export const FALSE_PAGES = {
  "a line left out": pageOfLines([first, second, ...others]),
  "the first line left out": pageOfLines([second, third, ...others]),
  "the last line left out": pageOfLines(LINES.slice(0, -1)),
  "an amount changed": pageOfLines([first, second, { ...third, amount: 11n }, ...others]),
  "two lines swapped": pageOfLines([first, { ...third, position: 8n }, { ...second, position: 9n }, ...others]),
  "every line one position later": { ...pageOfLines(LINES), before: { ...NO_LINES, position: 1n } },
};

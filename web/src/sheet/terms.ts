/** The command's `UnreadTerms` is its twin. */
import { demand } from "./cells.ts";
import type { SheetLine } from "./grids.ts";
import { fold, type SheetKind } from "./headings.ts";

const HINTS = [
  {
    column: "held",
    heading: /^((is|tobe|payment|amount)?(on|in)?(held|hold(?!er|ing)).*|.*escrow.*|release(d?on|date|day))$/,
    harmless: /^(no|n|false|0|-)?$/i,
  },
  { column: "held", heading: /^((payment)?(status|state|type)|action)$/, harmless: /^(?!.*\b(hold|held|escrow))/is },
  // "From" may also be the first day of a period.
  {
    column: "paid by",
    heading:
      /^((?!tax).*payer.*|(paid|pay|payable|funded)(by|from).*|from|sender.*|accountfrom|(from|debit|source|paying|sending)account.*)$/,
    harmless: /^(-|\d+([-/.])\d+\2\d+|\d\d?:\d\d)?$/,
  },
];

/**
 * Unread columns of a sheet of payments may say that a row is held, or that somebody else pays it. The check that this returns
 * refuses a line unless each of their cells clearly says neither.
 */
export function checkOfUnreadTerms({ columns }: SheetKind<string>, header: SheetLine, read: readonly number[]) {
  const watched = HINTS.filter(({ column }) => column in columns).flatMap((hint) =>
    header.cells.flatMap((cell, place) =>
      !read.includes(place) && hint.heading.test(fold(cell)) ? { ...hint, place } : [],
    ),
  );
  return ({ cells, stored }: SheetLine): void => {
    for (const { column, harmless, place } of watched)
      demand(
        !stored?.[place]?.isFormula && harmless.test(cells[place] ?? ""),
        `the column '${header.cells[place]}' is not read, but could mean '${column}': call it '${column}' if it does, and otherwise 'note'`,
      );
  };
}

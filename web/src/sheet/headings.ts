/** The columns that a kind of sheet has, and how its header names them. */
import type { Unit } from "../unit.ts";
import type { SheetLine } from "./grids.ts";

/** Headings are as `fold` gives them. */
export interface Column {
  readonly otherHeadings: readonly string[];
  /** These may or may not mean it, so that their column can be neither read nor left out. */
  readonly doubtful?: RegExp;
  readonly isOptional?: boolean;
  /** Its numbers may be labelled with anything. */
  readonly isMeasure?: boolean;
}

export interface SheetKind<Name extends string> {
  readonly columns: Readonly<Record<Name, Column>>;
  /** Tells a row from a title or a total. Without one, any text could be a row. */
  readonly key?: { readonly column: NoInfer<Name>; readonly form: RegExp };
  /** Its total is checked, if the sheet gives one. */
  readonly summed?: NoInfer<Name>;
}

/** "Account No." and "account_no" are one heading. */
export const fold = (heading: string) =>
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
export function placesOf(name: string, { otherHeadings }: Column, header: SheetLine): number[] {
  const folded = header.cells.map(fold);
  const meant = folded.includes(name) ? [name] : otherHeadings;
  return folded.flatMap((heading, place) => (meant.includes(heading) ? [place] : []));
}

export const requiredOf = ({ columns }: SheetKind<string>) =>
  Object.entries(columns).filter(([, column]) => !column.isOptional);
export const columnsNamedBy = ({ columns }: SheetKind<string>, line: SheetLine) =>
  Object.entries(columns).filter(([name, column]) => placesOf(name, column, line).length > 0).length;

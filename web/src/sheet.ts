/** A pay run's rows from a CSV file or an .xlsx workbook, read as `commons pay` reads it. */
import { type Row, RowReference } from "./row.ts";
import { ACCOUNT_FORM, accountIn, demand, textIn } from "./sheet/cells.ts";
import { type Dialect, readSheet, type SheetKind } from "./sheet/reader.ts";
import type { Unit } from "./unit.ts";

export type { Dialect };

const PAYMENTS: SheetKind<"account" | "credits" | "reference"> = {
  columns: {
    account: { otherHeadings: ["accountnumber", "accountno"] },
    credits: { otherHeadings: ["amount", "amountcredits"] },
    reference: {
      otherHeadings: ["ref", "references", "referenceno", "referencenumber", "refno", "paymentreference", "paymentref"],
      doubtful: ["memo", "purpose", "invoice", "invoiceno", "invoicenumber", "invoiceref", "invoicereference"],
      isOptional: true,
    },
  },
  key: { column: "account", form: ACCOUNT_FORM },
  summed: "credits",
};

/** It fails with a `RangeError` that names the line and what to do. */
export async function rowsOfSheet(file: Uint8Array, unit: Unit, dialect: Dialect = {}): Promise<Row[]> {
  const rows = await readSheet(file, PAYMENTS, unit, dialect, ({ cell, amount: amountIn }) => {
    const [recipient, amount] = [accountIn(cell("account")), amountIn("credits")];
    demand(amount > 0n, "a transfer moves at least one credit");
    const reference = textIn(cell("reference"), "reference").normalize("NFC");
    if (!reference) return { recipient, amount };
    RowReference.encode(reference);
    return { recipient, amount, reference };
  });
  demand(rows.length > 0, "the file has no rows");
  return rows;
}

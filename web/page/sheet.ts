import { PaymentRun, parseAccountName } from "../src/index.ts";
import { wholeNumber } from "./parts.tsx";

/** A run from a CSV file with the columns `account` and `credits`. It has no quoted fields; the command reads any. */
export async function runOf(name: string, file: File): Promise<PaymentRun> {
  const [header = [], ...lines] = (await file.text())
    .split(/\r?\n/)
    .filter((line) => line.trim())
    .map((line) => line.split(/[,;\t]/).map((cell) => cell.trim().toLowerCase()));
  const [account, credits] = ["account", "credits"].map((column) => header.indexOf(column)) as [number, number];
  if (account < 0 || credits < 0 || lines.length === 0) {
    throw new RangeError("The file needs the columns account and credits, and at least one row.");
  }
  const rows = lines.map((cells, index) => {
    if (cells.length !== header.length) throw new RangeError(`Row ${index + 1} has too many or too few columns.`);
    return {
      recipient: parseAccountName(cells[account] ?? ""),
      amount: wholeNumber(cells[credits] ?? "", "An amount"),
    };
  });
  return new PaymentRun(name, rows);
}

export const totalOf = ({ rows }: PaymentRun) => rows.reduce((sum, { amount }) => sum + amount, 0n);

/** Which debt each line of a statement paid. Java's `PaidDebt` is its twin. */
import { monthOf } from "./access.ts";
import { BATCH_ROWS } from "./actions.ts";
import { claimCodeIn } from "./claims.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { changeOf, type Line } from "./lines.ts";
import type { AnyEntry } from "./receipts.ts";
import { entryAt, type Statement } from "./statement.ts";
import { MAX_VARINT } from "./wire.ts";

const READS_AT_ONCE = 16;

/** The debt that a payment named, and so paid. Its name is the line's reference. Nothing is guessed from a reference, which anybody can write. */
export interface PaidDebt {
  readonly kind: "rent" | "invoice" | "refund";
  readonly month?: bigint;
}

/** @param line that entry's, for one of its parties */
export function paidDebtOf(entry: AnyEntry, line: Line): PaidDebt | undefined {
  if (changeOf(line) === 0n || !("action" in entry)) return undefined;
  const { operation } = entry.action;
  if (operation.kind === "collect") return { kind: "rent", month: operation.month ?? monthOf(line.time) };
  // Without a secret, a code pays whatever has that name.
  if (operation.kind === "payRequest") return claimCodeIn(operation.made)?.secret ? { kind: "invoice" } : undefined;
  if (operation.kind !== "payDebt" || operation.debt.kind === "request") return undefined;
  return operation.debt.kind === "month"
    ? { kind: "rent", month: operation.debt.month }
    : { kind: operation.debt.kind };
}

/** By position. It fetches and verifies the entry of each line that could have paid a debt. */
export async function paidDebtsOf(client: Client, { rows }: Statement, trying: Trying = {}) {
  const named = rows.map(({ line }) => line).filter((line) => changeOf(line) !== 0n && line.reference);
  const left = (await withoutOwnRows(client, named, trying)).values();
  const debts = new Map<bigint, PaidDebt>();
  const lane = async () => {
    for (const line of left) {
      const debt = paidDebtOf(await entryAt(client, line.position, trying), line);
      if (debt) debts.set(line.position, debt);
    }
  };
  await Promise.all(Array.from({ length: READS_AT_ONCE }, lane));
  return debts;
}

/** Rows name no debt, and one row's entry says where its batch begins. So a payer's run takes two reads for each batch. */
async function withoutOwnRows(client: Client, newestFirst: readonly Line[], trying: Trying): Promise<Line[]> {
  const others = [];
  let [previous, first] = [-1n, MAX_VARINT];
  for (const line of newestFirst) {
    const { position } = line;
    if (line.number === undefined && line.flow === "paid") {
      const entry = position < first && position + 1n === previous && (await entryAt(client, position, trying));
      if (entry && "payment" in entry) first = position - (BigInt(entry.payment.row) % BigInt(BATCH_ROWS));
      previous = position;
    }
    if (position < first) others.push(line);
  }
  return others;
}

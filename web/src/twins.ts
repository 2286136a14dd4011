/** The search of a statement for an earlier payment of the same part, which the ledger would take for the one before it. */

import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import type { Line } from "./lines.ts";
import { areOne, beginningOfDebt, markOfReference, mayRepeat, type Part } from "./payment-id.ts";
import { queries } from "./queries.ts";
import { entryAt, rowsBefore } from "./statement.ts";

/** The newest. It goes as far back as one can lie, however many lines that takes, and fails if no node gives them. */
export async function twinOf(client: Client, payer: bigint, part: Part, trying: Trying): Promise<Line | undefined> {
  const { debt, amount } = part;
  const monthBegan = debt.kind === "month" && part.isByName ? beginningOfDebt(debt) : undefined;
  let from = part.paid >= amount ? 0n : monthBegan;
  if (from === undefined) return undefined;
  const [present] = await client.readNewest([queries.account(payer)], trying);
  if (!present?.value) return undefined;
  const mark = markOfReference(debt.name);
  for await (const rows of rowsBefore(client, payer, present.value, { ...trying, from })) {
    for (const { line } of rows) {
      if (line.time < from) return undefined;
      if (line.flow !== "paid" || line.counterparty !== debt.creditor || markOfReference(line.reference) !== mark)
        continue;
      const entry = await entryAt(client, line.position, trying);
      if (!("action" in entry) || entry.action.operation.kind === "collect") continue;
      const earlier = entry.action.operation;
      if (line.amount === amount && mayRepeat(part, earlier, line.time)) return line;
      // It says what was paid until then.
      if (earlier.kind === "payDebt" && areOne(earlier.debt, debt) && earlier.paid < amount) from = monthBegan;
      if (from === undefined) return undefined;
    }
  }
  return undefined;
}

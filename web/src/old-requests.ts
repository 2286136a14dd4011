/** Version 1 paid requests by plain transfers, which the ledger does not hold against them. Only the payer's statement shows those. */
import { type Operation, type Row, SEARCHED } from "./actions.ts";
import { requestMark } from "./book.ts";
import type { Client } from "./client.ts";
import { duesAt } from "./dues.ts";
import type { Trying } from "./failover.ts";
import type { Line } from "./lines.ts";
import { foldName, isChecked, isSameName } from "./payment-name.ts";
import { queries, type Reading } from "./queries.ts";
import { mayBeCalled, ReferenceReader } from "./reference-reader.ts";
import { REQUESTS } from "./sorts.ts";
import type { Account } from "./state.ts";
import { accountSince, entryAt, rowsBefore } from "./statement.ts";
import type { Verifier } from "./verifier.ts";
import { MAX_VARINT } from "./wire.ts";

/** For a requester's clock, and for a transfer that was on its way at the move. */
const SLACK_MILLIS = 86_400_000n;

/** The newest equal payment, if the request is old enough to have been paid in that way. It fails if no node gives the statement. */
export async function paymentOfOldRequest(
  client: Client,
  payer: bigint,
  { recipient, amount, reference = "", made }: Operation & { kind: "payRequest" },
  trying: Trying = {},
): Promise<Line | undefined> {
  const earliest = BigInt(made) * 1000n - SLACK_MILLIS;
  const from = earliest > 0n ? earliest : 0n;
  if (client.verifier.hadLeftVersion1Before(from)) return undefined;
  let [present] = await client.readNewest([queries.account(payer)], trying);
  // On an old answer, a node could hide the move and all that has been paid since.
  if (!client.verifier.hadLeftVersion1Before(MAX_VARINT)) present = await client.read(queries.account(payer), trying);
  if (!present?.value || client.verifier.hadLeftVersion1Before(from)) return undefined;
  for await (const rows of rowsBefore(client, payer, present.value, { ...trying, from })) {
    for (const { line } of rows) {
      if (line.time < from) return undefined;
      const hasTheTerms = line.counterparty === BigInt(recipient) && line.amount === BigInt(amount);
      if (line.flow !== "paid" || !hasTheTerms) continue;
      const textOf = await new ReferenceReader(client, payer, trying).textsOf([line]);
      if (mayBeCalled(textOf(line), reference)) return line;
    }
  }
  return undefined;
}

/** Whether `paymentOfOldRequest` searches for a request that was made at that second. */
export const isOfVersion1 = (made: bigint, verifier: Verifier) =>
  !verifier.hadLeftVersion1Before(made * 1000n - SLACK_MILLIS);

/** What to sign once `paymentOfOldRequest` has been heeded. From version 3 on, the ledger pays an old request in no other form. */
export function asSearched(request: Operation & { kind: "payRequest" }, verifier: Verifier): Operation {
  const made = BigInt(request.made);
  const needsTheWord = (verifier.version ?? 0n) >= 3n && isOfVersion1(made, verifier);
  return needsTheWord ? { ...request, made: made + SEARCHED } : request;
}

const termsOf = (payee: bigint, amount: bigint, reference = "") => `${payee} ${amount} ${foldName(reference)}`;

/**
 * For each row that may repeat such a request, the newest of those transfers. A run whose name ends in `(checked)` has none. It fails if
 * no node gives the statement.
 */
export async function rowsPaidInVersion1(
  client: Client,
  payer: bigint,
  present: Pick<Reading<Account>, "value" | "time">,
  { id, rows }: { readonly id: { readonly name: string }; readonly rows: readonly Row[] },
  trying: Trying = {},
): Promise<Map<number, Line>> {
  const found = new Map<number, Line>();
  const last = client.verifier.lastTimeBefore(2n);
  if (last === undefined || isChecked(id.name)) return found;
  const named = rows.filter(({ reference = "" }) => foldName(reference));
  const sought = new Map(named.map((row) => [termsOf(row.recipient, row.amount, row.reference), row]));
  if (sought.size === 0) return found;
  const until = last + SLACK_MILLIS;
  const end = present.time < until ? present : await accountSince(client, payer, until, trying);
  const paid = new Map<string, Line>();
  for await (const page of rowsBefore(client, payer, end.value, trying)) {
    for (const { line } of page.filter(({ line }) => line.flow === "paid" && line.time < until)) {
      const terms = termsOf(line.counterparty, line.amount, line.reference);
      const row = sought.get(terms);
      if (!row) continue;
      // The lines of rows and collections bear names too.
      const entry = await entryAt(client, line.position, trying);
      if (!("action" in entry) || entry.action.operation.kind !== "transfer") continue;
      sought.delete(terms);
      if (!(await isLeftToTheLedger(client, payer, row, trying))) paid.set(terms, line);
    }
  }
  for (const [place, { recipient, amount, reference }] of rows.entries()) {
    const line = paid.get(termsOf(recipient, amount, reference));
    if (line) found.set(place, line);
  }
  return found;
}

/** It has a later record of those terms, or the row goes to a debt. */
async function isLeftToTheLedger(client: Client, payer: bigint, row: Row, trying: Trying): Promise<boolean> {
  const { recipient: creditor, amount, reference: name = "" } = row;
  const mark = requestMark({ kind: "request", creditor, amount, name, made: 0n });
  if ((await client.readNewest([queries.entry(REQUESTS, payer, mark)], trying))[0]?.value) return true;
  return (await duesAt(client, payer, creditor, trying).payable()).some((due) => isSameName(due.name, name));
}

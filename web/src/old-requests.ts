/** Version 1 paid requests by plain transfers, which the ledger does not hold against them. Only the payer's statement shows those. */
import { type Operation, SEARCHED } from "./actions.ts";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import type { Line } from "./lines.ts";
import { queries } from "./queries.ts";
import { mayBeCalled, ReferenceReader } from "./reference-reader.ts";
import { rowsBefore } from "./statement.ts";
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

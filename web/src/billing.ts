/** What is left to do of a list of invoices. Java's `Billing` is its twin. */
import type { Operation } from "./actions.ts";
import type { Due, Dues } from "./dues.ts";
import { accountName } from "./names.ts";
import { foldName } from "./payment-name.ts";

export type Bill = Operation & { kind: "changeClaim" };

export interface Billing {
  /** For `outbox.bill`. */
  readonly unsent: Bill[];
  /** Those that the ledger has already, open or ended. */
  readonly standing: Due[];
  /** The ledger's invoices that have a row's debtor and name, but another amount. */
  readonly clashing: Due[];
}

const keyOf = (debtor: bigint | undefined, name: string) => `${debtor} ${foldName(name)}`;

/** The ledger takes each name once from a creditor to a debtor, so it is safe to repeat. */
export async function billingOf(creditors: Dues, bills: readonly Bill[]): Promise<Billing> {
  const seen = new Set<string>();
  for (const { party, name } of bills.map(({ change }) => change)) {
    if (seen.has(keyOf(party, name)))
      throw new RangeError(
        `${party === undefined ? "anybody" : accountName(party)} has two rows of one name: add them up, or give each its own reference`,
      );
    seen.add(keyOf(party, name));
  }
  // The open ones come first, since one may be settled between the two reads.
  const invoices = [...(await creditors.owedTo()), ...(await creditors.settled())].filter(
    ({ kind }) => kind === "invoice",
  );
  const known = new Map(invoices.map((due) => [keyOf(due.debtor, due.name), due]));
  const billing: Billing = { unsent: [], standing: [], clashing: [] };
  for (const bill of bills) {
    const found = known.get(keyOf(bill.change.party, bill.change.name));
    if (found) (found.amount === bill.change.amount ? billing.standing : billing.clashing).push(found);
    else billing.unsent.push(bill);
  }
  return billing;
}

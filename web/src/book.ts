/** How one debt stands, as the ledger would find it for that payer, and the payment of it (PROTOCOL.md, "Debts"). */

import type { Operation, PayDebt } from "./actions.ts";
import { type Claim, claimCode, claimCodeIn, claimKey, INVOICE, REFUND, referenceOf, slotOf } from "./claims.ts";
import type { Client } from "./client.ts";
import { hash } from "./crypto.ts";
import type { Debt, Request } from "./debt.ts";
import type { Trying } from "./failover.ts";
import type { LinkOf } from "./links.ts";
import { PLACES } from "./numbering.ts";
import { foldName } from "./payment-name.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import { PAID_LINKS, REQUESTS, sorts } from "./sorts.ts";
import { text, varint, whole } from "./wire.ts";

/** @param paid what the payer has seen to be paid of it. If that has changed, the ledger refuses, and says what is paid */
export const paymentOf = (payer: bigint, debt: Debt, paid: bigint, amount: bigint): PayDebt => ({
  kind: "payDebt",
  payer,
  debt,
  paid,
  amount,
  searched: false,
});

/** The fields that make a request's link an invoice's. */
export const codeInLink = (debtor: bigint | undefined, secret: bigint) => ({
  made: claimCode(debtor, secret),
  debtorSeries: whole(debtor ?? 0n) / PLACES,
});

/** None for a link that leaves the amount to the payer. That is paid by a transfer. */
export function debtOfLink({
  account: creditor,
  amount,
  reference: name = "",
  made = 0n,
  debtorSeries = 0n,
}: LinkOf<"pay">): Debt | undefined {
  const code = claimCodeIn(made);
  const debtor = code?.debtor === undefined ? undefined : debtorSeries * PLACES + code.debtor;
  if (code) return { kind: "invoice", creditor, name, debtor, secret: code.secret };
  return amount > 0n ? { kind: "request", creditor, name, amount, made } : undefined;
}

/** The nearest that a network understands before it has voted for version 4. That names no month and no part. */
export function inVersion3({ payer, debt, amount }: PayDebt, signer: bigint): Operation {
  const code = debt.kind === "invoice" ? claimCode(debt.debtor, debt.secret) : claimCode(payer);
  const made = debt.kind === "request" ? debt.made : code;
  const terms = { recipient: debt.creditor, amount, reference: referenceOf(debt.name), made };
  if (whole(payer) === signer) return { kind: "payRequest", ...terms };
  if ((debt.kind === "invoice" && debt.debtor !== payer) || !foldName(debt.name))
    throw new RangeError("a treasury can pay that only once the network has been upgraded");
  return { kind: "payFrom", treasury: payer, ...terms, left: 0n };
}

/** A hash of its terms. One without a name is known by its time. */
export function requestMark({ creditor, amount, name, made }: Request): Uint8Array {
  const folded = foldName(name);
  return hash(
    varint.encode(creditor),
    varint.encode(amount),
    text.encode(folded),
    varint.encode(folded ? 0n : made),
  ).slice(0, 8);
}

/** It reads only the payer's own lists. `Dues` gives the open debts, with the months that have no entry. */
export class Book {
  constructor(
    private readonly client: Client,
    private readonly payer: bigint,
    private readonly trying: Trying = {},
  ) {}

  /** Open or ended. None for another's invoice, for a month that nothing has touched, and for what ended before version 4. */
  async claimOf(debt: Exclude<Debt, Request>): Promise<Claim | undefined> {
    if (debt.kind === "invoice" && debt.debtor !== this.payer) return undefined;
    const slot = debt.kind === "month" ? slotOf(debt.month) : debt.kind === "refund" ? REFUND : INVOICE;
    const key = claimKey(debt.creditor, debt.name, slot);
    const lists = [...(slot === INVOICE ? [sorts.offers] : []), sorts.debts];
    if (await this.client.hasReached(4n, this.trying)) lists.push(sorts.paid);
    // In the order in which a claim passes through them, so that none is missed between two reads.
    for (const sort of lists) {
      const { value } = await this.#read(queries.entry(sort, this.payer, key));
      if (value) return value;
    }
    return undefined;
  }

  /** A payment by terms alone, such as a run's row, counts for every request on those terms that had been made by then. */
  async hasPaid(request: Request): Promise<boolean> {
    const mark = requestMark(request);
    const { value: byTerms } = await this.#read(queries.entry(REQUESTS, this.payer, mark));
    if (!(await this.client.hasReached(4n, this.trying))) return byTerms !== undefined;
    if (byTerms && (!this.isDated(request) || byTerms.made >= request.made)) return true;
    return (await this.#read(queries.entry(PAID_LINKS, this.payer, { mark, made: request.made }))).value !== undefined;
  }

  /** Whether its date is part of what it is. An earlier one is known by its terms alone. */
  isDated({ made }: Request): boolean {
    const { verifier } = this.client;
    return made * 1000n > (verifier.foundingTime ?? 0n) && verifier.hadReachedBefore(4n, made * 1000n);
  }

  async #read<T>(query: Query<T>): Promise<Reading<T>> {
    return (await this.client.readNewest([query], this.trying))[0] as Reading<T>;
  }
}

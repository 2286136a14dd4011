/** What an outbox signs for a payment, once its name has been looked up among the payer's debts. */

import { monthOf } from "./access.ts";
import type { Operation } from "./actions.ts";
import { paymentOf } from "./book.ts";
import { claimCode, claimCodeIn } from "./claims.ts";
import type { Client } from "./client.ts";
import { type Due, debtOf, duesAt, paymentOfDue } from "./dues.ts";
import type { Trying } from "./failover.ts";
import { numberAt } from "./numbering.ts";
import { LooksLikeRent, meaningOfPayment, namedAmong } from "./offers.ts";
import type { Part } from "./payment-id.ts";
import { foldName, isSameName } from "./payment-name.ts";
import { queries } from "./queries.ts";
import { whole } from "./wire.ts";

const EARLIEST_ZONE_MILLIS = 14n * 3_600_000n;

export interface PaymentPlan {
  readonly toSign: Operation;
  readonly payer: bigint;
  /** What it pays first, if that is a debt which can be paid in parts. */
  readonly part?: Part;
  /** It has not read what is paid so far. The ledger's refusal says how much is. */
  readonly isGuess?: boolean;
}

/**
 * It throws `LooksLikeRent` if the payer should choose a debt.
 * @param told in place of a guess
 */
export async function planOf(
  client: Client,
  signer: bigint,
  asked: Operation,
  { besideRent = false, told }: { readonly besideRent?: boolean | undefined; readonly told: bigint },
  trying: Trying,
): Promise<PaymentPlan> {
  const plain = { toSign: asked, payer: asked.kind === "payDebt" ? whole(asked.payer) : signer };
  if (asked.kind === "payDebt" && asked.debt.kind !== "request") {
    const debt = { ...asked.debt, creditor: whole(asked.debt.creditor) };
    return { ...plain, part: { debt, paid: whole(asked.paid), amount: whole(asked.amount), isByName: false } };
  }
  const terms = plain.payer === signer ? termsOf(asked) : undefined;
  if (!terms) return plain;
  const { recipient, amount, reference } = terms;
  const code = asked.kind === "payRequest" ? claimCodeIn(asked.made) : undefined;
  if (code?.secret) {
    if (!foldName(reference) || !(await client.hasReached(4n, trying))) return plain;
    const [card] = await client.readNewest([queries.card(signer)], trying);
    const debtor = card && code.debtor !== undefined ? numberAt(card.answer.proof.summary, code.debtor) : undefined;
    const debt = { kind: "invoice", creditor: recipient, name: reference, debtor, secret: code.secret } as const;
    const part = { debt, paid: told, amount, isByName: true };
    return { toSign: paymentOf(signer, debt, told, amount), payer: signer, part, isGuess: true };
  }
  const isByName = asked.kind === "transfer" || code !== undefined;
  if (besideRent && !(isByName && reference)) return plain;
  const payable = await duesAt(client, signer, recipient, trying).payable();
  const meaning = meaningOfPayment(payable, terms);
  if (meaning.kind === "ask" && !besideRent && !code) throw new LooksLikeRent(meaning.offers);
  const [first] = namedAmong(payable, reference);
  if (!first || !isByName || (client.verifier.version ?? 0n) < 4n) return plain;
  const isOne = amount <= first.left;
  const part = { debt: debtOf(first), paid: isOne ? first.paid : 0n, amount, isByName };
  if (isOne) return { toSign: paymentOfDue(first, amount), payer: signer, part };
  const left = (client.verifier.version ?? 0n) >= 5n ? owedUnder(payable, reference, client.time.newest) : 0n;
  const sum = { kind: "payFrom", treasury: signer, ...terms, made: claimCode(signer), left } as const;
  return { toSign: amount <= left ? sum : asked, payer: signer, part };
}

/** Of a rent, as the ledger counts it: with each month that has begun anywhere. A held rent's coming month is not listed, so that gives 0. */
function owedUnder(payable: readonly Due[], name: string, time: bigint): bigint {
  const last = monthOf(time + EARLIEST_ZONE_MILLIS);
  const months = payable.filter((due) => due.month !== undefined && due.month <= last && isSameName(due.name, name));
  return months.every(({ consent }) => consent === "accepted") ? months.reduce((sum, { left }) => sum + left, 0n) : 0n;
}

function termsOf(operation: Operation) {
  if (operation.kind === "payDebt")
    return {
      recipient: whole(operation.debt.creditor),
      amount: whole(operation.amount),
      reference: operation.debt.name,
    };
  if (operation.kind !== "transfer" && operation.kind !== "payRequest") return undefined;
  const { recipient, amount, reference = "" } = operation;
  return { recipient: whole(recipient), amount: whole(amount), reference };
}

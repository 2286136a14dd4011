/** Which debt a payment by hand pays. No client guesses that: the reference names one, or the payer is asked. */
import type { Due } from "./dues.ts";
import { isSameName } from "./payment-name.ts";

const KINDS = ["invoice", "refund", "rent"];

export type Meaning =
  /** There is nothing to ask. */
  | { readonly kind: "transfer" }
  /** The payer must choose an offer, or say that it is none of them. */
  | { readonly kind: "ask"; readonly offers: readonly Due[] }
  | { readonly kind: "debt"; readonly due: Due }
  /** The ledger shares it out by its reference, in that order, or refuses it. */
  | { readonly kind: "name"; readonly dues: readonly Due[] };

/** Nothing was sent: the payer owes the payee something that this payment would leave owed. */
export class LooksLikeRent extends Error {
  constructor(readonly offers: readonly Due[]) {
    super(
      "nothing was sent, because you owe them something that this does not name: pay one of the `offers`, or send this `besideRent`",
    );
  }
}

/** No longer thrown, since a collection need not guess what was paid by hand. Programs that catch it still import it. */
export class LooksPaid extends Error {}

const inOrder = (one: Due, other: Due) =>
  Number((one.month ?? -1n) - (other.month ?? -1n)) ||
  KINDS.indexOf(one.kind) - KINDS.indexOf(other.kind) ||
  Number(one.name > other.name) - Number(one.name < other.name);

/** Anybody can send an invoice, and a held rent may be a thief's, so only what the payer has agreed to is offered. */
export const offersAmong = (payable: readonly Due[]) =>
  payable.filter(({ consent }) => consent === "accepted").sort(inOrder);

/** What the ledger would count a payment with that reference for, in its order. */
export function namedAmong(payable: readonly Due[], reference: string): Due[] {
  const named = payable.filter(({ name, isAhead }) => !isAhead && isSameName(name, reference)).sort(inOrder);
  return [named.filter(({ kind }) => kind === "rent"), offersAmong(named)].find(({ length }) => length > 0) ?? named;
}

/** @param payable all that `Dues.payable` gives for the payee */
export function meaningOfPayment(
  payable: readonly Due[],
  { amount, reference = "" }: { readonly amount: bigint; readonly reference?: string },
): Meaning {
  const dues = namedAmong(payable, reference);
  const [first] = dues;
  if (first)
    return first.consent === "accepted" && amount <= first.left ? { kind: "debt", due: first } : { kind: "name", dues };
  const offers = offersAmong(payable);
  return offers.length > 0 ? { kind: "ask", offers } : { kind: "transfer" };
}

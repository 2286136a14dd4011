/** What a payment and its repeat have in common, and when an earlier payment may be the same. Java has the same in `client.payments`. */

import type { Operation } from "./actions.ts";
import { startOfMonth } from "./calendar.ts";
import { claimCode, markOf } from "./claims.ts";
import { type Debt, isSameDebt } from "./debt.ts";
import { Payout, payeeOf } from "./schedule.ts";
import { toHex, whole } from "./wire.ts";

/** A long name and the reference that stands for it have the same. */
export const markOfReference = (reference = "") => /…#([0-9a-f]{16})$/.exec(reference)?.[1] ?? toHex(markOf(reference));

/**
 * The same in whichever form and spelling a payment is asked for or signed. It leaves out all that a repeat reads anew: the date, the
 * month, and what is paid or held so far. Notes are named by it, so it must never change.
 */
export function paymentIdOf(signer: bigint, operation: Operation): string | undefined {
  const id = (payer: bigint, payee: bigint, amount: bigint, name: string) =>
    `payment ${payer} ${payee} ${amount} ${name}`;
  switch (operation.kind) {
    case "transfer":
    case "payRequest":
      return id(signer, operation.recipient, operation.amount, markOfReference(operation.reference));
    case "payFrom":
      return id(operation.treasury, operation.recipient, operation.amount, markOfReference(operation.reference));
    case "payDebt":
      return id(operation.payer, operation.debt.creditor, operation.amount, markOfReference(operation.debt.name));
    case "settleEscrow": {
      const { account, payout } = operation;
      const hold = Payout.encode({ ...payout, escrow: { ...payout.escrow, amount: 1n }, amount: 1n });
      return id(account, payeeOf(payout), payout.amount, toHex(hold));
    }
    default:
      return undefined;
  }
}

/** A member's own sum for several months is signed in a treasury's form, which says how much is owed before it. */
export function asAsked(operation: Operation, signer: bigint): Operation {
  if (operation.kind !== "payFrom" || operation.treasury !== signer || operation.made !== claimCode(signer))
    return operation;
  const { recipient, amount, reference = "" } = operation;
  return { kind: "transfer", recipient, amount, reference };
}

/** A payment of a debt whose month, or what is paid of it so far, the client has read by itself. */
export interface Part {
  readonly debt: Debt;
  readonly paid: bigint;
  readonly amount: bigint;
  /** The payer gave only a name, which may stand for several months. */
  readonly isByName: boolean;
}

/** An invoice's debtor may give its secret or not. */
export const areOne = (one: Debt, other: Debt) =>
  one.kind === "invoice" && other.kind === "invoice"
    ? isSameDebt({ ...one, secret: 0n }, { ...other, secret: 0n })
    : isSameDebt(one, other);

/** No payment before then can have been for it, unless it named it. */
export const beginningOfDebt = (debt: Debt) => (debt.kind === "month" ? startOfMonth(whole(debt.month)) : 0n);

/** Whether it may be the repeat of that operation, which has the same identity and was done at that time. */
export function mayRepeat({ debt, paid, isByName }: Part, earlier: Operation, time: bigint): boolean {
  if (earlier.kind === "payDebt") return areOne(earlier.debt, debt) || (isByName && time >= beginningOfDebt(debt));
  return (isByName || paid > 0n) && time >= beginningOfDebt(debt);
}

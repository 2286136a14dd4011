/** What a payment says that it pays (PROTOCOL.md, "Debts"). Its debtor is the payer, unless it is another's invoice. */
import { HIGHEST_ACCOUNT } from "./numbering.ts";
import { ReferenceText } from "./opening.ts";
import { isSameName } from "./payment-name.ts";
import { Name } from "./run-id.ts";
import { type Decoded, equal, plusOne, union, varint, where } from "./wire.ts";

const SECRETS = 1n << 20n;
const LAST_MONTH = 12n * (10_000n - 1970n) - 1n;

export const Debt = union({
  /** Without a `debtor` it is for whoever has its link. The debtor needs no `secret`, and may give 0. */
  invoice: [
    0,
    {
      creditor: varint,
      name: Name,
      debtor: where(plusOne, (debtor) => (debtor ?? 0n) <= HIGHEST_ACCOUNT, "an invoice names no such debtor"),
      secret: where(varint, (secret) => secret < SECRETS, "an invoice's secret has 20 bits"),
    },
  ],
  /** What a seller owes back to that customer, of the invoice with that name. */
  refund: [1, { creditor: varint, name: Name }],
  month: [
    2,
    {
      creditor: varint,
      name: Name,
      month: where(varint, (month) => month <= LAST_MONTH, "a month is from 1970 to 9999"),
    },
  ],
  /** What a link asks for. The second at which it was `made` tells it from another on the same terms, unless that is 0. */
  request: [
    3,
    {
      creditor: varint,
      name: ReferenceText,
      amount: where(varint, (amount) => amount >= 1n, "an amount must be at least 1"),
      made: varint,
    },
  ],
});
export type Debt = Decoded<typeof Debt>;
export type Request = Debt & { kind: "request" };

/** However its name is spelt. */
export const isSameDebt = (one: Debt, other: Debt) =>
  isSameName(one.name, other.name) && equal(Debt.encode(one), Debt.encode({ ...other, name: one.name }));

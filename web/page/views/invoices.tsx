/** A treasury's single payments: its officers approve one, or its bookkeeper pays it from an allowance. */

import type { ComponentChildren } from "preact";
import {
  accountName,
  type Debt,
  type Due,
  debtOf,
  foldName,
  inVersion3,
  isDenial,
  meaningOfPayment,
  namedAmong,
  type Operation,
  parseAccountName,
  paymentOf,
  queries,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { amountOf, Field, type Fields } from "../parts.tsx";
import type { Governed, Session } from "../session.ts";
import { credits, debtWords, NOT_AHEAD } from "../words.ts";
import { reviewChange } from "./change.tsx";
import { debtChoice } from "./debt-choice.tsx";
import { PayeeName, payeeOf } from "./payee.tsx";

interface Invoice {
  readonly recipient: bigint;
  readonly amount: bigint;
  readonly reference: string;
}

/** A bookkeeper may not be one of its readers. The ledger then goes by the name alone. */
const payableBy = (session: Session, treasury: bigint, payee: bigint) =>
  session
    .duesOf(treasury, payee)
    .payable()
    .catch((error): Due[] => {
      if (!isDenial(error)) throw error;
      return [];
    });

/** What the treasury still owes under that name, if it has made an equal payment before; and else 0. */
async function leftAfterAnEqual(
  session: Session,
  treasury: bigint,
  { recipient, amount, reference }: Invoice,
): Promise<bigint> {
  const request = { kind: "request", creditor: recipient, name: reference, amount, made: 0n } as const;
  if (!(await session.bookOf(treasury).hasPaid(request))) return 0n;
  return namedAmong(await payableBy(session, treasury, recipient), reference).reduce((sum, { left }) => sum + left, 0n);
}

const equalWarning = (left: bigint) =>
  left > 0n && (
    <Warning key="equal">
      {`An equal amount has been paid under that name, and ${credits(left)} is still left. Go on only if you mean to pay another part or month.`}
    </Warning>
  );

async function questionOf(
  session: Session,
  treasury: bigint,
  { recipient, amount }: Omit<Invoice, "reference">,
  details: readonly ComponentChildren[],
  operation: () => Operation,
): Promise<Question> {
  return {
    title: `Pay from ${accountName(treasury)}?`,
    says: [
      <p key="amount" class="amount">
        {credits(amount)}
      </p>,
      <PayeeName key="payee" payee={await payeeOf(session, recipient)} />,
      ...details,
      "If your allowance covers it, or yours is the last approval that it needs, it is paid at once and cannot be taken back.",
    ],
    button: "Yes, pay it",
    act: () => session.outbox.send(operation(), undefined, { isPartSeen: true }),
  };
}

/** So much of one of the treasury's debts, while just that much is `paid` of it. */
export async function reviewTreasurysDebt(
  session: Session,
  treasury: bigint,
  { debt, paid, amount }: { debt: Debt; paid: bigint; amount: bigint },
): Promise<Question> {
  const operation = paymentOf(treasury, debt, paid, amount);
  const older = session.connection.hasDebts ? undefined : inVersion3(operation, session.account);
  if (older?.kind === "payFrom") return reviewByName(session, treasury, { ...older, reference: debt.name }, older.made);
  const terms = { recipient: debt.creditor, amount, reference: debt.name };
  // An officer may come to a part after the others have paid it, and would begin a vote on the next.
  const left = paid >= amount ? await leftAfterAnEqual(session, treasury, terms).catch(() => 0n) : 0n;
  const details = [
    <p key="debt">
      For <bdi>{debtWords(debt)}</bdi>
      {paid > 0n && `, of which ${credits(paid)} is paid`}.
    </p>,
    equalWarning(left),
  ];
  const question = await questionOf(session, treasury, terms, details, () => operation);
  return left > 0n ? { ...question, button: "Pay once more" } : question;
}

/**
 * The ledger pays it once for its payee, amount and name.
 * @param offers the treasury's debts to that payee, if the officer is to say whether it is for one of those
 */
export async function reviewByName(
  session: Session,
  treasury: bigint,
  invoice: Invoice,
  made?: bigint,
  offers?: readonly Due[],
): Promise<Question> {
  const { recipient, amount, reference } = invoice;
  const [{ time }, left] = await Promise.all([
    session.connection.read(queries.card(treasury)),
    leftAfterAnEqual(session, treasury, invoice).catch(() => 0n),
  ]);
  const details = [
    <p key="reference">
      For <bdi>“{reference}”</bdi>.
    </p>,
    equalWarning(left),
  ];
  const choice = offers && debtChoice(offers, invoice, details);
  const question = await questionOf(session, treasury, invoice, choice ? [choice.view] : details, () => {
    const due = choice?.chosen();
    if (due?.isAhead && !session.connection.hasDebts) throw new RangeError(NOT_AHEAD);
    if (due) return paymentOf(treasury, debtOf(due), due.paid, amount);
    return { kind: "payFrom", treasury, recipient, amount, reference, made: made ?? time / 1000n, left };
  });
  return left > 0n ? { ...question, button: "Pay once more" } : question;
}

async function reviewInvoice(session: Session, treasury: bigint, invoice: Invoice): Promise<Question> {
  if (!foldName(invoice.reference))
    throw new RangeError("Give the invoice's number or name. It is paid once under that.");
  const meaning = meaningOfPayment(await payableBy(session, treasury, invoice.recipient), invoice);
  return meaning.kind === "debt" && session.connection.hasDebts
    ? reviewTreasurysDebt(session, treasury, {
        debt: debtOf(meaning.due),
        paid: meaning.due.paid,
        amount: invoice.amount,
      })
    : reviewByName(session, treasury, invoice, undefined, meaning.kind === "ask" ? meaning.offers : undefined);
}

/** A bookkeeper names the treasury. */
export function PayInvoice({ session, treasury }: { session: Session; treasury?: bigint }) {
  const review = (field: Fields) =>
    reviewInvoice(session, treasury ?? parseAccountName(field("treasury")), {
      recipient: parseAccountName(field("recipient")),
      amount: amountOf(field("amount")),
      reference: field("reference").normalize("NFC"),
    });
  return (
    <details>
      <summary>{treasury === undefined ? "As a treasury's bookkeeper" : "Approve an invoice"}</summary>
      <ConfirmedForm button="Check the invoice" quiet review={review}>
        {treasury === undefined && <Field label="The treasury" name="treasury" />}
        <Field label="The invoice's number" name="reference" hint="Operators can read it." />
        <div class="pair">
          <Field label="Who sent it" name="recipient" />
          <Field label="Its sum" name="amount" numeric />
        </div>
      </ConfirmedForm>
    </details>
  );
}

export function GiveAllowance({ session, account, access }: Governed) {
  const review = async (field: Fields) => {
    const [bookkeeper, most] = [parseAccountName(field("bookkeeper")), amountOf(field("credits"))];
    const terms = { name: field("name").normalize("NFC"), bookkeeper, credits: most, month: 0n, spent: 0n };
    const mandate = { kind: "allowance", key: access.keys[0] as Uint8Array, ...terms } as const;
    return reviewChange(session, { kind: "vote", account, motion: { kind: "grant", mandate } }, "Allow it", [
      <PayeeName key="bookkeeper" payee={await payeeOf(session, bookkeeper)} />,
      `They can then pay anybody up to ${credits(most)} in each month, until an officer stops it.`,
    ]);
  };
  return (
    <details>
      <summary>Give a bookkeeper an allowance</summary>
      <ConfirmedForm button="Check the allowance" quiet review={review}>
        <Field label="Its purpose" name="name" hint="Such as Supplies." />
        <div class="pair">
          <Field label="The bookkeeper" name="bookkeeper" />
          <Field label="Monthly limit" name="credits" numeric />
        </div>
      </ConfirmedForm>
    </details>
  );
}

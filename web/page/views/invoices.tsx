/** A treasury's single payments: its officers approve one, or its bookkeeper pays it from an allowance. */

import { accountName, claimCodeIn, foldName, parseAccountName, queries, requestStatus } from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { amountOf, Field, type Fields } from "../parts.tsx";
import type { Governed, Session } from "../session.ts";
import { credits } from "../words.ts";
import { reviewChange } from "./change.tsx";
import { PayeeName, payeeOf } from "./payee.tsx";
import { owedUnder } from "./payment.tsx";

interface Invoice {
  readonly recipient: bigint;
  readonly amount: bigint;
  readonly reference: string;
  /** A claim's code, if it is to pay nothing else. */
  readonly made?: bigint;
}

/** What the treasury still owes under that name, if it has made an equal payment before; and else 0. */
async function leftAfterAnEqual(
  session: Session,
  treasury: bigint,
  { recipient, amount, reference }: Invoice,
): Promise<bigint> {
  const { client, once } = session.connection;
  const request = { kind: "payRequest", recipient, amount, reference, made: 0n } as const;
  if ((await requestStatus(client, treasury, request, once)).paid === undefined) return 0n;
  const owed = await owedUnder(await session.read(treasury), recipient, { amount, reference });
  return owed.reduce((sum, { left }) => sum + left, 0n);
}

export async function reviewInvoice(
  session: Session,
  treasury: bigint,
  { recipient, amount, reference, made }: Invoice,
): Promise<Question> {
  if (!foldName(reference)) throw new RangeError("Give the invoice's number or name. It is paid once under that.");
  const code = claimCodeIn(made);
  if (code && code.debtor !== treasury)
    throw new RangeError(
      `A treasury can pay only an invoice that is made out to it. Ask the payee to withdraw this one, and to invoice ${accountName(treasury)}. A payment by hand would leave it open.`,
    );
  const [payee, { time }, left] = await Promise.all([
    payeeOf(session, recipient),
    session.connection.read(queries.card(treasury)),
    // A bookkeeper may not be one of its readers. The ledger then refuses an equal payment.
    leftAfterAnEqual(session, treasury, { recipient, amount, reference }).catch(() => 0n),
  ]);
  return {
    title: `Pay from ${accountName(treasury)}?`,
    says: [
      <p key="amount" class="amount">
        {credits(amount)}
      </p>,
      <PayeeName key="payee" payee={payee} />,
      <p key="reference">
        For <bdi>“{reference}”</bdi>.
      </p>,
      left > 0n && (
        <Warning key="equal">
          {`An equal amount has been paid under that name, and ${credits(left)} is still left. Go on only if you mean to pay another part or month.`}
        </Warning>
      ),
      "If your allowance covers it, or yours is the last approval that it needs, it is paid at once and cannot be taken back.",
    ],
    button: left > 0n ? "Pay once more" : "Yes, pay it",
    act: () =>
      session.outbox.send({
        kind: "payFrom",
        treasury,
        recipient,
        amount,
        reference,
        made: made ?? time / 1000n,
        left,
      }),
  };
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

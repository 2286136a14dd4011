/** Sends an invoice for each row of a sheet. */
import { signal } from "@preact/signals";
import { accountName, billingOf, changeClaim, Operation } from "../../src/index.ts";
import { ConfirmedForm, type Question } from "../confirmation.tsx";
import { Field, type Fields, Folded } from "../parts.tsx";
import { dayIn } from "../rent-words.ts";
import type { Governed } from "../session.ts";
import { rowsIn, totalOf } from "../sheet.ts";
import { counted, credits, figure } from "../words.ts";
import { PaymentsField, Progress, reportSheet } from "./sheet-field.tsx";

async function review({ session, account }: Governed, field: Fields, data: FormData): Promise<Question> {
  const [rows, answered] = [await rowsIn(data), signal(0)];
  const [name, dueDay] = [field("name").normalize("NFC"), field("due") ? dayIn(field("due")) : 0n];
  const bills = rows.map(({ recipient, amount, reference }) =>
    changeClaim(account, "bill", { party: recipient, name: reference ?? name, amount, dueDay }),
  );
  for (const bill of bills) Operation.encode(bill);
  const { unsent, standing, clashing } = await billingOf(session.duesOf(account), bills);
  const [clash] = clashing;
  if (clash)
    throw new RangeError(
      `${accountName(clash.debtor as bigint)} was sent “${clash.name}” before, for ${credits(clash.amount)}. New invoices need another name.`,
    );
  if (unsent.length === 0) throw new RangeError("All of these were sent before. New invoices need another name.");
  return {
    title: `Send ${counted(rows.length, "invoice")}, of ${credits(totalOf(rows))} in all?`,
    says: [
      <Progress key="progress" answered={answered} count={unsent.length} />,
      standing.length > 0 && `Sent before, and not sent again: ${figure(standing.length)}.`,
      "Nothing is taken from them. Operators can read the invoices' names.",
    ],
    button: "Yes, send them",
    async act() {
      const results = await session.outbox.bill(unsent, () => answered.value++);
      answered.value = 0;
      session.refresh().catch(() => {});
      await reportSheet(session, results, `Send ${counted(unsent.length, "invoice")}`);
    },
  };
}

export const SendInvoiceSheet = (party: Governed) => (
  <Folded summary="Bill a sheet">
    <ConfirmedForm button="Review the invoices" quiet review={(field, data) => review(party, field, data)}>
      <PaymentsField label="Who owes what" />
      <div class="pair">
        <Field label="What they are called" name="name" hint="Unless a row has a reference." />
        <Field label="They are due on" name="due" optional hint="Such as 2027-05-31." />
      </div>
    </ConfirmedForm>
  </Folded>
);

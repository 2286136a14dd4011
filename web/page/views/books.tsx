/** A statement for an accountant, of any account that the member may read. */
import { useSignal } from "@preact/signals";
import {
  accountName,
  dayOf,
  type ProvedStatement,
  paidDebtsOf,
  periodOf,
  statement,
  statementAsCsv,
  statementProof,
} from "../../src/index.ts";
import { download, Field, type Fields, Folded, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { namesIn } from "../sheet.ts";
import { counted, credits } from "../words.ts";
import { SheetField } from "./sheet-field.tsx";

const sumUp = async (data: FormData) => `The file has ${counted((await namesIn(data))?.size ?? 0, "name")}.`;

export function Books({ session, account }: { session: Session; account: bigint }) {
  const saved = useSignal<ProvedStatement | undefined>(undefined);
  const { client, once, now } = session.connection;
  const nameOf = ({ period }: ProvedStatement) => `books-${accountName(account)}-${dayOf(period.from)}`;
  const save = async (field: Fields, data: FormData) => {
    saved.value = undefined;
    const names = await namesIn(data);
    const whole = await statement(client, account, periodOf(field("from"), field("to")), once);
    download(`${nameOf(whole)}.csv`, statementAsCsv(whole, { debts: await paidDebtsOf(client, whole, once), names }));
    saved.value = whole;
  };
  const whole = saved.value;
  return (
    <Folded summary="The books, with debts and names">
      <Form button="Save the books" quiet onSubmit={save}>
        <div class="pair">
          <Field label="The books begin" name="from" initial={`${dayOf(now).slice(0, 4)}-01-01`} />
          <Field label="The books end" name="to" initial={dayOf(now)} />
        </div>
        <SheetField
          label="A sheet of names"
          hint="If you like, with the columns account and name. It is sent nowhere."
          optional
          sumUp={sumUp}
        />
      </Form>
      {whole && (
        <>
          <p role="status">
            They open with {credits(whole.opening)} and close with {credits(whole.closing)}. It has been checked that no
            payment is left out or changed.
          </p>
          <Form
            button="Save their proof"
            quiet
            onSubmit={() => download(`${nameOf(whole)}.proof`, statementProof(client.verifier, whole))}
          />
        </>
      )}
    </Folded>
  );
}

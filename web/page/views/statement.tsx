import { useSignal } from "@preact/signals";
import {
  accountName,
  changeOf,
  entryAt,
  type Line,
  type StatementRow,
  statement,
  statementAsCsv,
  statementAsOfx,
  type Statement as WholeStatement,
} from "../../src/index.ts";
import { Card, download, Field, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { complaint, counted, credits, figure, when } from "../words.ts";

/** More would only make the page slow. The files have them all. */
const MAX_SHOWN_PAYMENTS = 2_000;
const DAY_MILLIS = 86_400_000n;

export function Statement({ session }: { session: Session }) {
  const chosen = useSignal<WholeStatement | undefined>(undefined);
  const choose = async (field: (name: string) => string) => {
    const { client, once } = session.connection;
    const period = { from: startOf(field("from")), until: startOf(field("to")) + DAY_MILLIS };
    chosen.value = await statement(client, session.account, period, once);
  };
  const close = () => {
    chosen.value = undefined;
  };
  const today = new Date().toISOString().slice(0, 10);
  return (
    <Card title="Statement">
      {chosen.value ? (
        <OfPeriod session={session} whole={chosen.value} close={close} />
      ) : (
        <>
          <Newest session={session} />
          <details>
            <summary>Any period, and files</summary>
            <Form button="Show this period" quiet onSubmit={choose}>
              <div class="pair">
                <Field label="First day" name="from" initial={`${today.slice(0, 8)}01`} hint="Days are in UTC." />
                <Field label="Last day" name="to" initial={today} />
              </div>
            </Form>
          </details>
        </>
      )}
      {(chosen.value || session.passbook.isCaughtUp) && (
        <small>
          It has been checked that these are all the payments
          {!chosen.value && session.passbook.hasEarlier && " since the oldest shown"}: no node can leave one out, or
          change one.
        </small>
      )}
    </Card>
  );
}

function startOf(day: string): bigint {
  const millis = Date.parse(`${day}T00:00:00Z`);
  if (!(millis >= 0) || !new Date(millis).toISOString().startsWith(day)) {
    throw new RangeError("Write a day like 2027-05-31.");
  }
  return BigInt(millis);
}

const paymentsIn = (rows: readonly StatementRow[]) => rows.filter(({ line }) => line.flow !== "none");

function Newest({ session }: { session: Session }) {
  const { passbook } = session;
  const payments = paymentsIn(passbook.rows.value);
  const trouble = passbook.trouble.value;
  const isEmpty = payments.length === 0 && !passbook.hasEarlier && passbook.isCaughtUp;
  return (
    <>
      {trouble !== undefined && <p class="bad">The newest lines are missing. {complaint(trouble)}</p>}
      {isEmpty && <p class="faint">No payments yet.</p>}
      <Payments session={session} payments={payments} />
      {passbook.hasEarlier && <Form button="Look further back" quiet onSubmit={() => passbook.lookEarlier()} />}
    </>
  );
}

function OfPeriod({ session, whole, close }: { session: Session; whole: WholeStatement; close: () => void }) {
  const payments = paymentsIn(whole.rows);
  const name = `statement-${accountName(whole.account)}-${new Date(Number(whole.period.from)).toISOString().slice(0, 10)}`;
  const { network } = session.connection.client.verifier;
  return (
    <>
      <p data-testid="balances">
        It opens with {credits(whole.opening)} at {when(whole.period.from)}, and closes with {credits(whole.closing)} at{" "}
        {when(whole.period.until)}, after {counted(payments.length, "payment")}.
        {payments.length > MAX_SHOWN_PAYMENTS && " The newest are shown here, and the files have them all."}
      </p>
      <div class="row">
        <Form button="Save as CSV" onSubmit={() => download(`${name}.csv`, statementAsCsv(whole))} />
        <Form button="Save as OFX" onSubmit={() => download(`${name}.ofx`, statementAsOfx(whole, network))} />
        <Form button="Back to the newest" quiet onSubmit={close} />
      </div>
      <Payments session={session} payments={payments.slice(0, MAX_SHOWN_PAYMENTS)} />
    </>
  );
}

function Payments({ session, payments }: { session: Session; payments: readonly StatementRow[] }) {
  return (
    <ul class="lines">
      {payments.map(({ line }) => (
        <Payment key={String(line.position)} session={session} line={line} />
      ))}
    </ul>
  );
}

function heading({ flow, counterparty, verdict, amount }: Line): string {
  if (flow === "issued") return "Issued by the co-ops";
  if (flow !== "unmoved") return `${flow === "paid" ? "To" : "From"} ${accountName(counterparty)}`;
  return verdict === "done"
    ? `${credits(amount)} to this same account`
    : `Refused: ${credits(amount)} with ${accountName(counterparty)}, ${verdict}`;
}

function Payment({ session, line }: { session: Session; line: Line }) {
  const failure = useSignal("");
  const { client, once } = session.connection;
  const save = async () => {
    try {
      download(`${line.position}.receipt`, client.verifier.receiptFile(await entryAt(client, line.position, once)));
      failure.value = "";
    } catch (thrown) {
      failure.value = complaint(thrown);
    }
  };
  const change = changeOf(line);
  return (
    <li>
      <span class="grow">
        {heading(line)}
        {line.reference && (
          <small>
            <bdi>{line.reference}</bdi>
          </small>
        )}
        <small>{when(line.time)}</small>
        {failure.value && <small role="alert">{failure.value}</small>}
      </span>
      {change !== 0n && (
        <strong class={change > 0n ? "good" : ""}>
          {change > 0n ? "+" : "−"}
          {figure(line.amount)}
        </strong>
      )}
      <button type="button" class="link" onClick={save} aria-label={`Download receipt ${line.position}`}>
        Receipt
      </button>
    </li>
  );
}

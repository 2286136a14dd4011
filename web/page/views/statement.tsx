import { useSignal } from "@preact/signals";
import {
  accountName,
  changeOf,
  dayOf,
  entryAt,
  type Line,
  type ProvedStatement,
  periodOf,
  searchable,
  statement,
  statementAsCsv,
  statementAsOfx,
  statementProof,
} from "../../src/index.ts";
import { Card, download, Field, type Fields, Form, POLL_MILLIS, useEvery } from "../parts.tsx";
import type { Session } from "../session.ts";
import { amountFigure, complaint, counted, credits, figure, when } from "../words.ts";
import { Books } from "./books.tsx";
import { Who } from "./payee.tsx";
import { LineReference, RenewalIfLocked } from "./reference.tsx";

/** More would only make the page slow. The files have them all. */
const MAX_SHOWN_PAYMENTS = 2_000;

export function Statement({ session }: { session: Session }) {
  const chosen = useSignal<ProvedStatement | undefined>(undefined);
  const choose = async (field: Fields) => {
    const { client, once } = session.connection;
    const isDay = field("from").split("-").length === 3;
    const period = periodOf(field("from"), field("to") || (isDay ? dayOf(session.connection.now) : field("from")));
    chosen.value = await statement(client, session.account, period, once);
  };
  const close = () => {
    chosen.value = undefined;
  };
  const today = dayOf(session.connection.now);
  const sought = useSignal("");
  return (
    <Card title="Statement">
      <input
        type="search"
        aria-label="Search these payments"
        placeholder="Search these payments"
        onInput={({ currentTarget }) => (sought.value = currentTarget.value)}
      />
      {chosen.value ? (
        <OfPeriod session={session} whole={chosen.value} sought={sought.value} close={close} />
      ) : (
        <>
          <details>
            <summary>Any period, and files</summary>
            <Form button="Show this period" quiet onSubmit={choose}>
              <div class="pair">
                <Field label="First day" name="from" initial={today.slice(0, 7)} hint="Or a month, like 2027-05." />
                <Field label="Last day" name="to" optional hint="If empty, today or that month's end." />
              </div>
            </Form>
          </details>
          <Books session={session} account={session.account} />
          <Newest session={session} sought={sought.value} />
        </>
      )}
      {!sought.value && (chosen.value || session.passbook.isCaughtUp) && (
        <small>
          It has been checked that these are all the payments
          {!chosen.value && session.passbook.hasEarlier && " since the oldest shown"}: no node can leave one out, or
          change one.
        </small>
      )}
    </Card>
  );
}

interface Props {
  readonly session: Session;
  /** Only payments with all of these words are shown. */
  readonly sought: string;
}

const paymentsIn = (rows: readonly { line: Line }[]) =>
  rows.map(({ line }) => line).filter(({ flow }) => flow !== "none");

function Newest({ session, sought }: Props) {
  const { passbook } = session;
  const payments = paymentsIn(passbook.rows.value);
  const trouble = passbook.trouble.value;
  const isEmpty = payments.length === 0 && !passbook.hasEarlier && passbook.isCaughtUp;
  return (
    <>
      {trouble !== undefined && <p class="bad">The newest lines are missing. {complaint(trouble)}</p>}
      {isEmpty && <p class="faint">No payments yet.</p>}
      <Payments session={session} sought={sought} payments={payments} />
      {passbook.hasEarlier && <Form button="Look further back" quiet onSubmit={() => passbook.lookEarlier()} />}
    </>
  );
}

function OfPeriod({ session, sought, whole, close }: Props & { whole: ProvedStatement; close: () => void }) {
  const payments = paymentsIn(whole.grounds.lines).filter(
    ({ time }) => time >= whole.period.from && time < whole.period.until,
  );
  const name = `statement-${accountName(whole.account)}-${dayOf(whole.period.from)}`;
  const { verifier } = session.connection.client;
  return (
    <>
      <p data-testid="balances">
        It opens with {credits(whole.opening)} at {when(whole.period.from)}, and closes with {credits(whole.closing)} at{" "}
        {when(whole.period.until)}, after {counted(payments.length, "payment")}.
        {payments.length > MAX_SHOWN_PAYMENTS && " The newest are shown here, and the files have them all."}
      </p>
      <div class="row">
        <Form button="Save as CSV" onSubmit={() => download(`${name}.csv`, statementAsCsv(whole))} />
        <Form button="Save as OFX" onSubmit={() => download(`${name}.ofx`, statementAsOfx(whole, verifier.network))} />
        <Form
          button="Save its proof"
          quiet
          onSubmit={() => download(`${name}.proof`, statementProof(verifier, whole))}
        />
        <Form button="Back to the newest" quiet onSubmit={close} />
      </div>
      <small>
        With the proof, anyone can check those files. It also shows some payments before and after the period.
      </small>
      <Payments session={session} sought={sought} payments={payments} most={MAX_SHOWN_PAYMENTS} />
    </>
  );
}

function Payments({ session, sought, payments, most }: Props & { payments: readonly Line[]; most?: number }) {
  const words = searchable(sought).split(/\s+/).filter(Boolean);
  useEvery(POLL_MILLIS, () => session.references.open(payments), [payments.length, payments[0]?.position]);
  const isSought = (line: Line) => {
    const { counterparty, amount, time } = line;
    const name = session.contacts.cardOf(counterparty)?.name;
    const text = searchable(
      [
        accountName(counterparty),
        name,
        session.references.textOf(line),
        amountFigure(amount).replaceAll(",", ""),
        amountFigure(amount),
        amountFigure(amount).replaceAll(",", "").replace(".", ","),
        amountFigure(amount).replace(/[.,]/g, (mark) => (mark === "." ? "," : ".")),
        when(time),
        dayOf(time),
      ].join(" "),
    );
    return words.every((word) => text.includes(word));
  };
  const found = words.length > 0 ? payments.filter(isSought) : payments;
  return (
    <>
      {words.length > 0 && (
        <p role="status">
          Found {figure(found.length)} among these {counted(payments.length, "payment")}.
        </p>
      )}
      <RenewalIfLocked session={session} lines={payments} />
      <ul class="lines">
        {found.slice(0, most).map((line) => (
          <Payment key={String(line.position)} session={session} line={line} />
        ))}
      </ul>
    </>
  );
}

export function Heading({ session, line }: { session: Session; line: Line }) {
  const { flow, verdict, amount, number } = line;
  const who = <Who session={session} account={line.counterparty} />;
  if (flow === "issued") return <>Issued by the co-ops</>;
  if (flow !== "unmoved")
    return (
      <>
        {flow === "paid" ? "To" : "From"} {who}
      </>
    );
  if (verdict === "done") return <>{credits(amount)} to this same account</>;
  if (verdict === "payer short")
    return (
      <>
        Bounced: {credits(amount)} {number === undefined ? "to" : "from"} {who}
      </>
    );
  return (
    <>
      Refused: {credits(amount)} with {who}, {verdict}
    </>
  );
}

function Payment({ session, line }: { session: Session; line: Line }) {
  const failure = useSignal("");
  const { client, once } = session.connection;
  const save = async () => {
    try {
      const entry = { ...(await entryAt(client, line.position, once)), opening: session.references.openingOf(line) };
      download(`${line.position}.receipt`, client.verifier.receiptFile(entry));
      failure.value = "";
    } catch (thrown) {
      failure.value = complaint(thrown);
    }
  };
  const change = changeOf(line);
  return (
    <li>
      <span class="grow">
        <Heading session={session} line={line} />
        <LineReference session={session} line={line} />
        <small>{when(line.time)}</small>
        {failure.value && <small role="alert">{failure.value}</small>}
      </span>
      {change !== 0n && (
        <strong class={change > 0n ? "good" : ""}>
          {change > 0n ? "+" : "−"}
          {amountFigure(line.amount)}
        </strong>
      )}
      <button type="button" class="link" onClick={save} aria-label={`Download receipt ${line.position}`}>
        Receipt
      </button>
    </li>
  );
}

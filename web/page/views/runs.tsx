/** A treasury's pay runs: officers approve one, and any of its devices sends it. */

import { useSignal } from "@preact/signals";
import {
  type Account,
  accountName,
  equal,
  hasAccount,
  isLocked,
  NoAnswer,
  PaymentRun,
  payRun,
  progressOf,
  queries,
  type Row,
  RunRefused,
  rowsPaidInVersion1,
  runAsKnown,
  type Setback,
  spendable,
  unpaidRows,
  whySkipped,
} from "../../src/index.ts";
import { LOCKED } from "../access-words.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { Delay, Field, type Fields, Form } from "../parts.tsx";
import type { Governed, Session } from "../session.ts";
import { namesIn, rowsIn, totalOf } from "../sheet.ts";
import {
  amountFigure,
  complaint,
  counted,
  credits,
  figure,
  inDoubtWords,
  progressWords,
  setbackWords,
  whyLeftOut,
} from "../words.ts";
import { reviewChange } from "./change.tsx";
import { Who } from "./payee.tsx";
import { runWarnings } from "./run-warnings.tsx";
import { PaymentsField } from "./sheet-field.tsx";

const MAX_SHOWN_ROWS = 500;

function RunFields() {
  return (
    <>
      <Field
        label="The run's name"
        name="name"
        hint="Such as Wages, May 2027. Each name is paid once. Operators can read it, and the rows' references."
      />
      <PaymentsField label="Its rows" />
    </>
  );
}

const runIn = async (field: Fields, data: FormData) => new PaymentRun(field("name"), await rowsIn(data));

/** A run's file need not have any. */
const namesBesideRows = (data: FormData) => namesIn(data).catch(() => undefined);

interface PayeesProps {
  readonly session: Session;
  readonly rows: readonly Row[];
  readonly payer: Account;
  /** Only the file's word. */
  readonly names: ReadonlyMap<bigint, string> | undefined;
}

function Payees({ session, rows, payer, names }: PayeesProps) {
  const total = totalOf(rows);
  return (
    <>
      <p class="amount">{credits(total)}</p>
      <p>
        In {counted(rows.length, "row")}. The treasury holds {credits(payer.balance)}.
      </p>
      {total > spendable(payer) && <Warning>That is too little, so the run cannot be sent yet.</Warning>}
      <ul class="lines" aria-label="Payees">
        {rows.slice(0, MAX_SHOWN_ROWS).map((row) => (
          <li key={row}>
            <span class="grow">
              <Who session={session} account={row.recipient} />
              {names?.has(row.recipient) && (
                <small>
                  The file says <bdi>{names.get(row.recipient)}</bdi>.
                </small>
              )}
              {row.reference && (
                <small>
                  <bdi>{row.reference}</bdi>
                </small>
              )}
            </span>
            {amountFigure(row.amount)}
          </li>
        ))}
      </ul>
      {rows.length > MAX_SHOWN_ROWS && <p>The file has {counted(rows.length - MAX_SHOWN_ROWS, "more row")}.</p>}
    </>
  );
}

/** The run is made from the officer's own copy of the rows, so two votes add up only if their files agree. */
export function ApproveRun({ session, account }: Governed) {
  const review = async (field: Fields, data: FormData) => {
    const asked = await runIn(field, data);
    const reading = await session.connection.read(queries.run(account, asked.id.name));
    const known = reading.value;
    const treasury = await session.read(account);
    const { access, record } = treasury;
    const run = runAsKnown(asked, known, access);
    const progress = known && progressOf(known);
    if (progress && (progress.paid === progress.rows || !equal(known.id.root, run.id.root))) {
      throw new RangeError(
        `The run “${known.id.name}” has paid ${progressWords(progress)}. A new run needs a new name.`,
      );
    }
    for (const [row, { recipient }] of run.rows.entries())
      if (!hasAccount(reading, recipient))
        throw new RangeError(`Row ${figure(row + 1)} cannot be paid. There is no account ${accountName(recipient)}.`);
    if (!known) {
      const { client, once } = session.connection;
      const paid = await rowsPaidInVersion1(client, account, { value: record, time: treasury.time }, run, once);
      if (paid.size > 0) throw new RangeError(inDoubtWords([...paid.keys()]));
    }
    const mandate = {
      kind: "forRun",
      key: access.keys[0] as Uint8Array,
      run: run.id,
      credits: totalOf(run.rows),
    } as const;
    const question = await reviewChange(
      session,
      { kind: "vote", account, motion: { kind: "grant", mandate } },
      "Approve it",
    );
    const warnings = await runWarnings(treasury, run, known !== undefined);
    const payees = (
      <Payees key="payees" session={session} rows={run.rows} payer={record} names={await namesBesideRows(data)} />
    );
    return {
      ...question,
      title: `Approve “${run.id.name}”?`,
      says: [...warnings, ...question.says, "The treasury can then send it.", payees],
    };
  };
  return (
    <details>
      <summary>Approve a pay run</summary>
      <ConfirmedForm button="Approve the run" quiet review={review}>
        <RunFields />
      </ConfirmedForm>
    </details>
  );
}

/** Any rows may have been paid before it failed. */
function stopped(error: unknown): never {
  if (error instanceof RunRefused) throw error;
  const reason = error instanceof NoAnswer ? setbackWords(error.last) : complaint(error);
  throw new Error(
    `The run has stopped, and some or all of it may be paid. Send the same file under the same name: no row is paid twice. ${reason}`,
  );
}

const paidBefore = ({ id }: PaymentRun) =>
  new RangeError(
    `Nothing new was paid, because all of “${id.name}” was paid before. If you sent this very payment earlier, it is done. Only a further payment needs a new name.`,
  );

export function SendRun({ session }: { session: Session }) {
  const { member, connection } = session;
  const report = useSignal("");
  const setback = useSignal<Setback | undefined>(undefined);
  const sending = useSignal<AbortController | undefined>(undefined);
  const send = async (run: PaymentRun) => {
    sending.value = new AbortController();
    const onSetback = (last: Setback) => {
      connection.note(last);
      setback.value = last;
    };
    const isNew = await payRun(member, run, { onSetback, signal: sending.value.signal, besideRent: true })
      .finally(() => {
        [setback.value, sending.value] = [undefined, undefined];
      })
      .catch(stopped);
    await connection.keepPosition();
    if (!isNew) throw paidBefore(run);
    const skipped = [...(await whySkipped(member, run, connection.once).catch(stopped))].map(
      ([row, verdict]) => ` Row ${figure(row + 1)} was left out. ${whyLeftOut(verdict)} Any rest is still owed.`,
    );
    report.value = `The ledger proves that “${run.id.name}” is paid: ${counted(run.rows.length - skipped.length, "row")}.${skipped.join("")}`;
    await session.refresh().catch(() => {});
  };
  const review = async (field: Fields, data: FormData): Promise<Question> => {
    report.value = "";
    const run = await runIn(field, data);
    const [rows, treasury] = await Promise.all([
      unpaidRows(member, run, { ...connection.once, besideRent: true }),
      session.read(session.account),
    ]);
    const { access, record } = treasury;
    if (rows.length === 0) throw paidBefore(run);
    if (isLocked(access)) throw new RangeError(LOCKED);
    return {
      title: `Pay “${run.id.name}”?`,
      says: [
        <Delay key="delay" setback={setback}>
          <Form
            button="Stop waiting"
            quiet
            onSubmit={() => sending.value?.abort(new Error("you have stopped waiting"))}
          />
        </Delay>,
        "It is paid at once, and cannot be taken back.",
        ...(await runWarnings(treasury, run, rows.length < run.rows.length)),
        rows.length < run.rows.length &&
          `The file's other ${counted(run.rows.length - rows.length, "row")} were paid before.`,
        <Payees key="payees" session={session} rows={rows} payer={record} names={await namesBesideRows(data)} />,
      ],
      button: "Pay the run",
      act: () => send(run),
    };
  };
  return (
    <ConfirmedForm button="Send the run" review={review}>
      <RunFields />
      <p class="good" role="status">
        {report.value}
      </p>
    </ConfirmedForm>
  );
}

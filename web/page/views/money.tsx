import { useSignal } from "@preact/signals";
import {
  type AnyEntry,
  accountName,
  equal,
  MAX_AGE_MILLIS,
  movementsOf,
  type Operation,
  parseAccountName,
  parseKeyCode,
  queries,
} from "../../src/index.ts";
import type { Keyring } from "../keyring.ts";
import { Card, Field, Focused, Form, ReceiptButton, wholeNumber } from "../parts.tsx";
import { positionOf } from "../passbook.ts";
import type { Session } from "../session.ts";
import { credits, figure, operationWords, span, when } from "../words.ts";
import { Backup } from "./joining.tsx";

type Transfer = Operation & { kind: "transfer" };

export function Money({ session, keyring }: { session: Session; keyring: Keyring }) {
  return (
    <div class="columns">
      <div>
        <Balance session={session} />
        {!keyring.isBackedUp.value && (
          <Card title="Back up your key with your account's number">
            <Backup keyring={keyring} />
          </Card>
        )}
        <Pay session={session} />
        {session.record?.steward && <Enrol session={session} />}
      </div>
      <Statement session={session} />
    </div>
  );
}

function Balance({ session }: { session: Session }) {
  const { record } = session;
  const reading = session.passbook.reading.value;
  const age = reading ? Math.max(0, Date.now() - Number(reading.time)) : 0;
  const isOld = age > MAX_AGE_MILLIS;
  return (
    <Card
      title={
        <>
          Account <span data-testid="account">{accountName(session.account)}</span>
        </>
      }
      class="balance"
    >
      <p class={isOld ? "amount faint" : "amount"} data-testid="balance">
        {record ? credits(record.balance) : "…"}
      </p>
      {reading && (
        <small>
          {isOld ? <strong>Out of date: {span(age)} old.</strong> : "Checked."} True at {when(reading.time)}, position{" "}
          {figure(reading.position)}.
        </small>
      )}
      {record?.frozen && (
        <p role="alert">
          This account is frozen. It keeps its credits and can be paid, but cannot act. Ask your co-op.
        </p>
      )}
      {record && !equal(record.key, session.key.publicKey) && (
        <p role="alert">This account now has another key, so this browser can only look.</p>
      )}
    </Card>
  );
}

function Pay({ session }: { session: Session }) {
  const draft = useSignal<{ transfer: Transfer; coop: bigint } | undefined>(undefined);
  const review = async (field: (name: string) => string) => {
    const recipient = parseAccountName(field("recipient"));
    const amount = wholeNumber(field("amount"), "The amount");
    if (amount === 0n) throw new RangeError("The amount must be at least 1.");
    if (recipient === session.account) throw new RangeError("That is your own account.");
    const [payee, payer] = await session.connection.readAll([recipient, session.account].map(queries.account));
    if (!payee?.value) throw new RangeError("There is no account with that number.");
    const balance = payer?.value?.balance ?? 0n;
    if (amount > balance) throw new RangeError(`You have only ${credits(balance)}.`);
    draft.value = { transfer: { kind: "transfer", recipient, amount }, coop: payee.value.coop };
  };
  const close = () => {
    draft.value = undefined;
  };
  const asked = draft.value;
  return (
    <Card title="Pay">
      {asked ? (
        <Focused>
          <p>
            <strong>{operationWords(asked.transfer)}</strong>, of co-op {String(asked.coop)}? A payment cannot be taken
            back.
          </p>
          <div class="row">
            <Form button="Pay now" onSubmit={() => session.outbox.send(asked.transfer).then(close)} />
            <Form button="Cancel" quiet onSubmit={close} />
          </div>
        </Focused>
      ) : (
        <Form button="Review" onSubmit={review}>
          <div class="pair">
            <Field label="To account" name="recipient" hint="Such as 1042-76" />
            <Field label="Credits" name="amount" numeric />
          </div>
        </Form>
      )}
    </Card>
  );
}

function Enrol({ session }: { session: Session }) {
  const enrol = (field: (name: string) => string) =>
    session.outbox.send({ kind: "enrol", newKey: parseKeyCode(field("code")) });
  return (
    <Card title="Enrol a member">
      <Form button="Enrol" onSubmit={enrol}>
        <Field label="Their code" name="code" hint="Paste it, rather than type it." />
      </Form>
    </Card>
  );
}

function Statement({ session }: { session: Session }) {
  const { passbook } = session;
  const payments = passbook.payments.value;
  return (
    <Card title="Statement">
      {payments.length === 0 && <p class="faint">No payments found yet.</p>}
      <ul class="lines">
        {payments.map((entry) => (
          <Payment key={String(positionOf(entry))} session={session} entry={entry} />
        ))}
      </ul>
      {passbook.unsearchedThrough.value > 0n && (
        <Form button="Look further back" quiet onSubmit={() => passbook.searchEarlier()} />
      )}
      <small>
        Every line has been checked. A node could leave a line out, but it cannot invent one, or change your balance.
      </small>
    </Card>
  );
}

function Payment({ session, entry }: { session: Session; entry: AnyEntry }) {
  const movements = movementsOf(entry);
  const { payer, recipient, run } = movements[0] as (typeof movements)[number];
  const isOut = payer === session.account;
  const amount = movements.reduce((sum, each) => sum + each.amount, 0n);
  const recipients = movements.length === 1 ? accountName(recipient) : `${movements.length} accounts`;
  const source = payer === undefined ? "Issued by the co-ops" : `From ${accountName(payer)}`;
  return (
    <li>
      <span class="grow">
        {isOut ? `To ${recipients}` : source}
        {run && <small>{run}</small>}
        <small>{when(entry.receipt.block.header.time)}</small>
      </span>
      <strong class={isOut ? "" : "good"}>
        {isOut ? "−" : "+"}
        {figure(amount)}
      </strong>
      <ReceiptButton client={session.connection.client} entry={entry} />
    </li>
  );
}

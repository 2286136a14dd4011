import { type AnyEntry, accountName, movementsOf } from "../../src/index.ts";
import { Card, Form, ReceiptButton } from "../parts.tsx";
import { positionOf } from "../passbook.ts";
import type { Session } from "../session.ts";
import { figure, when } from "../words.ts";
import { Balance } from "./balance.tsx";
import { OpenLink } from "./codes.tsx";
import { OwnMandates } from "./mandates.tsx";
import { Pay, Request } from "./pay.tsx";
import { Steward } from "./steward.tsx";

export function Money({ session }: { session: Session }) {
  const { access } = session;
  const isUnprotected = access?.keys.length === 1 && access.board.trustees.length === 0;
  return (
    <div class="columns">
      <div>
        <Balance session={session} />
        {isUnprotected && (
          <p class="notice">
            Only this device can open your account. <a href="#keys">Name guardians, or add a device</a>, in case you
            lose it.
          </p>
        )}
        {!access?.board.areOfficers && <Pay session={session} />}
        <Request session={session} />
        {session.record?.steward && <Steward session={session} />}
      </div>
      <div>
        <Statement session={session} />
        <OpenLink title="Pay a request" />
        {access && <OwnMandates session={session} access={access} />}
      </div>
    </div>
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

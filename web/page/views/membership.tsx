/** Moving to another co-op, closing an account, and saving all that the ledger holds of it. */

import {
  accountName,
  exportAccount,
  exportAsJson,
  firstKey,
  isStated,
  parseAccountName,
  queries,
  sorts,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { Card, download, Field, type Fields, Form, wholeNumber } from "../parts.tsx";
import { stepsWords } from "../rent-words.ts";
import { escrowWords, holdWords } from "../schedule-words.ts";
import type { Governed } from "../session.ts";
import { counted, credits } from "../words.ts";
import { reviewChange, VoteButton } from "./change.tsx";
import { PayeeName, payeeOf } from "./payee.tsx";

export function Membership(own: Governed) {
  const { session, account, record, access } = own;
  const { client, once } = session.connection;
  const save = async () =>
    download(`${accountName(account)}.json`, exportAsJson(await exportAccount(client, account, once)));
  const wish = access.mandates.find((mandate) => mandate.kind === "departure");
  return (
    <Card title="Your membership">
      <p>
        {record.isClosed
          ? "This account is closed. Moving to a co-op opens it again."
          : `This account is in co-op ${record.coop}.`}
      </p>
      {wish?.coop !== undefined && (
        <p class="notice waiting">
          Give its number, {accountName(account)}, to a steward of co-op {String(wish.coop)}, who can now admit it.
        </p>
      )}
      {wish && wish.coop === undefined && <ConfirmedForm button="Close it now" review={() => reviewClosing(own)} />}
      {!access.board.areOfficers &&
        (wish ? (
          <VoteButton session={session} account={account} button="Stay" motion={{ kind: "cancel", name: wish.kind }} />
        ) : (
          <AskToLeave {...own} />
        ))}
      {record.steward && <Admit {...own} />}
      <Form button="Save all that the ledger holds of it" quiet onSubmit={save} />
    </Card>
  );
}

/** For its owner, or for an officer. */
export function AskToLeave({ session, account, access, record }: Governed) {
  const key = account === session.account ? session.key.publicKey : firstKey(access);
  const review = (coop: bigint | undefined, next: string) =>
    reviewChange(
      session,
      { kind: "vote", account, motion: { kind: "grant", mandate: { kind: "departure", key, coop } } },
      "Yes, ask for it",
      [next],
    );
  const move = async (field: Fields) => {
    const coop = wholeNumber(field("coop"), "A co-op's number");
    const { value } = await session.connection.read(queries.governance());
    if (!value?.roster.seats.some(({ id }) => id === coop))
      throw new RangeError(`Co-op ${coop} has no seat in the federation.`);
    return review(
      coop,
      "It moves when a steward there admits it. It keeps its number and all that it has, but no credit limit and no stewardship. That co-op can then freeze it.",
    );
  };
  return (
    <details>
      <summary>Move to another co-op, or close it</summary>
      <ConfirmedForm button="Ask to move" quiet review={move}>
        <Field label="The new co-op's number" name="coop" numeric />
      </ConfirmedForm>
      {!record.isClosed && (
        <ConfirmedForm
          button="Ask to close it"
          quiet
          review={() => review(undefined, "This closes nothing yet. That takes a second step.")}
        />
      )}
    </details>
  );
}

async function reviewClosing({ session, account }: Governed): Promise<Question> {
  const [{ record }, debts, claims, wards, rents, escrows] = await Promise.all([
    session.read(account),
    session.duesOf(account).owedBy(),
    session.duesOf(account).owedTo(),
    session.connection.read(queries.entries(sorts.wards, account, 0n)),
    session.duesOf(account).rents.byIt(),
    session.duesOf(account).schedules.escrows(),
  ]);
  if (record.balance < 0n) throw new RangeError(`It has ${credits(record.balance)}, and cannot be closed below zero.`);
  const named = wards.value?.entries.map(({ key }) => accountName(key)) ?? [];
  const affairs = [
    record.balance > 0n && `It has ${credits(record.balance)}, which you can pay out afterwards too.`,
    debts.length > 0 && `It has ${counted(debts.length, "debt")}. Closing forgives none.`,
    claims.length > 0 && `It has ${counted(claims.length, "claim")} on others, which can still be paid.`,
    ...rents.map(({ party, rent }) =>
      isStated(rent)
        ? `The rent “${rent.name}” to ${accountName(party)} goes on: ${stepsWords(rent)}. Only its collection stops, and each month is owed until it ends. To end it, give notice under Rents.`
        : `“${rent.name}” to ${accountName(party)} ends. The months that have begun stay owed until they are paid.`,
    ),
    ...escrows.map(
      (escrow) =>
        `The ${escrowWords(escrow)} stays ${holdWords(escrow.terms)}. A closed account still gets what is returned or released to it.`,
    ),
    named.length > 0 && `It keeps its vote on ${named.join(", ")}, until they name another.`,
  ];
  return {
    title: "Close the account?",
    says: [
      ...affairs.map((words) => words && <Warning key={words}>{words}</Warning>),
      "Nothing more is collected from it. Its approvals of schedules and any credit limit end. It can no longer post, and takes no new payments but a pay run's. Only a steward can admit it again.",
    ],
    button: "Yes, close it",
    act: () => session.outbox.send({ kind: "depart", account, coop: undefined }),
  };
}

function Admit({ session, record: { coop } }: Governed) {
  const review = async (field: Fields): Promise<Question> => {
    const account = parseAccountName(field("newcomer"));
    return {
      title: `Admit it to co-op ${coop}?`,
      says: [
        <PayeeName key="newcomer" payee={await payeeOf(session, account)} />,
        "It must have asked to move here. Your co-op then answers for it, and its name needs a steward's word anew.",
      ],
      button: "Yes, admit it",
      act: () => session.outbox.send({ kind: "depart", account, coop }),
    };
  };
  return (
    <details>
      <summary>Admit a member of another co-op</summary>
      <ConfirmedForm button="Admit it" quiet review={review}>
        <Field label="The account that moves" name="newcomer" />
      </ConfirmedForm>
    </details>
  );
}

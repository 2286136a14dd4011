/** The other accounts that may read the member's, or a treasury. */
import { hasKey, parseAccountName, queries, sorts } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card, Field, type Fields, Form, useWatched } from "../parts.tsx";
import type { Governed } from "../session.ts";
import { reviewChange } from "./change.tsx";
import { PayeeName, payeeOf, Who } from "./payee.tsx";

export function Readers({ session, account, access }: Governed) {
  const readers = useWatched(
    () => session.connection.read(queries.entries(sorts.readers, account, 0n)),
    [session.receipts],
  ).value?.value?.entries;
  const name = (reader: bigint, mayRead: boolean) => session.outbox.send({ kind: "nameReader", reader, mayRead });
  const review = async (field: Fields) => {
    const reader = await payeeOf(session, parseAccountName(field("reader")));
    return {
      title: "Let them read your account?",
      says: [
        <PayeeName key="who" payee={reader} />,
        "They will see your balance and all your payments, past ones too. That lasts until you end it, or remove this device.",
      ],
      button: "Let them read",
      act: () => name(reader.account, true),
    };
  };
  return (
    <Card title="Who else may read it">
      <ul class="lines" aria-label="Readers">
        {readers?.map(({ key: reader, value: namedBy }) => (
          <li key={String(reader)}>
            <span class="grow">
              <Who session={session} account={reader} />
              {!hasKey(access, namedBy) && <small>Not any more: the device that named them is gone.</small>}
            </span>
            <Form button="End it" quiet onSubmit={() => name(reader, false)} />
          </li>
        ))}
      </ul>
      <ConfirmedForm button="Add a reader" quiet review={review}>
        <Field label="The reader's number" name="reader" hint="Such as your accountant's. They can spend nothing." />
      </ConfirmedForm>
    </Card>
  );
}

/** Those who are named show among the treasury's mandates, where one officer can stop each. */
export function NameTreasurysReader({ session, account, access }: Governed) {
  const review = async (field: Fields) => {
    const reader = await payeeOf(session, parseAccountName(field("reader")));
    const mandate = { kind: "reader", key: access.keys[0] as Uint8Array, reader: reader.account } as const;
    return reviewChange(session, { kind: "vote", account, motion: { kind: "grant", mandate } }, "Let them read", [
      <PayeeName key="who" payee={reader} />,
      "They will see its balance, its debts and all its payments, past ones too, until an officer stops it. They get no vote.",
    ]);
  };
  return (
    <details>
      <summary>Name a reader</summary>
      <ConfirmedForm button="Check the reader" quiet review={review}>
        <Field label="The auditor's number" name="reader" hint="They can spend nothing." />
      </ConfirmedForm>
    </details>
  );
}

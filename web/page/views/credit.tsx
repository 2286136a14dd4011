/** A steward lets accounts go below zero, within the co-op's ceiling. */
import { useSignal } from "@preact/signals";
import { parseAccountName, queries, sorts } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Field, type Fields, useWatched } from "../parts.tsx";
import type { Session } from "../session.ts";
import { knownUnit } from "../unit.ts";
import { amountFigure, credits } from "../words.ts";
import { OpenRoll, partOf } from "./account-roll.tsx";
import { PayeeName, payeeOf } from "./payee.tsx";

interface Props {
  readonly session: Session;
  readonly coop: bigint;
}

export function CreditLimits(props: Props) {
  const isOpen = useSignal(false);
  return (
    <details onToggle={({ currentTarget }) => (isOpen.value = currentTarget.open)}>
      <summary>Credit limits</summary>
      {isOpen.value && <OpenLimits {...props} />}
    </details>
  );
}

function OpenLimits({ session, coop }: Props) {
  const { connection, outbox } = session;
  const record = useWatched(() => connection.read(queries.coop(coop)), [session.receipts]).value?.value;
  const review = async (field: Fields) => {
    const [account, limit] = [parseAccountName(field("account")), knownUnit().parse(field("limit"))];
    if (limit < 0n) throw new RangeError("Write the limit without a minus.");
    const [member, card] = await Promise.all([payeeOf(session, account), connection.read(queries.card(account))]);
    if (card.value?.coop !== coop) throw new RangeError("That is not an account of your co-op.");
    return {
      title: limit > 0n ? `Let them go ${credits(limit)} below zero?` : "End their credit?",
      says: [
        <PayeeName key="who" payee={member} />,
        "It holds at once. Your co-op answers for whatever they owe, until that is paid.",
      ],
      button: "Set it",
      act: () => outbox.send({ kind: "setCreditLimit", account, limit }),
    };
  };
  if (!record) return <p>Looking…</p>;
  if (!record.backing)
    return <p>The federation has voted no credit ceiling for your co-op. Its operator can propose one.</p>;
  return (
    <>
      <p data-testid="ceiling">
        Your co-op backs {credits(record.backing.backed)}, of a ceiling of {credits(record.backing.ceiling)}.
      </p>
      <OpenRoll
        session={session}
        title="Limits that you have set"
        read={(from) => partOf(session, sorts.creditLines, session.account, from)}
        detail={(_, { limit, backed }) =>
          `${amountFigure(limit)}${backed > limit ? `, and owed ${amountFigure(backed)} then` : ""}`
        }
      />
      <ConfirmedForm button="Set the limit" quiet review={review}>
        <Field label="The member's account" name="account" />
        <Field
          label="How far below zero"
          name="limit"
          numeric
          hint="0 ends their credit. A debt stays, and cannot grow."
        />
      </ConfirmedForm>
    </>
  );
}

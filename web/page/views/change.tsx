/** The confirmation of a change of keys, trustees or mandates. It counts the votes as the ledger will. */
import { type Signal, signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { type AccessChange, accountName, forecast, type Motion } from "../../src/index.ts";
import { motionOf, surprisesOf, timingOf, whyRefused } from "../access-words.ts";
import { handOver } from "../closed-spaces.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import type { Session } from "../session.ts";
import { BROWSERS_FORGET, motionWords, operationWords, sentence } from "../words.ts";

type Remainder = "none" | "kept" | "left behind";

/** A key that may be stolen cannot wait for the nodes. */
function LeaveBehind({ remainder }: { remainder: Signal<Remainder> }) {
  return remainder.value === "none" ? null : (
    <label>
      <input
        type="checkbox"
        onChange={({ currentTarget }) => (remainder.value = currentTarget.checked ? "left behind" : "kept")}
      />
      Replace the key all the same
    </label>
  );
}

/** It throws if the ledger would refuse the change. */
export async function reviewChange(
  session: Session,
  change: AccessChange,
  button: string,
  introduction: readonly ComponentChildren[] = [],
): Promise<Question> {
  const { client, once } = session.connection;
  const isVote = change.kind === "vote" || change.kind === "recover";
  const [account, motion] = isVote ? [change.account, motionOf(change)] : [session.account, undefined];
  const [{ access }, expected] = await Promise.all([
    session.readAccess(account),
    forecast(client, session.account, session.key.publicKey, change, once),
  ]);
  if (expected.when === "refused") throw new RangeError(whyRefused(expected.verdict, change, access));
  const leavesOnlyThisKey =
    isVote &&
    account === session.account &&
    expected.removedKeys.length + expected.removedTrustees.length > 0 &&
    expected.removedKeys.length === access.keys.length - 1 &&
    (motion?.kind === "appoint"
      ? motion.board.trustees.length === 0
      : expected.removedTrustees.length === access.board.trustees.length);
  if (leavesOnlyThisKey && session.mayLoseKey.value) {
    throw new RangeError(
      `Only this browser could then open your account. ${BROWSERS_FORGET} Download a spare key first.`,
    );
  }
  const what = motion ? motionWords(motion, access) : operationWords(change);
  const remainder = signal<Remainder>("none");
  const refuseToLose = (cause: unknown) => {
    if (remainder.value === "left behind") return;
    remainder.value = "kept";
    throw new Error(
      "The new key could not be given all your closed spaces and sealed references, so nothing was replaced. Try again later.",
      { cause },
    );
  };
  return {
    title: sentence(account === session.account ? what : `for ${accountName(account)}: ${what}`).replace(/\.$/, "?"),
    says: [
      ...introduction,
      ...surprisesOf(expected, motion, access).map((words) => <Warning key={words}>{words}</Warning>),
      ...timingOf(expected, access),
      <LeaveBehind key="remainder" remainder={remainder} />,
    ],
    button,
    async act() {
      if (change.kind === "rotateKey") await handOver(session, change.newKey.key).catch(refuseToLose);
      await session.outbox.send(change);
      // If this fails, the new device can still ask this one.
      if (change.kind === "addKey") handOver(session, change.newKey.key).catch(() => {});
    },
  };
}

interface VoteProps {
  readonly session: Session;
  readonly account: bigint;
  readonly motion: Motion;
  readonly button: string;
}

export function VoteButton({ session, account, motion, button }: VoteProps) {
  const review = () => reviewChange(session, { kind: "vote", account, motion }, `Yes, ${button.toLowerCase()}`);
  return <ConfirmedForm button={button} quiet review={review} />;
}

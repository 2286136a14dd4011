/** The confirmation of a change of keys, trustees or mandates. It counts the votes as the ledger will. */
import { type Signal, signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import {
  type Access,
  type AccessChange,
  accountName,
  forecast,
  hasKey,
  type KeyChange,
  keeps,
  type Motion,
  prepareFor,
  type Stranded,
} from "../../src/index.ts";
import { motionOf, surprisesOf, timingOf, whyRefused } from "../access-words.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import type { Session } from "../session.ts";
import {
  BROWSERS_FORGET,
  complaint,
  counted,
  KEEP_THE_KEY,
  keyWords,
  motionWords,
  operationWords,
  sentence,
} from "../words.ts";

/** Whether the member is asked to accept a loss, and whether they have. */
export type Loss = "unasked" | "refused" | "accepted";

const ALL_THE_SAME = {
  addKey: "Add the key all the same",
  rotateKey: "Replace the key all the same",
  removal: "Go on even if closed posts or sealed references are lost with it",
};

/** A key that may be stolen cannot wait for the nodes. */
export function AcceptLoss({ loss, words }: { loss: Signal<Loss>; words: string }) {
  return loss.value === "unasked" ? null : (
    <label class="tick">
      <input
        type="checkbox"
        onChange={({ currentTarget }) => (loss.value = currentTarget.checked ? "accepted" : "refused")}
      />
      {words}
    </label>
  );
}

function strandedWords({ spaces, references }: Stranded, leaving: readonly Uint8Array[]): string {
  const what = [
    ...spaces.map((space) => `some posts of space ${space}`),
    ...(references > 0 ? [counted(references, "sealed reference")] : []),
  ];
  return `Nothing was removed: only ${leaving.map(keyWords).join(" or ")} opens ${what.join(", ")}. Open this page on that device for a minute, and it hands them over. Then try again.`;
}

/** Throws unless the keys that stay will read all that the account's keys do now, or the member has accepted the loss. */
async function refuseToLose(session: Session, keys: KeyChange, before: Access, loss: Signal<Loss>): Promise<void> {
  const isNothingToGive =
    keys.staying.every((key) => hasKey(before, key)) && hasKey({ keys: keys.staying }, session.key.publicKey);
  if (loss.value === "accepted" && isNothingToGive) return;
  const fault = await prepareFor(session.member, keys, before.keys, session.connection.once).then(
    (stranded) => stranded && strandedWords(stranded, keys.leaving),
    (error) =>
      `Nothing was changed, since your keys might then not open all your closed spaces and sealed references. ${complaint(error)} Try again later.`,
  );
  if (!fault || loss.value === "accepted") return;
  loss.value = "refused";
  throw new Error(fault);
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
  const keys = { leaving: expected.removedKeys, staying: expected.keptKeys };
  const removesOrAdds = account === session.account && (!isVote || keys.leaving.length > 0);
  // A key that is being voted out may neither read nor hand over, and its vote may be the owner's only defence against a thief.
  const isContested = !keeps(access, session.key.publicKey);
  const changesOwnKeys = removesOrAdds && !isContested;
  const loss = signal<Loss>(changesOwnKeys && isVote ? "refused" : "unasked");
  return {
    title: sentence(account === session.account ? what : `for ${accountName(account)}: ${what}`).replace(/\.$/, "?"),
    says: [
      ...introduction,
      ...surprisesOf(expected, motion, access).map((words) => <Warning key={words}>{words}</Warning>),
      ...timingOf(expected, access),
      !changesOwnKeys && keys.leaving.length > 0 && KEEP_THE_KEY,
      <AcceptLoss key="loss" loss={loss} words={ALL_THE_SAME[isVote ? "removal" : change.kind]} />,
    ],
    button,
    async act() {
      if (changesOwnKeys) await refuseToLose(session, keys, access, loss);
      await session.outbox.send(change, undefined, { mayLeaveBehind: true });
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

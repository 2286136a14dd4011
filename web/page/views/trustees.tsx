/** An account's guardians or officers. */
import { type Board, NO_BOARD } from "../../src/index.ts";
import { ConfirmedForm, Warning } from "../confirmation.tsx";
import { accountsIn, Choice, Field, type Fields, wholeNumber } from "../parts.tsx";
import type { Governed } from "../session.ts";
import { boardWords } from "../words.ts";
import { reviewChange, VoteButton } from "./change.tsx";
import { Who } from "./payee.tsx";

const DELAYS: Record<string, bigint> = {
  "3 days": 3n * 86_400n,
  "1 day": 86_400n,
  "7 days": 7n * 86_400n,
  "30 days": 30n * 86_400n,
};
const ROLES = ["Guardians, who can lock and recover it", "Officers, who alone decide what it pays"];

export const EVERY_OFFICER_IS_NEEDED =
  "Every officer is needed: if one loses their account, the credits are lost for good. Name more officers than decide, and let each have guardians.";
export const needsEveryOfficer = ({ areOfficers, trustees, quorum }: Board) =>
  areOfficers && quorum === BigInt(trustees.length);

export function Trustees({ session, account, access }: Governed) {
  const { board } = access;
  const mayVote = session.voterIn(access, account) !== undefined;
  const trusteeOf = async (named: bigint) =>
    board.trustees.find((seated) => seated.account === named) ?? session.asTrustee(named);
  const review = async (field: Fields) => {
    const trustees = await Promise.all(accountsIn(field("accounts")).map(trusteeOf));
    const areOfficers = field("role") === ROLES[1];
    const quorum = wholeNumber(field("quorum"), "The number");
    const delaySeconds = areOfficers ? 0n : (DELAYS[field("delay")] as bigint);
    const named = trustees.length === 0 ? NO_BOARD : { areOfficers, trustees, quorum, delaySeconds };
    return reviewChange(
      session,
      { kind: "vote", account, motion: { kind: "appoint", board: named } },
      "Yes, name them",
      [
        named.areOfficers && "This hands the account to them, and only they can undo it.",
        needsEveryOfficer(named) && <Warning key="all">{EVERY_OFFICER_IS_NEEDED}</Warning>,
      ],
    );
  };
  return (
    <>
      <p data-testid="board">
        {board.trustees.length > 0
          ? `It has ${boardWords(board)}.`
          : "You have none, so if you lose your devices nobody can give you your account back. Name two or three people whom you trust."}
      </p>
      {needsEveryOfficer(board) && <p class="notice">{EVERY_OFFICER_IS_NEEDED}</p>}
      <ul class="lines">
        {board.trustees.map(({ account: trustee, key }) => (
          <li key={String(trustee)}>
            <span class="grow">
              <Who session={session} account={trustee} />
            </span>
            {mayVote && (
              <VoteButton session={session} account={account} button="Dismiss" motion={{ kind: "revoke", key }} />
            )}
          </li>
        ))}
      </ul>
      {mayVote && (
        <details>
          <summary>{board.trustees.length > 0 ? "Name others instead" : "Name guardians"}</summary>
          <ConfirmedForm button="Name them" review={review}>
            <Field
              label="Their accounts"
              name="accounts"
              optional
              hint="Two to seven, or up to fifteen officers, with commas between. Each votes from their first device, or the one that replaces it."
            />
            <Choice label="They are" name="role" options={board.areOfficers ? ROLES.toReversed() : ROLES} />
            <div class="pair">
              <Field label="How many decide" name="quorum" numeric initial="2" />
              <Choice label="Time to object" name="delay" options={Object.keys(DELAYS)} />
            </div>
          </ConfirmedForm>
        </details>
      )}
    </>
  );
}

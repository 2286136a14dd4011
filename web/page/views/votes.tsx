/** The open votes on an account, and the member's part in them. */

import {
  accountName,
  isLocked,
  isSameMotion,
  type Motion,
  provePossession,
  type Signer,
  withdrawalOf,
} from "../../src/index.ts";
import { LOCKED } from "../access-words.ts";
import { ConfirmedForm, type Question } from "../confirmation.tsx";
import { generateKey } from "../device-key.ts";
import { hasOwnFallen, useFallen } from "../fallen-votes.ts";
import { Loaded } from "../parts.tsx";
import type { Guarded, Session } from "../session.ts";
import { BROWSERS_FORGET, keyWords, motionWords, span, when } from "../words.ts";
import { reviewChange, VoteButton } from "./change.tsx";
import { reviewClaimChange } from "./claims.tsx";
import { Code } from "./codes.tsx";
import { reviewBylaws } from "./elections.tsx";
import { reviewByName, reviewTreasurysDebt } from "./invoices.tsx";
import { withKeyFile } from "./key-file.tsx";
import { reviewMonthly } from "./mandates.tsx";
import { reviewRentChange } from "./rent-changes.tsx";
import { reviewPayout } from "./schedule-steps.tsx";

const isRun = (motion: Motion) => motion.kind === "grant" && motion.mandate.kind === "forRun";

function reviewAgreement(session: Session, account: bigint, motion: Motion): Promise<Question> {
  if (motion.kind === "grant" && motion.mandate.kind === "monthly")
    return reviewMonthly(session, account, motion.mandate);
  if (motion.kind === "pay") return reviewByName(session, account, motion);
  if (motion.kind === "payDebt") return reviewTreasurysDebt(session, account, motion);
  if (motion.kind === "claim") return reviewClaimChange(session, account, motion.change);
  if (motion.kind === "rent") return reviewRentChange(session, account, motion.change);
  if (motion.kind === "escrow") return Promise.resolve(reviewPayout(session, account, motion.payout));
  if (motion.kind === "bylaws") return reviewBylaws(session, account, motion.bylaws);
  return reviewChange(session, { kind: "vote", account, motion }, "Yes, agree");
}

function partOf(ward: Guarded) {
  const { session, account, access } = ward;
  const { keys, board, votes } = access;
  const voter = session.voterIn(access, account);
  const trusteeAt = (place: bigint | undefined) => board.trustees[Number(place) - keys.length];
  const ownKey = trusteeAt(voter)?.key ?? session.key.publicKey;
  const own = votes.filter((vote) => vote.voter === voter && !hasOwnFallen(ward, vote)).map(({ motion }) => motion);
  // A new key is taken only from its owner's own link, and a run only from its rows: the ledger shows too little of either.
  // And nobody should vote themselves out by a slip.
  const mayAgree = (motion: Motion) =>
    voter !== undefined &&
    motion.kind !== "keepOnly" &&
    !isRun(motion) &&
    (motion.kind !== "grant" || board.areOfficers) &&
    ![...own, { kind: "halt" } as const, { kind: "revoke", key: ownKey } as const].some((each) =>
      isSameMotion(each, motion),
    );
  return { voter, trusteeAt, own, mayAgree };
}

/** Each open motion that the member does not back, once. */
export function awaitedVotes(ward: Guarded): Motion[] {
  const found = [...partOf(ward).own];
  const backed = found.length;
  for (const { motion } of ward.access.votes) if (!found.some((each) => isSameMotion(each, motion))) found.push(motion);
  return found.slice(backed);
}

export function Agree({ motion, ...ward }: Guarded & { motion: Motion }) {
  const { session, account } = ward;
  return (
    <ConfirmedForm
      button="Agree"
      quiet
      isHidden={!partOf(ward).mayAgree(motion)}
      review={() => reviewAgreement(session, account, motion)}
    />
  );
}

export function Votes(ward: Guarded) {
  const { session, account, access } = ward;
  const { keys, board, votes, pending, pause } = access;
  const { voter, trusteeAt, own } = partOf(ward);
  const hasFallen = useFallen(ward);
  const castCount = votes.filter((vote) => vote.voter === voter).length;
  // Only an officer can back several motions.
  const takesBackEach = board.areOfficers && session.connection.version >= 4n;
  const nameOf = (place: bigint) => {
    const key = keys[Number(place)];
    if (key) return place === voter ? "This device" : `The device ${keyWords(key)}`;
    return `${accountName(trusteeAt(place)?.account ?? 0n)}${place === voter ? " (you)" : ""}`;
  };
  return (
    <>
      {isLocked(access) && <p class="notice">{LOCKED}</p>}
      <ul class="lines wrapping" aria-label="Votes">
        {votes.map((vote) => (
          <li key={`${vote.voter} ${motionWords(vote.motion)}`}>
            <span class="grow">
              {nameOf(vote.voter)} votes to {motionWords(vote.motion, access)}.
              {isRun(vote.motion) && vote.voter !== voter && (
                <small>
                  To agree, read its rows, and approve the same file under the same name. A schedule is listed below.
                </small>
              )}
              {hasFallen(vote) && (
                <small class="bad">
                  {vote.voter === voter
                    ? "This no longer counts, since you have removed the device that voted. Vote again."
                    : "This no longer counts, since the device that voted has left their account. They must vote again."}
                </small>
              )}
            </span>
            <Agree {...ward} motion={vote.motion} />
            {takesBackEach && vote.voter === voter && (
              <VoteButton
                session={session}
                account={account}
                button="Take it back"
                motion={withdrawalOf(vote.motion)}
              />
            )}
          </li>
        ))}
      </ul>
      {pending && (
        <p class="waiting">
          Unless the votes change, it will {motionWords(pending.motion, access)} at {when(pending.due)}.
        </p>
      )}
      {pause && (
        <p class="bad">
          A guardian’s key is in doubt. Once none is, it will {motionWords(pause.motion, access)} within{" "}
          {span(Number(pause.left))}, even if that is sooner.
        </p>
      )}
      {voter !== undefined && (
        <div class="row">
          {!own.some(({ kind }) => kind === "halt") && (
            <VoteButton
              session={session}
              account={account}
              button={votes.length > own.length && !board.areOfficers ? "Object" : "Lock the account"}
              motion={{ kind: "halt" }}
            />
          )}
          {!takesBackEach && castCount > 0 && (
            <VoteButton
              session={session}
              account={account}
              button={castCount > 1 ? `Take all ${castCount} of my votes back` : "Take my vote back"}
              motion={{ kind: "withdraw" }}
            />
          )}
        </div>
      )}
    </>
  );
}

export function KeepOnlyThisDevice({ session, ...form }: { session: Session; button: string; quiet?: boolean }) {
  const { account, key } = session;
  const keepOnly = async (kept: Signer, says?: string[]) =>
    reviewChange(
      session,
      { kind: "recover", account, newKey: await provePossession(kept, account) },
      "Yes, only this one",
      says,
    );
  const review = async () => {
    if (!session.mayLoseKey.value || session.access?.board.trustees.length) return keepOnly(key);
    // A spare key would be removed with the thief's, so the key that stays must itself be a file.
    const file = { key: generateKey(), account };
    return withKeyFile(
      file,
      await keepOnly(file.key, [
        `This browser's key has no file. ${BROWSERS_FORGET} So a new key takes its place, and you cannot pay until it has.`,
        "Then remove the old key in Settings, and choose the new key's file.",
      ]),
    );
  };
  return <ConfirmedForm {...form} review={review} />;
}

/** The way out of a quarrel: this device claims the account, and shows the guardians its link. */
export function Claim({ session, account, access }: Guarded) {
  const { key } = session;
  const voter = session.voterIn(access, account);
  const hasClaimed = access.votes.some(
    (vote) => vote.voter === voter && isSameMotion(vote.motion, { kind: "keepOnly", key: key.publicKey }),
  );
  if (!hasClaimed) return <KeepOnlyThisDevice session={session} button="Keep only this device" />;
  return (
    <>
      <p>
        If anyone objects, show this to your guardians. This device is{" "}
        <strong class="whole">{keyWords(key.publicKey)}</strong>.
      </p>
      <Loaded load={() => provePossession(key, account)}>
        {(newKey) => <Code link={{ kind: "device", account, newKey }} label="This device's link" />}
      </Loaded>
    </>
  );
}

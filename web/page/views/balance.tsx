import {
  type Access,
  accountName,
  hasKey,
  isLocked,
  MAX_AGE_MILLIS,
  monthliesOf,
  provePossession,
  spendable,
} from "../../src/index.ts";
import { LEAVING, LOCKED } from "../access-words.ts";
import { Card, Loaded, useNow } from "../parts.tsx";
import { bounceOf } from "../rents.ts";
import type { Session } from "../session.ts";
import { credits, figure, KEEP_THE_KEY, motionWords, setbackWords, span, when } from "../words.ts";
import { Code } from "./codes.tsx";
import { Who } from "./payee.tsx";

const SHUT_OUT = "This device's key is no longer the account's, so it is shown nothing new.";

export const ShutOut = ({ session: { account, key } }: { session: Session }) => (
  <Card title="This device has been removed" class="narrow">
    <p role="alert">{SHUT_OUT}</p>
    <p>
      Your spaces and keys are on your other devices. To use this one again, remove its key in{" "}
      <a href="#settings">Settings</a>, and add it anew.
    </p>
    <p>{KEEP_THE_KEY}</p>
    <details>
      <summary>I have no file of this key</summary>
      <p>If nobody else has had it, add it again by this link. This page then hands over all that it opens.</p>
      <Loaded load={() => provePossession(key, account)}>
        {(newKey) => <Code link={{ kind: "device", account, newKey }} label="This device's link" />}
      </Loaded>
    </details>
  </Card>
);

export function Balance({ session }: { session: Session }) {
  const { record, access } = session;
  const reading = session.passbook.reading.value;
  const denial = session.passbook.denial.value;
  const now = useNow();
  const age = reading ? Math.max(0, now - Number(reading.time)) : 0;
  const isOld = age > MAX_AGE_MILLIS;
  const remembered = !reading && session.connection.trouble.value && session.passbook.lastKnown;
  const name = session.contacts.cardOf(session.account)?.name;
  return (
    <Card
      title={
        <>
          {name && <bdi>{name}, </bdi>}
          {name ? "account" : "Account"} <span data-testid="account">{accountName(session.account)}</span>
        </>
      }
      class="balance"
    >
      {remembered ? (
        <>
          <p class="amount old" data-testid="last-balance">
            {credits(remembered.balance)}
          </p>
          <small>
            <strong>Offline.</strong> This was the balance when it was last checked, at {when(remembered.time)}.
          </small>
        </>
      ) : (
        <p class={isOld ? "amount old" : "amount"} data-testid="balance">
          {record ? credits(record.balance) : "…"}
        </p>
      )}
      {record?.creditLine && (
        <p data-testid="credit">
          Your credit limit is {credits(record.creditLine.limit)}, so you can spend {credits(spendable(record))}.
        </p>
      )}
      {reading && (
        <small>
          {isOld ? <strong>Out of date: {span(age)} old.</strong> : "Checked."} True at {when(reading.time)}, position{" "}
          {figure(reading.position)}.
        </small>
      )}
      {!name && access && !access.board.areOfficers && (access.keys.length > 1 || record?.openedWith) && (
        <small>
          If a steward has vouched for your name, this device lacks it. Make a request on a device that has it, and open
          that link here. Or ask your steward again.
        </small>
      )}
      {record?.isClosed && <p role="status">This account is closed. It can still pay out what it has.</p>}
      {record?.frozen && (
        <p role="alert">
          This account is frozen. It keeps its credits and can be paid, but cannot act. Ask your co-op.
        </p>
      )}
      {access && isLocked(access) && <p role="status">{LOCKED}</p>}
      {denial && <p role="alert">{session.isShutOut ? SHUT_OUT : setbackWords(denial.setback)}</p>}
      {!denial && access && !hasKey(access, session.key.publicKey) && (
        <p role="alert">This device's key is no longer the account's, so it can only look.</p>
      )}
    </Card>
  );
}

function VoteNews({ session, access }: { session: Session; access: Access }) {
  const { votes } = access;
  const voter = session.voterIn(access, session.account);
  const own = votes.every((vote) => vote.voter === voter) ? votes[0]?.motion : undefined;
  const leaves = votes.some(({ motion }) => motion.kind === "grant") ? ", or to move or close it" : "";
  return (
    <p class={own ? "notice" : "notice bad"}>
      {own
        ? `This device's key has asked to ${motionWords(own, access)}.`
        : `Somebody has asked to lock your account, or to change who can use it${leaves}.`}{" "}
      <a href="#keys">See the vote</a>
    </p>
  );
}

/** What the member must hear of, whatever they are looking at. */
export function News({ session }: { session: Session }) {
  const { arrived, mayBeMore, access, own, leavesAt } = session;
  const lines = session.passbook.rows.value.map(({ line }) => line);
  const bounces = own ? monthliesOf(own.record, own.time).flatMap((rent) => bounceOf(rent, lines) ?? []) : [];
  return (
    <>
      <div role="status" class="pinned">
        {arrived.value > 0n && (
          <p class="notice good row">
            <strong class="grow">
              You have been paid {mayBeMore.value && "at least "}
              {credits(arrived.value)}.
            </strong>
            <button
              type="button"
              class="link"
              onClick={() => {
                arrived.value = 0n;
                mayBeMore.value = false;
              }}
            >
              Good
            </button>
          </p>
        )}
      </div>
      <div role="status">
        {bounces.map(({ position, time, reference, amount, counterparty }) => (
          <p key={String(position)} class="notice bad">
            <bdi>“{reference}”</bdi> bounced on {when(time)}: you had too little to pay {credits(amount)} to{" "}
            <Who session={session} account={counterparty} />.
          </p>
        ))}
        {leavesAt !== undefined && (
          <p class="notice bad">
            {LEAVING} It cannot pay, post or read closed spaces, and is shut out at {when(leavesAt)}.
          </p>
        )}
        {access && access.votes.length > 0 && !access.board.areOfficers && location.hash !== "#keys" && (
          <VoteNews session={session} access={access} />
        )}
      </div>
    </>
  );
}

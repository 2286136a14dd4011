/** Who may act for the member's account, and the accounts that the member is a guardian or an officer of. */
import { useSignal } from "@preact/signals";
import {
  type Access,
  accessOf,
  accountName,
  type Board,
  equal,
  formatKeyFile,
  isLocked,
  isSameMotion,
  type Motion,
  NO_BOARD,
  parseAccountName,
  provePossession,
  queries,
  SigningKey,
  toHex,
} from "../../src/index.ts";
import {
  Card,
  Choice,
  download,
  Field,
  Form,
  Loaded,
  POLL_MILLIS,
  useEvery,
  useLoaded,
  wholeNumber,
} from "../parts.tsx";
import type { Session } from "../session.ts";
import { boardWords, keyWords, motionWords, span, when } from "../words.ts";
import { Code, OpenLink } from "./codes.tsx";
import { ApproveRun, MandateList, requireUnpaid, SetUpMonthly } from "./mandates.tsx";

const DELAYS: Record<string, bigint> = {
  "3 days": 3n * 86_400n,
  "1 day": 86_400n,
  "7 days": 7n * 86_400n,
  "30 days": 30n * 86_400n,
};
const ROLES = ["Guardians, who can lock and recover it", "Officers, who alone decide what it pays"];

const EVERY_OFFICER_IS_NEEDED =
  "Every officer is needed: if one loses their account, the credits are lost for good. Name more officers than decide, and let each have guardians.";
const needsEveryOfficer = ({ areOfficers, trustees, quorum }: Board) =>
  areOfficers && quorum === BigInt(trustees.length);

interface Props {
  readonly session: Session;
  readonly account: bigint;
  readonly access: Access;
}

export function Keys({ session }: { session: Session }) {
  const { account, access } = session;
  if (!access) return <Card title="Your devices">Looking…</Card>;
  const props = { session, account, access };
  const isOwner = session.voterIn(access, account) !== undefined;
  return (
    <div class="columns">
      <div>
        {access.votes.length > 0 && (
          <Card title="A vote on your account">
            <Votes {...props} />
            {isOwner && <Claim {...props} />}
          </Card>
        )}
        <Devices {...props} />
        <Card title={access.board.areOfficers ? "Officers" : "Your guardians"}>
          <Trustees {...props} />
        </Card>
      </div>
      <div>
        {session.wards.all.value.map((ward) => (
          <Ward key={String(ward)} session={session} account={ward} />
        ))}
        <OpenLink title="Add a device, or help a friend" />
        <AddWard session={session} />
      </div>
    </div>
  );
}

function Devices({ session, account, access }: Props) {
  const isReadable = useLoaded(() => session.key.isReadable());
  const mayChange = session.voterIn(access, account) !== undefined && access.votes.length === 0;
  const addSpare = async () => {
    const key = SigningKey.generate();
    await session.outbox.send({ kind: "addKey", newKey: await provePossession(key, account) });
    download("commons.key", formatKeyFile({ key, account }));
  };
  return (
    <Card title="Your devices">
      <ul class="lines" aria-label="Devices">
        {access.keys.map((key) => (
          <li key={toHex(key)}>
            <code class="grow">{keyWords(key)}</code>
            {equal(key, session.key.publicKey) ? (
              <span class="tag">this one</span>
            ) : (
              mayChange && (
                <Form button="Remove" quiet onSubmit={() => session.vote(account, { kind: "revoke", key })} />
              )
            )}
          </li>
        ))}
      </ul>
      {mayChange && access.keys.length > 1 && (
        <Form
          button="A device was stolen: keep only this one"
          quiet
          onSubmit={async () =>
            session.outbox.send({ kind: "recover", account, newKey: await provePossession(session.key, account) })
          }
        />
      )}
      {isReadable.value && (
        <p class="notice">
          This browser cannot hide its key from scripts. Use a newer one, and a page whose address begins with https.
        </p>
      )}
      {mayChange && (
        <>
          <p>
            To add one, open this page on it and scan the code that it shows. A spare key is a file: whoever has it can
            spend your credits.
          </p>
          <Form button="Download a spare key" quiet onSubmit={addSpare} />
        </>
      )}
    </Card>
  );
}

function Trustees({ session, account, access }: Props) {
  const { board } = access;
  const mayVote = session.voterIn(access, account) !== undefined;
  const mayAppoint = mayVote || (board.areOfficers && session.isFormerTrusteeIn(access));
  const keysOf = async (accounts: bigint[]) =>
    (accounts.length > 0 ? await session.connection.readAll(accounts.map(queries.account)) : []).map(
      ({ value, time }) => (value ? accessOf(value, time).keys : []),
    );
  const held = useLoaded(
    () => keysOf(board.trustees.map((trustee) => trustee.account)),
    [board.trustees.map(({ key }) => toHex(key)).join()],
  );
  const appoint = async (field: (name: string) => string) => {
    const accounts = field("accounts")
      .split(/[\s,]+/)
      .filter(Boolean)
      .map(parseAccountName);
    const trustees = (await keysOf(accounts)).map(([key], index) => {
      if (!key) throw new RangeError("One of those accounts does not exist.");
      return { account: accounts[index] as bigint, key };
    });
    const areOfficers = field("role") === ROLES[1];
    const quorum = wholeNumber(field("quorum"), "The number");
    const appointed =
      accounts.length === 0
        ? NO_BOARD
        : { areOfficers, trustees, quorum, delaySeconds: areOfficers ? 0n : (DELAYS[field("delay")] as bigint) };
    const warning = needsEveryOfficer(appointed) ? ` ${EVERY_OFFICER_IS_NEEDED}` : "";
    if (!areOfficers || confirm(`Hand this account to ${boardWords(appointed)}? Only they can undo it.${warning}`))
      await session.vote(account, { kind: "appoint", board: appointed });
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
        {board.trustees.map(({ account: trustee, key }, index) => (
          <li key={String(trustee)}>
            <span class="grow">
              {accountName(trustee)}
              <small>With the device {keyWords(key)}</small>
              {held.value?.[index]?.every((each) => !equal(each, key)) && (
                <small class="bad">They no longer have it. Name them again.</small>
              )}
            </span>
            {mayVote && <Form button="Dismiss" quiet onSubmit={() => session.vote(account, { kind: "revoke", key })} />}
          </li>
        ))}
      </ul>
      {mayAppoint && (
        <details>
          <summary>{board.trustees.length > 0 ? "Name others instead" : "Name guardians"}</summary>
          <Form button="Name them" onSubmit={appoint}>
            <Field
              label="Their accounts"
              name="accounts"
              optional
              hint="Two to seven, with commas between. Each acts from their oldest device."
            />
            <Choice label="They are" name="role" options={board.areOfficers ? [...ROLES].reverse() : ROLES} />
            <div class="pair">
              <Field label="How many decide" name="quorum" numeric initial="2" />
              <Choice label="Time to object" name="delay" options={Object.keys(DELAYS)} />
            </div>
          </Form>
        </details>
      )}
    </>
  );
}

function Votes({ session, account, access }: Props) {
  const { keys, board, votes, pending, pause } = access;
  const isFormer = session.isFormerTrusteeIn(access);
  const voter = isFormer
    ? BigInt(keys.length + board.trustees.findIndex((trustee) => trustee.account === session.account))
    : session.voterIn(access, account);
  const own = votes
    .filter(
      (vote) => vote.voter === voter && (!isFormer || (vote.laterKey && equal(vote.laterKey, session.key.publicKey))),
    )
    .map(({ motion }) => motion);
  // A new key is taken only from its owner's own link, and a run only from its rows: the ledger shows too little of either.
  // And nobody should vote themselves out by a slip.
  const isRun = (motion: Motion) => motion.kind === "grant" && motion.mandate.kind === "forRun";
  const mayAgree = (motion: Motion) =>
    voter !== undefined &&
    (!isFormer || motion.kind === "appoint") &&
    motion.kind !== "keepOnly" &&
    !isRun(motion) &&
    ![...own, { kind: "halt" } as const, { kind: "revoke", key: session.key.publicKey } as const].some((each) =>
      isSameMotion(each, motion),
    );
  const agree = async (motion: Motion) => {
    if (motion.kind === "grant" && motion.mandate.kind === "monthly")
      await requireUnpaid(session, account, motion.mandate);
    await session.vote(account, motion);
  };
  const nameOf = (place: bigint) => {
    const [key, trustee] = [keys[Number(place)], board.trustees[Number(place) - keys.length]];
    return place === voter ? "This device" : key ? `The device ${keyWords(key)}` : accountName(trustee?.account ?? 0n);
  };
  return (
    <>
      {isLocked(access) && <p class="notice">The account is locked: it can be paid, and nothing can leave it.</p>}
      <ul class="lines wrapping" aria-label="Votes">
        {votes.map(({ voter: place, motion }) => (
          <li key={`${place} ${motionWords(motion)}`}>
            <span class="grow">
              {nameOf(place)} votes to {motionWords(motion)}.
              {isRun(motion) && place !== voter && (
                <small>To agree, read its rows, and approve the same file under the same name.</small>
              )}
            </span>
            {mayAgree(motion) && <Form button="Agree" quiet onSubmit={() => agree(motion)} />}
          </li>
        ))}
      </ul>
      {pending && (
        <p class="waiting">
          Unless the votes change, it will {motionWords(pending.motion)} at {when(pending.due)}.
        </p>
      )}
      {pause && (
        <p class="bad">
          A guardian’s key is in doubt. Once none is, it will {motionWords(pause.motion)} within{" "}
          {span(Number(pause.left))}, even if that is sooner.
        </p>
      )}
      {voter !== undefined && (
        <div class="row">
          {!isFormer && !own.some(({ kind }) => kind === "halt") && (
            <Form
              button={votes.length > own.length && !board.areOfficers ? "Object" : "Lock the account"}
              quiet
              onSubmit={() => session.vote(account, { kind: "halt" })}
            />
          )}
          {votes.some((vote) => vote.voter === voter) && (
            <Form button="Take my vote back" quiet onSubmit={() => session.vote(account, { kind: "withdraw" })} />
          )}
        </div>
      )}
    </>
  );
}

/** The way out of a quarrel: this device claims the account, and shows the guardians its link. */
function Claim({ session, account, access }: Props) {
  const { key } = session;
  const voter = session.voterIn(access, account);
  const hasClaimed = access.votes.some(
    (vote) => vote.voter === voter && isSameMotion(vote.motion, { kind: "keepOnly", key: key.publicKey }),
  );
  return (
    <Loaded load={() => provePossession(key, account)}>
      {(newKey) =>
        hasClaimed ? (
          <>
            <p>
              If anyone objects, show this to your guardians. This device is{" "}
              <strong class="whole">{keyWords(key.publicKey)}</strong>.
            </p>
            <Code link={{ kind: "device", account, newKey }} label="This device's link" />
          </>
        ) : (
          <Form
            button="Keep only this device"
            onSubmit={() => session.outbox.send({ kind: "recover", account, newKey })}
          />
        )
      }
    </Loaded>
  );
}

function Ward({ session, account }: Omit<Props, "access">) {
  const found = useSignal<Access | undefined>(undefined);
  useEvery(POLL_MILLIS, async () => {
    const { value, time } = await session.connection.read(queries.account(account));
    found.value = value && accessOf(value, time);
  });
  const access = found.value;
  if (!access) return null;
  const props = { session, account, access };
  const isOfficer = access.board.areOfficers && session.voterIn(access) !== undefined;
  const isFormer = session.isFormerTrusteeIn(access);
  return (
    <Card title={`${access.board.areOfficers ? "Treasury" : "In your care:"} ${accountName(account)}`}>
      {session.voterIn(access) === undefined && (
        <p class="notice">
          {isFormer
            ? "You were named with a device that you no longer have. If too few of the others have theirs, you can help to name them anew."
            : "This device has no vote on it any more."}
        </p>
      )}
      {!access.board.areOfficers && access.votes.length > 0 && (
        <p>Any device may be a thief's. Speak to the owner before you agree to anything.</p>
      )}
      <Votes {...props} />
      {isOfficer && (
        <>
          <MandateList {...props} />
          <ApproveRun {...props} />
          <SetUpMonthly session={session} account={account} sender={access.keys[0] as Uint8Array} />
        </>
      )}
      {(isOfficer || (isFormer && access.board.areOfficers)) && (
        <details>
          <summary>Its officers</summary>
          <Trustees {...props} />
        </details>
      )}
      <Form button="Hide it" quiet onSubmit={() => session.wards.remove(account)} />
    </Card>
  );
}

function AddWard({ session }: { session: Session }) {
  const add = async (field: (name: string) => string) => {
    const account = parseAccountName(field("account"));
    // Whether the member is a former trustee depends on their own keys, which may just have changed.
    await session.refresh();
    const { value, time } = await session.connection.read(queries.account(account));
    const access = value && accessOf(value, time);
    if (!access || (session.voterIn(access) === undefined && !session.isFormerTrusteeIn(access)))
      throw new RangeError("This device is not a guardian or an officer of that account.");
    session.wards.add(account);
  };
  return (
    <Card title="Are you a guardian or an officer?">
      <Form button="Show it" quiet onSubmit={add}>
        <Field label="Of which account" name="account" />
      </Form>
    </Card>
  );
}

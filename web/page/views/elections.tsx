/** Officers say who elects their successors, and those voters propose a board. */

import { Bylaws } from "../../src/access.ts";
import {
  accountName,
  type Constitution,
  drawRoll,
  entriesOf,
  isContested,
  isVotedDown,
  isWon,
  Operation,
  queries,
  sorts,
  votersOf,
} from "../../src/index.ts";
import { lastSeated, SEATING_MILLIS } from "../../src/polls.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { accountsIn, Field, type Fields, Folded, Loaded, LongList, useWatched, wholeNumber } from "../parts.tsx";
import type { Session } from "../session.ts";
import { bylawsWords, counted, refusal, slateWords, span, when } from "../words.ts";
import { Who } from "./payee.tsx";
import { Streamed } from "./streamed.tsx";
import { EVERY_OFFICER_IS_NEEDED, needsEveryOfficer } from "./trustees.tsx";

const WATCH_MILLIS = 5_000;

export function Voters({ session, space, roll }: { session: Session; space: bigint; roll: bigint }) {
  const { client, once } = session.connection;
  return (
    <Streamed label="Voters" open={() => votersOf(client, space, roll, once)}>
      {(account) => <Who session={session} account={account} />}
    </Streamed>
  );
}

/** It throws for terms that no election could meet. */
function warningOf(bylaws: Bylaws, voters: bigint) {
  Bylaws.encode(bylaws);
  if (bylaws.quorum > voters)
    throw new RangeError(`An election cannot need ${bylaws.quorum} ballots from ${counted(voters, "voter")}.`);
  return (
    <Warning key="few">
      If the others stay away, {counted(bylaws.quorum / 2n + 1n, "voter")} of these {String(voters)} can take the
      treasury. Make sure that each is a member, and is there once.
    </Warning>
  );
}

/** The roll is drawn only once the officer has agreed. */
async function reviewWithNewRoll(session: Session, treasury: bigint, terms: Omit<Bylaws, "roll">): Promise<Question> {
  const { client, once } = session.connection;
  const members: bigint[] = [];
  for await (const { key } of entriesOf(client, sorts.members, terms.space, once)) members.push(key);
  let roll: bigint | undefined;
  return {
    title: `Shall the members of space ${terms.space} elect the officers of ${accountName(treasury)}?`,
    says: [
      `An election lasts ${span(1000 * Number(terms.seconds))}, and needs ${counted(terms.quorum, "ballot")}. Its roll is fixed now, without treasuries.`,
      warningOf({ ...terms, roll: 0n }, BigInt(members.length)),
      <LongList key="roll" label="Voters" items={members}>
        {(account) => (
          <li key={String(account)}>
            <Who session={session} account={account} />
          </li>
        )}
      </LongList>,
    ],
    button: "Yes, approve",
    async act() {
      roll ??= await drawRoll(session.member, terms.space, members, once);
      await (await reviewBylaws(session, treasury, { ...terms, roll })).act();
    },
  };
}

/** @param isLetPass whether the voters have been asked already */
export async function reviewBylaws(
  session: Session,
  treasury: bigint,
  bylaws: Bylaws | undefined,
  isLetPass = false,
): Promise<Question> {
  const { connection } = session;
  const roll = bylaws && (await connection.read(queries.entry(sorts.rolls, bylaws.space, bylaws.roll))).value;
  if (bylaws && roll?.stage !== "fixed") throw new RangeError(refusal("no such roll"));
  const present = (await connection.read(queries.entry(sorts.constitution, treasury, true))).value?.bylaws;
  return {
    title: `Shall ${accountName(treasury)} ${bylawsWords(bylaws)}?`,
    says: [
      present &&
        !isLetPass &&
        connection.version >= 4n &&
        "Once enough officers approve, the present voters are asked. It passes unless they vote it down.",
      ...(bylaws && roll
        ? [
            warningOf(bylaws, roll.size),
            <Voters key="roll" session={session} space={bylaws.space} roll={bylaws.roll} />,
          ]
        : ["An election that is open still counts."]),
    ],
    button: isLetPass ? "Yes, adopt it" : "Yes, approve",
    act: () => session.outbox.send({ kind: "adoptBylaws", treasury, bylaws }),
  };
}

/** Whether each election that is not settled is among the polls of the bylaws' space, and is lost or has lapsed. */
async function areAllOver(session: Session, treasury: bigint, { bylaws, agenda }: Constitution, time: bigint) {
  if (!bylaws || !agenda?.called) return false;
  const { client, once } = session.connection;
  let found = 0n;
  for await (const { value: poll } of entriesOf(client, sorts.polls, bylaws.space, once)) {
    if (poll.election?.slate.treasury !== treasury || (poll.turn > 0n && poll.turn <= agenda.settled)) continue;
    if (time < poll.closes || (isWon(poll, time) && time < poll.closes + SEATING_MILLIS)) return false;
    if (poll.turn > 0n) found++;
  }
  return found === agenda.called - agenda.settled;
}

async function whoElects(session: Session, treasury: bigint) {
  const { connection } = session;
  const { value: constitution, time } = await connection.read(queries.entry(sorts.constitution, treasury, true));
  if (!constitution) return undefined;
  const { bylaws, agenda } = constitution;
  // The space may be one that these officers cannot read.
  const isCalled =
    isContested(constitution, time) && !(await areAllOver(session, treasury, constitution, time).catch(() => false));
  const asked = agenda?.amendment;
  const isRefused =
    bylaws &&
    asked &&
    (await connection.read(queries.entry(sorts.polls, bylaws.space, asked.poll)).then(
      (poll) => poll.value && isVotedDown(poll.value, poll.time),
      () => false,
    ));
  const amendment =
    asked && time < asked.due + SEATING_MILLIS ? { ...asked, isRefused, isDue: time >= asked.due } : undefined;
  return { constitution, isCalled, amendment };
}

/** An earlier board may have left bylaws or an election behind, in a space that this one cannot read. So neither is folded away. */
export function WhoElects({ session, account }: { session: Session; account: bigint }) {
  const seen = useWatched(() => whoElects(session, account), [account, session.receipts], WATCH_MILLIS).value;
  if (!seen) return null;
  const { constitution, isCalled, amendment } = seen;
  const seated = lastSeated(constitution);
  return (
    <>
      {isCalled && (
        <p class="notice">
          An election has been called. Unless it is lost or seated already, it can replace the officers until{" "}
          {when(constitution.busyUntil)}.
        </p>
      )}
      {seated && (
        <p>
          The winners of election {String(seated.poll)} in{" "}
          <a href={`#spaces/${seated.space}`}>space {String(seated.space)}</a> were seated.
        </p>
      )}
      {constitution.bylaws && <p>It is to {bylawsWords(constitution.bylaws)}.</p>}
      {amendment && (
        <p class="notice">
          In poll {String(amendment.poll)} the voters were asked whether it shall {bylawsWords(amendment.bylaws)}.{" "}
          {amendment.isRefused
            ? "They voted that down."
            : `Unless they vote that down, an officer can adopt it from ${when(amendment.due)}, for 14 days.`}
        </p>
      )}
      {amendment?.isDue && !amendment.isRefused && (
        <ConfirmedForm
          button="Adopt the amendment"
          review={() => reviewBylaws(session, account, amendment.bylaws, true)}
        />
      )}
      {constitution.bylaws && (
        <ConfirmedForm button="End the elections" quiet review={() => reviewBylaws(session, account, undefined)} />
      )}
    </>
  );
}

export function AdoptBylaws({ session, account }: { session: Session; account: bigint }) {
  const review = (field: Fields) => {
    const terms = {
      space: wholeNumber(field("space"), "A space's number"),
      quorum: wholeNumber(field("ballots"), "The number of ballots"),
      seconds: 86_400n * wholeNumber(field("days"), "The number of days"),
    };
    return field("roll")
      ? reviewBylaws(session, account, { ...terms, roll: wholeNumber(field("roll"), "A roll's number") })
      : reviewWithNewRoll(session, account, terms);
  };
  return (
    <Folded summary="Let the members elect its officers">
      <ConfirmedForm button="Review the bylaws" review={review}>
        <div class="pair">
          <Field label="In which space" name="space" />
          <Field label="By which roll" name="roll" optional hint="If empty, all who are in it now." />
        </div>
        <div class="pair">
          <Field label="Ballots needed" name="ballots" />
          <Field label="Days to vote" name="days" initial="7" />
        </div>
      </ConfirmedForm>
    </Folded>
  );
}

export function CallElection({ session, space }: { session: Session; space: bigint }) {
  const review = async (treasury: bigint, { roll }: Bylaws, field: Fields): Promise<Question> => {
    const trustees = await Promise.all(accountsIn(field("officers")).map((account) => session.asTrustee(account)));
    const quorum = wholeNumber(field("deciding"), "The number");
    const slate = { treasury, board: { areOfficers: true, trustees, quorum, delaySeconds: 0n } };
    const operation: Operation = { kind: "callElection", space, roll, slate };
    // It throws before the member is asked.
    Operation.encode(operation);
    return {
      title: `Propose ${slateWords(slate)}?`,
      says: [
        "They win with more than half of the ballots.",
        needsEveryOfficer(slate.board) && <Warning key="all">{EVERY_OFFICER_IS_NEEDED}</Warning>,
      ],
      button: "Yes, call it",
      act: () => session.outbox.send(operation),
    };
  };
  return (
    <Loaded load={() => session.connection.read(queries.entries(sorts.bylaws, space, 0n))}>
      {({ value }) =>
        value?.entries.length ? (
          value.entries.map(
            ({ key, value: { bylaws } }) =>
              bylaws && (
                <ConfirmedForm
                  key={String(key)}
                  button="Review the slate"
                  review={(field) => review(key, bylaws, field)}
                >
                  <p>
                    The treasury {accountName(key)} is to {bylawsWords(bylaws)}.
                  </p>
                  <Field
                    label="The new officers"
                    name="officers"
                    hint="Two to fifteen accounts, with commas between."
                  />
                  <Field label="How many of them decide" name="deciding" />
                </ConfirmedForm>
              ),
          )
        ) : (
          <p>No treasury's officers have agreed to be elected here.</p>
        )
      }
    </Loaded>
  );
}

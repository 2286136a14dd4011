/** A space's polls, the member's ballot in each, and who else has voted. */
import { useSignal } from "@preact/signals";
import {
  ballotsOf,
  type CheckedTally,
  clearPoll,
  isWon,
  queries,
  sorts,
  tallyProof,
  votersOf,
} from "../../src/index.ts";
import { isOnRoll } from "../../src/space-polls.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { Card, download, Folded, Form, useWatched } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted, slateWords } from "../words.ts";
import { CallElection } from "./elections.tsx";
import { OPEN_BALLOTS, OpenPoll } from "./open-poll.tsx";
import { Who } from "./payee.tsx";
import { Streamed } from "./streamed.tsx";
import { Tally } from "./tally.tsx";

const NUMBERS_AT_ONCE = 20n;
const DAY_MILLIS = 86_400_000n;
const [SEATING_MILLIS, KEPT_MILLIS] = [14n * DAY_MILLIS, 400n * DAY_MILLIS];

type Shown = CheckedTally & { readonly session: Session };

export function Polls({ session, space, isIn }: { session: Session; space: bigint; isIn: boolean }) {
  const skipped = useSignal(0n);
  const look = async () => {
    const { value: count = 0n } = await session.connection.read(queries.entry(sorts.pollCount, space, true));
    const first = count > skipped.value + NUMBERS_AT_ONCE ? count - skipped.value - NUMBERS_AT_ONCE : 0n;
    const part = queries.entries(sorts.polls, space, first, Number(NUMBERS_AT_ONCE));
    return count > 0n ? { first, ...(await session.connection.read(part)) } : undefined;
  };
  const seen = useWatched(look, [space, skipped.value, session.receipts]).value;
  if (!seen && !isIn) return null;
  return (
    <Card title="Polls">
      <p>{OPEN_BALLOTS}</p>
      {seen?.value?.entries.toReversed().map(({ key, value }) => (
        <PollView key={String(key)} session={session} space={space} number={key} poll={value} time={seen.time} />
      ))}
      <div class="row">
        {skipped.value > 0n && <Form button="Newer polls" quiet onSubmit={() => (skipped.value -= NUMBERS_AT_ONCE)} />}
        {!!seen?.first && <Form button="Older polls" quiet onSubmit={() => (skipped.value += NUMBERS_AT_ONCE)} />}
      </div>
      {isIn && (
        <Folded summary="Open a poll">
          <OpenPoll session={session} space={space} />
        </Folded>
      )}
      {seen && (
        <Folded summary="Call an election">
          <CallElection session={session} space={space} />
        </Folded>
      )}
    </Card>
  );
}

function PollView(shown: Shown) {
  const { session, space, number, poll, time } = shown;
  const { client, once } = session.connection;
  const save = async () => {
    const { answer } = await session.connection.read(queries.entry(sorts.polls, space, number));
    download(`space-${space}-poll-${number}.tally`, tallyProof(client.verifier, space, number, answer));
  };
  const mayClear = poll.convener === session.account && time >= poll.closes + (poll.ballots > 0n ? KEPT_MILLIS : 0n);
  return (
    <article class="poll" aria-label={`Poll ${number}`}>
      <Tally {...shown} />
      {time < poll.closes && <Ballot {...shown} />}
      {isWon(poll, time) && time < poll.closes + SEATING_MILLIS && <Seating {...shown} />}
      <Folded summary={`Who may vote: roll ${poll.roll}`}>
        <p>
          The poll was opened by <Who session={session} account={poll.convener} />.
        </p>
        <Streamed label="Voters" open={() => votersOf(client, space, poll.roll, once)}>
          {(account) => <Who session={session} account={account} />}
        </Streamed>
      </Folded>
      <Folded summary="Who has voted">
        <Streamed label="Ballots" open={() => ballotsOf(client, space, number, once)}>
          {({ account, choices }) => (
            <>
              <span class="grow">
                <Who session={session} account={account} />
              </span>{" "}
              <bdi>{choiceWords(shown, choices)}</bdi>
            </>
          )}
        </Streamed>
      </Folded>
      <Form button="Save the tally's proof" quiet onSubmit={save} />
      <small>It may show some members and ballots too.</small>
      {mayClear && (
        <ConfirmedForm
          button="Clear it"
          quiet
          review={() => ({
            title: "Clear this poll?",
            says: ["You get its room back. Then only saved proofs and the history show it."],
            button: "Yes, clear it",
            act: () => clearPoll(session.member, space, number, once),
          })}
        />
      )}
    </article>
  );
}

/** Seating a board voids the other elections, except later ones under the same bylaws. */
function Seating({ session, space, number, poll: { election } }: Shown) {
  const stands = async () => {
    if (!election) return false;
    const { connection } = session;
    const term = (await connection.read(queries.entry(sorts.bylaws, space, election.slate.treasury))).value?.term;
    if (term === undefined || term === election.term) return true;
    const seated = term - ((space + 1n) << 32n);
    if (seated < 0n || seated >= number) return false;
    const earlier = (await connection.read(queries.entry(sorts.polls, space, seated))).value?.election?.bylaws;
    return (["roll", "quorum", "seconds"] as const).every((part) => earlier?.[part] === election.bylaws[part]);
  };
  if (!useWatched(stands, [session.receipts]).value || !election) return null;
  const { slate } = election;
  return (
    <ConfirmedForm
      button="Seat them"
      review={() => ({
        title: `Seat ${slateWords(slate)}?`,
        says: [
          "The old officers' approvals end, and monthly payments wait until the new ones confirm them.",
          "The treasury's own keys end too, until they give it one.",
        ],
        button: "Yes, seat them",
        act: () => session.outbox.send({ kind: "seatBoard", space, poll: number, slate }),
      })}
    />
  );
}

const choiceWords = ({ poll }: Shown, choices: readonly bigint[]) =>
  choices.map((place) => `“${poll.question.options[Number(place)]}”`).join(", ") || "none of them";

function Ballot(shown: Shown) {
  const { session, space, number, poll } = shown;
  const { options, mostChoices } = poll.question;
  const own = queries.entry(sorts.ballots, space, { number, account: session.account });
  const reading = useWatched(() => session.connection.read(own), [session.receipts]).value;
  const { client, once } = session.connection;
  const mayVote = useWatched(() => isOnRoll(client, space, poll.roll, session.account, once)).value;
  const cast = reading?.value;
  const isBinding = session.access?.keys.some((key) => cast?.keyMark.every((byte, at) => byte === key[at]));
  const review = (choices: bigint[]): Question => ({
    title: (
      <>
        Vote for <bdi>{choiceWords(shown, choices)}</bdi>?
      </>
    ),
    says: [<Warning key="open">{OPEN_BALLOTS}</Warning>, "You cannot take it back, and nobody can erase it."],
    button: "Cast my ballot",
    act: () => session.outbox.send({ kind: "castBallot", space, poll: number, roll: poll.roll, choices }),
  });
  const reviewChosen = (_: unknown, data: FormData) => {
    const choices = data.getAll(`poll-${number}`).map((place) => BigInt(String(place)));
    if (choices.length === 0 || choices.length > mostChoices)
      throw new RangeError(`Choose ${mostChoices > 1n ? "up to " : ""}${counted(mostChoices, "option")}.`);
    return review(choices);
  };
  return (
    <>
      {cast && (
        <p class="notice good">
          You have voted for <bdi>{choiceWords(shown, cast.choices)}</bdi>.
          {!isBinding && " The device that did so is gone, so you may vote anew."}
        </p>
      )}
      {mayVote === false && <p>You are not on this poll's roll.</p>}
      {reading && mayVote && !isBinding && (
        <>
          <ConfirmedForm button="Vote" review={reviewChosen}>
            {options.map((option, place) => (
              <label key={option} class="option">
                <input type={mostChoices > 1n ? "checkbox" : "radio"} name={`poll-${number}`} value={place} />{" "}
                <bdi>{option}</bdi>
              </label>
            ))}
          </ConfirmedForm>
          <ConfirmedForm button="Abstain" quiet review={() => review([])} />
        </>
      )}
    </>
  );
}

/** A space's polls, the member's ballot in each, and who else has voted. */
import { useSignal } from "@preact/signals";
import { ballotsOf, type CheckedTally, clearPoll, isWon, queries, sorts, tallyProof, toHex } from "../../src/index.ts";
import { lastSeated, SEATING_MILLIS } from "../../src/polls.ts";
import { isOnRoll } from "../../src/space-polls.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { Card, download, Field, type Fields, Folded, Form, useWatched } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted, KEEP_THE_KEY, slateWords } from "../words.ts";
import { CallElection, Voters } from "./elections.tsx";
import { OPEN_BALLOTS, OpenPoll } from "./open-poll.tsx";
import { Who } from "./payee.tsx";
import { Streamed } from "./streamed.tsx";
import { Tally } from "./tally.tsx";

const NUMBERS_AT_ONCE = 20n;
const KEPT_MILLIS = 400n * 86_400_000n;

type Shown = CheckedTally & { readonly session: Session };

type InSpace = { readonly session: Session; readonly space: bigint };

export function Polls({ session, space, isIn, isOpen }: InSpace & { isIn: boolean; isOpen: boolean }) {
  const skipped = useSignal(0n);
  const look = async () => {
    const { value: count = 0n } = await session.connection.read(queries.entry(sorts.pollCount, space, true));
    const first = count > skipped.value + NUMBERS_AT_ONCE ? count - skipped.value - NUMBERS_AT_ONCE : 0n;
    const part = queries.entries(sorts.polls, space, first, Number(NUMBERS_AT_ONCE));
    return count > 0n ? { first, ...(await session.connection.read(part)) } : undefined;
  };
  const seen = useWatched(look, [space, skipped.value, session.receipts]).value;
  if (!seen && !isIn) return isOpen ? null : <OnePoll session={session} space={space} />;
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

/** A voter outside a space may read their own poll, but no list of polls. */
function OnePoll({ session, space }: InSpace) {
  const asked = useSignal<bigint | undefined>(undefined);
  const read = (number: bigint) => session.connection.read(queries.entry(sorts.polls, space, number));
  const look = async () => {
    const number = asked.value;
    return number === undefined ? undefined : { number, ...(await read(number)) };
  };
  const seen = useWatched(look, [space, asked.value, session.receipts]).value;
  const show = async (field: Fields) => {
    if (!/^\d{1,15}$/.test(field("poll"))) throw new RangeError("Give the poll's number, in digits.");
    const number = BigInt(field("poll"));
    if (!(await read(number)).value) throw new RangeError("This space has no poll with that number.");
    asked.value = number;
  };
  return (
    <Card title="Polls">
      <Form button="Show the poll" onSubmit={show}>
        <Field label="The poll's number" name="poll" hint="You can read a poll here if you are on its roll." />
      </Form>
      {seen?.value && (
        <>
          <p>{OPEN_BALLOTS}</p>
          <PollView
            key={String(seen.number)}
            session={session}
            space={space}
            number={seen.number}
            poll={seen.value}
            time={seen.time}
          />
        </>
      )}
    </Card>
  );
}

export function PollView(shown: Shown) {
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
      {poll.amendment?.bylaws?.space === space && (
        <Folded summary={`Who would vote in future: roll ${poll.amendment.bylaws.roll}`}>
          <Voters session={session} space={space} roll={poll.amendment.bylaws.roll} />
        </Folded>
      )}
      <Folded summary={`Who may vote: roll ${poll.roll}`}>
        <p>
          The poll was opened by <Who session={session} account={poll.convener} />.
        </p>
        <Voters session={session} space={space} roll={poll.roll} />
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

/** Seating a board voids the elections that were called before it. */
function Seating({ session, space, number, poll: { election, turn } }: Shown) {
  const look = async () => {
    const { connection } = session;
    const constitution =
      election && (await connection.read(queries.entry(sorts.bylaws, space, election.slate.treasury))).value;
    if (!constitution) return "stands";
    const seated = lastSeated(constitution);
    if (seated?.space === space && seated.poll === number) return "seated";
    if (turn > 0n) return turn > (constitution.agenda?.settled ?? 0n) ? "stands" : "void";
    // One from before version 4 is void too if an earlier one under other bylaws has been seated.
    if (constitution.term === election.term) return "stands";
    if (seated?.space !== space || seated.poll > number) return "void";
    const earlier = (await connection.read(queries.entry(sorts.polls, space, seated.poll))).value?.election?.bylaws;
    return (["roll", "quorum", "seconds"] as const).every((part) => earlier?.[part] === election.bylaws[part])
      ? "stands"
      : "void";
  };
  const standing = useWatched(look, [session.receipts]).value;
  if (!standing || !election) return null;
  if (standing !== "stands")
    return <p>{standing === "seated" ? "They have been seated." : "Another election has been seated since."}</p>;
  const { slate } = election;
  return (
    <ConfirmedForm
      button="Seat them"
      review={() => ({
        title: `Seat ${slateWords(slate)}?`,
        says: [
          "The old officers' approvals end, and monthly payments wait until the new ones confirm them.",
          "The treasury's own keys end too, until they give it one.",
          KEEP_THE_KEY,
        ],
        button: "Yes, seat them",
        act: () => session.outbox.send({ kind: "seatBoard", space, poll: number, slate }),
      })}
    />
  );
}

export const choiceWords = ({ poll }: Pick<Shown, "poll">, choices: readonly bigint[]) =>
  choices.map((place) => `“${poll.question.options[Number(place)]}”`).join(", ") || "none of them";

function Ballot(shown: Shown) {
  const { session, space, number, poll } = shown;
  const { options, mostChoices } = poll.question;
  const own = queries.entry(sorts.ballots, space, { number, account: session.account });
  const reading = useWatched(() => session.connection.read(own), [session.receipts]).value;
  const { client, once } = session.connection;
  const mayVote = useWatched(() => isOnRoll(client, space, poll.roll, session.account, once)).value;
  const cast = reading?.value;
  const canReplace = session.connection.version >= 4n;
  const review = (choices: bigint[]): Question => ({
    title: (
      <>
        Vote for <bdi>{choiceWords(shown, choices)}</bdi>?
      </>
    ),
    says: [
      <Warning key="open">{OPEN_BALLOTS}</Warning>,
      cast && `It replaces your vote for ${choiceWords(shown, cast.choices)}.`,
      canReplace
        ? "You can change it until the poll closes, but not withdraw it. The history keeps each ballot."
        : "Nobody can erase it.",
    ],
    button: "Cast my ballot",
    act: () =>
      session.outbox.send({
        kind: "castBallot",
        space,
        poll: number,
        roll: poll.roll,
        choices,
        ...(cast && { replaces: cast.mark }),
      }),
  });
  const reviewChosen = (_: unknown, data: FormData) => {
    const choices = data.getAll(`poll-${number}`).map((place) => BigInt(String(place)));
    if (choices.length === 0 || choices.length > mostChoices)
      throw new RangeError(`Choose ${mostChoices > 1n ? "up to " : ""}${counted(mostChoices, "option")}.`);
    return review(choices);
  };
  const choosing = (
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
  );
  return (
    <>
      {cast && (
        <p class="notice good">
          You have voted for <bdi>{choiceWords(shown, cast.choices)}</bdi>.
        </p>
      )}
      {mayVote === false && <p>You are not on this poll's roll.</p>}
      {reading && mayVote && !cast && choosing}
      {mayVote && cast && canReplace && (
        <Folded key={toHex(cast.mark)} summary="Change my vote">
          {choosing}
        </Folded>
      )}
    </>
  );
}

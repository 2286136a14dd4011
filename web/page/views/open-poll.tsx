/** Drawing up a roll, and putting a question to it. */
import {
  AlreadyWaiting,
  drawRoll,
  entriesOf,
  equal,
  type Poll,
  PollQuestion,
  queries,
  type Sort,
  sorts,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { accountsIn, Choice, Field, type Fields, wholeNumber } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted, when } from "../words.ts";

export const OPEN_BALLOTS =
  "Ballots are not secret. Whoever can read this space, and every operator, sees how each account has voted.";

const VOTERS = ["This space's members", "My co-op's members"];
const HOURS: Record<string, bigint> = { "7 days": 168n, "1 hour": 1n, "1 day": 24n, "3 days": 72n, "30 days": 720n };

/** A form that is sent again has another roll and another closing time, so the outbox would not know it. */
async function requireNew(session: Session, space: bigint, question: Poll["question"]): Promise<void> {
  const { client, once } = session.connection;
  const isSame = (other: Poll["question"]) => equal(PollQuestion.encode(other), PollQuestion.encode(question));
  const waiting = session.outbox
    .stored()
    .find(({ operation }) => operation.kind === "openPoll" && operation.space === space && isSame(operation.question));
  if (waiting) throw new AlreadyWaiting(waiting);
  const { time } = await session.connection.read(queries.space(space));
  for await (const { key, value: poll } of entriesOf(client, sorts.polls, space, once)) {
    if (poll.convener === session.account && time < poll.closes && isSame(poll.question))
      throw new RangeError(`You have opened that already, as poll ${key}, and it is still open.`);
  }
}

export function OpenPoll({ session, space }: { session: Session; space: bigint }) {
  const { client, once } = session.connection;
  const votersIn = async (field: Fields) => {
    const [sort, owner]: [Sort<bigint, unknown>, bigint] =
      field("voters") === VOTERS[0]
        ? [sorts.members, space]
        : [sorts.accounts, (await session.read(session.account)).record.coop];
    const accounts = new Set<bigint>();
    for await (const { key } of entriesOf(client, sort, owner, once)) accounts.add(key);
    for (const account of accountsIn(field("without"))) accounts.delete(account);
    return accounts;
  };
  const review = async (field: Fields): Promise<Question> => {
    const options = field("options")
      .split("\n")
      .map((line) => line.trim())
      .filter(Boolean);
    const question = {
      text: field("question"),
      options,
      mostChoices: wholeNumber(field("most"), "The number of choices"),
    };
    // It throws now, and not once the roll is published.
    PollQuestion.encode(question);
    await requireNew(session, space, question);
    const [quorum, accounts] = [wholeNumber(field("quorum"), "The number of ballots"), await votersIn(field)];
    if (quorum > accounts.size) throw new RangeError(`There would be only ${counted(accounts.size, "voter")}.`);
    const { time } = await session.connection.read(queries.space(space));
    const closes = time + (HOURS[field("length")] as bigint) * 3_600_000n;
    let roll: bigint | undefined;
    return {
      title: "Open this poll?",
      says: [
        <p key="question" class="words" dir="auto">
          {question.text}
        </p>,
        `It closes at ${when(closes)}, or later if the network stands still meanwhile. Its roll is fixed now, from ${counted(accounts.size, "account")}, without treasuries and open invitations.`,
        <Warning key="open">{OPEN_BALLOTS} The question can never be erased.</Warning>,
      ],
      button: "Yes, open it",
      async act() {
        await requireNew(session, space, question);
        roll ??= await drawRoll(session.member, space, accounts, once);
        await session.outbox.send({ kind: "openPoll", space, roll, question, quorum, closes });
      },
    };
  };
  return (
    <ConfirmedForm button="Review the poll" review={review}>
      <Field label="The question" name="question" />
      <Field label="The options" name="options" rows={3} initial={"Yes\nNo"} hint="One on each line." />
      <Choice label="Who votes" name="voters" options={VOTERS} />
      <Field label="Leave out" name="without" optional hint="Accounts that are no member's own, such as a till's." />
      <div class="pair">
        <Field label="Choices for each" name="most" initial="1" />
        <Field label="Ballots needed" name="quorum" />
      </div>
      <Choice label="Open for" name="length" options={Object.keys(HOURS)} />
    </ConfirmedForm>
  );
}

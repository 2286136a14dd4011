/** Where a poll stands. */
import { type CheckedTally, isWon } from "../../src/index.ts";
import { counted, figure, slateWords, when } from "../words.ts";

function standingOf({ poll, time }: CheckedTally): string {
  if (time < poll.closes) return `Open until ${when(poll.closes)}, so this is not final.`;
  const result = poll.election ? ` The slate has ${isWon(poll, time) ? "won" : "lost"}.` : "";
  return `Closed ${poll.closes === poll.announced ? "at" : "no earlier than"} ${when(poll.announced)}, ${poll.ballots >= poll.quorum ? "with" : "without"} its quorum.${result}`;
}

export function Tally(tally: CheckedTally) {
  const { question, election, votes, ballots, voters, quorum } = tally.poll;
  return (
    <>
      <h3>
        {election ? "Election" : "Poll"} {String(tally.number)}
      </h3>
      <p class="words" dir="auto">
        {question.text}
      </p>
      {election && <p class="notice">This hands the money to {slateWords(election.slate)}.</p>}
      <ul class="lines" aria-label="Tally">
        {question.options.map((option, place) => (
          <li key={option}>
            <bdi class="grow">{option}</bdi> <strong>{figure(votes[place] ?? 0n)}</strong>
          </li>
        ))}
      </ul>
      <p>
        {counted(ballots, "ballot")} from {counted(voters, "voter")}; it needs {figure(quorum)}. {standingOf(tally)}
      </p>
    </>
  );
}

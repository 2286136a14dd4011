/** Where a poll stands. */
import { accountName, type CheckedTally, isVotedDown, isWon } from "../../src/index.ts";
import { bylawsWords, counted, figure, slateWords, when } from "../words.ts";
import { EVERY_OFFICER_IS_NEEDED, needsEveryOfficer } from "./trustees.tsx";

function standingOf({ poll, time }: CheckedTally): string {
  if (time < poll.closes) return `Open until ${when(poll.closes)}, so this is not final.`;
  const closed = `Closed ${poll.closes === poll.announced ? "at" : "no earlier than"} ${when(poll.announced)}`;
  if (poll.amendment) return `${closed}. It was ${isVotedDown(poll, time) ? "" : "not "}voted down.`;
  const result = poll.election ? ` The slate has ${isWon(poll, time) ? "won" : "lost"}.` : "";
  return `${closed}, ${poll.ballots >= poll.quorum ? "with" : "without"} its quorum.${result}`;
}

export function Tally(tally: CheckedTally) {
  const { question, election, amendment, votes, ballots, voters, quorum } = tally.poll;
  return (
    <>
      <h3>
        {election ? "Election" : amendment ? "Amendment" : "Poll"} {String(tally.number)}
      </h3>
      <p class="words" dir="auto">
        {question.text}
      </p>
      {election && <p class="notice">This hands the money to {slateWords(election.slate)}.</p>}
      {election && needsEveryOfficer(election.slate.board) && <p class="notice bad">{EVERY_OFFICER_IS_NEEDED}</p>}
      {amendment && (
        <p class="notice">
          The officers want the treasury {accountName(amendment.treasury)} to {bylawsWords(amendment.bylaws)}. That
          passes unless more vote against it than for it.
        </p>
      )}
      <ul class="lines" aria-label="Tally">
        {question.options.map((option, place) => (
          <li key={option}>
            <bdi class="grow">{option}</bdi> <strong>{figure(votes[place] ?? 0n)}</strong>
          </li>
        ))}
      </ul>
      <p>
        {counted(ballots, "ballot")} from {counted(voters, "voter")}
        {amendment ? "" : `; it needs ${figure(quorum)}`}. {standingOf(tally)}
      </p>
    </>
  );
}

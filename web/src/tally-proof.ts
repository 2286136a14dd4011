/** A poll and its tally, as a file that anyone can check offline. */
import { EpochChange, Genesis } from "./blocks.ts";
import type { Poll } from "./polls.ts";
import { Answer, queries } from "./queries.ts";
import { sorts } from "./sorts.ts";
import { prove } from "./unproved.ts";
import type { Verifier } from "./verifier.ts";
import { decode, list, Reader, record, text, varint, where } from "./wire.ts";

const LABEL = "commons/tally/1";

const TallyFile = record({
  label: where(text, (label) => label === LABEL, "it does not begin as a tally does"),
  genesis: Genesis,
  changes: list(EpochChange),
  space: varint,
  number: varint,
  answer: Answer,
});

export interface CheckedTally {
  readonly space: bigint;
  readonly number: bigint;
  readonly poll: Poll;
  /** Of its block. Before the poll closes, the tally is not final. */
  readonly time: bigint;
}

export const isTallyProof = (file: Uint8Array) => new Reader(file).skips(text.encode(LABEL));

/**
 * It also shows what shares a page of the space's tree with the poll, such as some of its members and ballots.
 * @param answer of a reading of `queries.entry(sorts.polls, space, number)`
 */
export const tallyProof = (verifier: Verifier, space: bigint, number: bigint, answer: Answer) =>
  TallyFile.encode({ label: LABEL, ...verifier.lineage(answer.anchor.header.epoch), space, number, answer });

export async function checkTallyProof(verifier: Verifier, file: Uint8Array): Promise<CheckedTally> {
  const { genesis, changes, space, number, answer } = decode(TallyFile, file);
  await verifier.checkLineage({ genesis, changes }, answer.anchor.header.epoch);
  const { value: poll, time } = verifier.checkAnswer(
    queries.entry(sorts.polls, space, number),
    answer.proof,
    answer.anchor,
    0n,
  );
  prove(poll, "state", "there is no such poll");
  return { space, number, poll, time };
}

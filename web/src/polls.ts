/** Rolls, polls and ballots, as the ledger holds them. */
import { Board, Bylaws } from "./access.ts";
import { KeyNumber } from "./tree.ts";
import {
  choice,
  type Decoded,
  fixed,
  flag,
  list,
  mapped,
  optional,
  record,
  textOfUpTo,
  trailing,
  varint,
  where,
} from "./wire.ts";

export const ROLL_PART = 1_024;
/** So many accounts share an entry of a roll. */
export const ROLL_PAGE = 512n;
const MAX_OPTIONS = 32;

const ascend = (numbers: readonly bigint[]) => numbers.every((number, at) => number > (numbers[at - 1] ?? -1n));

export const RollPart = where(
  list(varint, ROLL_PART),
  (accounts) => accounts.length <= ROLL_PART && ascend(accounts),
  "a part of a roll has at most 1,024 accounts, ascending",
);

/** Places among the options, from 0. With none the voter abstains. */
export const Choices = where(
  list(varint, MAX_OPTIONS),
  (places) => ascend([...places, BigInt(MAX_OPTIONS)]),
  "a ballot's choices must ascend, and be among the options",
);

export const PollQuestion = where(
  record({
    text: textOfUpTo(1_000, "a question"),
    options: where(
      list(textOfUpTo(100, "an option"), MAX_OPTIONS),
      (all) => all.length >= 2 && all.length <= MAX_OPTIONS && new Set(all).size === all.length,
      `a poll needs 2 to ${MAX_OPTIONS} different options`,
    ),
    mostChoices: varint,
  }),
  ({ options, mostChoices }) => mostChoices >= 1n && mostChoices <= options.length,
  "a ballot may choose from one of the options to all",
);

export const Slate = where(
  record({ treasury: varint, board: Board }),
  ({ treasury, board }) => board.areOfficers && board.trustees.every(({ account }) => account !== treasury),
  "a slate is of officers, and the treasury is none of them",
);
export type Slate = Decoded<typeof Slate>;

export const Roll = record({
  keeper: varint,
  stage: choice(["drawing", "fixed", "clearing"]),
  size: varint,
  uses: varint,
});
export type Roll = Decoded<typeof Roll>;

const StoredPoll = record({
  convener: varint,
  roll: varint,
  voters: varint,
  question: PollQuestion,
  quorum: varint,
  closes: varint,
  election: optional(record({ slate: Slate, bylaws: Bylaws, term: varint })),
  ballots: varint,
  votes: list(varint, MAX_OPTIONS),
  isClearing: flag,
  announced: trailing(varint),
});

/**
 * `votes` are for each option, and final in any reading whose time is `closes` or later. It was `announced` to close at that time, and
 * each stall since has added to `closes`, even after the close.
 */
export const Poll = mapped(
  StoredPoll,
  (stored) => ({ ...stored, announced: stored.announced ?? stored.closes }),
  (poll) => ({ ...poll, announced: poll.announced === poll.closes ? undefined : poll.announced }),
);
export type Poll = Decoded<typeof Poll>;

export const pollPutOff = (poll: Poll, millis: bigint): Poll => ({ ...poll, closes: poll.closes + millis });

/** Abstentions count against a slate. */
export const isWon = ({ election, closes, quorum, ballots, votes: [inFavour = 0n] }: Poll, time: bigint) =>
  election !== undefined && time >= closes && ballots >= quorum && 2n * inFavour > ballots;

export const Constitution = record({ bylaws: optional(Bylaws), term: varint, busyUntil: varint, notBefore: varint });
export type Constitution = Decoded<typeof Constitution>;

/** Zero is no deadline. */
export const constitutionPutOff = ({ busyUntil, notBefore, ...rest }: Constitution, millis: bigint): Constitution => ({
  ...rest,
  busyUntil: busyUntil && busyUntil + millis,
  notBefore: notBefore && notBefore + millis,
});

/** A poll and a voter; or a roll, and the first account of a page of it. */
export const PollKey = record({ number: KeyNumber, account: KeyNumber });
export type PollKey = Decoded<typeof PollKey>;

export const BallotPaper = record({ choices: Choices, keyMark: fixed(8) });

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
/** For so long a won election can be seated, or an amendment adopted. */
export const SEATING_MILLIS = 14n * 86_400_000n;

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

/** Officers ask the roll that elects them for other bylaws, or for none. */
const Amendment = record({ treasury: varint, bylaws: optional(Bylaws) });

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
  additions: trailing(record({ announced: varint, turn: varint, amendment: optional(Amendment) })),
});

/**
 * `votes` are for each option, and final in any reading whose time is `closes` or later. It was `announced` to close at that time, and
 * each stall since has added to `closes`, even after the close. An election's `turn` is 0 if it was called before version 4.
 */
export const Poll = mapped(
  StoredPoll,
  ({ additions, ...rest }) => ({
    ...rest,
    ...(additions ?? { announced: rest.closes, turn: 0n, amendment: undefined }),
  }),
  ({ announced, turn, amendment, ...rest }) => ({
    ...rest,
    additions: announced !== rest.closes || turn > 0n || amendment ? { announced, turn, amendment } : undefined,
  }),
);
export type Poll = Decoded<typeof Poll>;

export const pollPutOff = (poll: Poll, millis: bigint): Poll => ({ ...poll, closes: poll.closes + millis });

/** Abstentions count against a slate. */
export const isWon = ({ election, closes, quorum, ballots, votes: [inFavour = 0n] }: Poll, time: bigint) =>
  election !== undefined && time >= closes && ballots >= quorum && 2n * inFavour > ballots;

/** An amendment passes unless more vote against it than for it. */
export const isVotedDown = ({ amendment, closes, votes: [inFavour = 0n, against = 0n] }: Poll, time: bigint) =>
  amendment !== undefined && time >= closes && against > inFavour;

/**
 * Elections up to the turn `settled` can no longer be seated. Unless its poll votes the `amendment` down, an officer can adopt it for 14
 * days from `due`.
 */
const Agenda = record({
  called: varint,
  settled: varint,
  amendment: optional(record({ poll: varint, bylaws: optional(Bylaws), closes: varint, due: varint })),
});

export const Constitution = record({
  bylaws: optional(Bylaws),
  term: varint,
  busyUntil: varint,
  notBefore: varint,
  agenda: trailing(Agenda),
});
export type Constitution = Decoded<typeof Constitution>;

/** Whether an election may yet be seated. The constitution does not know of one that is lost. */
export const isContested = ({ busyUntil, agenda }: Constitution, time: bigint) =>
  time < busyUntil && (!agenda?.called || agenda.settled < agenda.called);

/** The poll that a term names, or the `created` of an amendment's outcome. */
export const pollOfTerm = (term = 0n) =>
  term >> 32n > 0n ? { space: (term >> 32n) - 1n, poll: BigInt.asUintN(32, term) } : undefined;

/** The election whose slate was last seated. */
export const lastSeated = ({ term }: Constitution) => pollOfTerm(term);

/** Zero is no deadline. */
export function constitutionPutOff(
  { busyUntil, notBefore, agenda, ...rest }: Constitution,
  millis: bigint,
): Constitution {
  const asked = agenda?.amendment;
  const amendment = asked && { ...asked, closes: asked.closes + millis, due: asked.due + millis };
  return {
    ...rest,
    busyUntil: busyUntil && busyUntil + millis,
    notBefore: notBefore && notBefore + millis,
    agenda: agenda && { ...agenda, amendment },
  };
}

/** A poll and a voter; or a roll, and the first account of a page of it. */
export const PollKey = record({ number: KeyNumber, account: KeyNumber });
export type PollKey = Decoded<typeof PollKey>;

export const BallotMark = fixed(8);
export const BallotPaper = record({ choices: Choices, mark: BallotMark });

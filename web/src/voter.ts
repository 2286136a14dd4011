/** Whether the ledger would take a key's vote or change of keys, and with what result (docs/MEMBERS.md). */
import {
  type Access,
  awaitsKey,
  Board,
  carrying,
  empowers,
  hasKey,
  isAlone,
  isLocked,
  isOffered,
  isSameRun,
  keeps,
  locks,
  type Mandate,
  type Motion,
  mandateCalled,
  nameOf,
  openMonths,
  takesBack,
  votingKey,
} from "./access.ts";
import { cast, type Electorate, isFor, serves, trusteeOf } from "./ballot.ts";
import { knownOf, mayHavePaidInVersion2, wouldPayAgainInVersion1 } from "./collected.ts";
import type { Verdict } from "./outcome.ts";
import { isSameName } from "./payment-name.ts";
import type { Account, AccountCard } from "./state.ts";
import { equal } from "./wire.ts";

const MAX_KEYS = 8;
const MAX_MANDATES = 16;
const MAX_VOTES_OF_OFFICER = 4;

export interface Party {
  readonly number: bigint;
  readonly account: AccountCard & Pick<Account, "collected">;
  readonly access: Access;
}

export interface Voter extends Party {
  readonly key: Uint8Array;
}

/** @param isRotation whether the new key replaces the one that signs */
export function changeKeys({ account, access, key }: Voter, added: Uint8Array, isRotation: boolean): Access | Verdict {
  if (isOffered(access) && isRotation && hasKey(access, key) && !account.frozen)
    return { ...access, keys: [added], votes: [], pending: undefined };
  if (account.frozen || !empowers(access, key) || access.board.areOfficers) return "no vote";
  if (access.votes.length > 0) return "vote open";
  const keys = isRotation ? access.keys.map((each) => (equal(each, key) ? added : each)) : [...access.keys, added];
  const fits = keys.length <= MAX_KEYS && keys.filter((each) => equal(each, added)).length === 1;
  return fits ? { ...access, keys } : "unfit change";
}

export function vote(electorate: Electorate, signer: Voter, ward: Party, motion: Motion): Access | Verdict {
  const place =
    signer.number === ward.number
      ? placeAsOwner(signer, motion, electorate.version)
      : placeAsTrustee(electorate, signer, ward.access, motion);
  const maySpend = !signer.account.frozen && empowers(signer.access, signer.key);
  if (place < 0 || isOffered(signer.access) || (isOfMandate(motion) && !maySpend)) return "no vote";
  const trustee = trusteeOf(ward.access, { voter: BigInt(place) });
  if (trustee && !serves(electorate, trustee) && !isOpenToFormerTrustees(electorate, ward.access, motion))
    return "no vote";
  const verdict = comesLate(ward.access, motion, electorate.version)
    ? "unfit change"
    : check(electorate, signer, ward, motion);
  if (verdict !== "done") return verdict;
  const voter = BigInt(place);
  if (
    motion.kind === "withdraw" &&
    motion.only &&
    !ward.access.votes.some((own) => own.voter === voter && takesBack(motion, own.motion))
  )
    return "unfit change";
  const named = trustee?.key;
  const isNoted = named
    ? !equal(named, signer.key)
    : electorate.version > 1n &&
      motion.kind === "revoke" &&
      hasKey(ward.access, motion.key) &&
      !equal(motion.key, signer.key);
  const voted = cast(electorate, ward.access, {
    voter,
    motion,
    laterKey: isNoted ? signer.key : undefined,
  });
  const backed = voted.votes.filter((each) => each.voter === voter && each.motion.kind !== "halt");
  const isOfKeys = backed.some((each) => each.motion.kind === "keepOnly" || each.motion.kind === "revoke");
  return backed.length > MAX_VOTES_OF_OFFICER + Number(isOfKeys) ? "unfit change" : voted;
}

/** Officers who approve the same payments agree, however each spells them. The first one's motion stands for all. */
export const asMoved = ({ votes }: Access, asked: Motion): Motion =>
  votes.find(
    ({ motion }) => motion.kind === "grant" && asked.kind === "grant" && haveSameTerms(motion.mandate, asked.mandate),
  )?.motion ?? asked;

function haveSameTerms(one: Mandate, other: Mandate): boolean {
  if (one.kind === "departure") return other.kind === "departure" && one.coop === other.coop;
  if (one.kind === "reader") return other.kind === "reader" && one.reader === other.reader;
  if (one.kind === "allowance")
    return (
      other.kind === "allowance" &&
      isSameName(one.name, other.name) &&
      one.bookkeeper === other.bookkeeper &&
      one.credits === other.credits
    );
  if (one.kind === "forRun")
    return other.kind === "forRun" && isSameRun(one.run, other.run) && one.credits === other.credits;
  return (
    other.kind === "monthly" &&
    isSameName(one.name, other.name) &&
    !one.held === !other.held &&
    (["recipient", "amount", "nextMonth"] as const).every((term) => one[term] === other[term])
  );
}

const isOfMandate = ({ kind }: Motion) => kind === "grant" || kind === "cancel";

function placeAsOwner({ account, access, key }: Voter, motion: Motion, version: bigint): number {
  const place = access.keys.findIndex((each) => equal(each, key));
  const isFirstObjection =
    motion.kind === "halt" &&
    !isAlone(access) &&
    !access.votes.some((cast) => Number(cast.voter) === place && (version < 3n || cast.motion.kind === "halt"));
  return access.board.areOfficers || (account.frozen && !isFirstObjection) ? -1 : place;
}

function placeAsTrustee(
  electorate: Electorate,
  { number, access: own, key }: Voter,
  ward: Access,
  motion: Motion,
): number {
  const { trustees, areOfficers } = ward.board;
  const named = trustees.find(({ account }) => account === number);
  if (!named || !keeps(own, key) || (!areOfficers && isOfMandate(motion))) return -1;
  if (serves(electorate, named) && !equal(votingKey(own, named.key), key)) return -1;
  const lockers = ward.votes
    .filter((each) => (electorate.version === 1n ? each.motion.kind === "halt" : locks(ward, each)))
    .flatMap((each) => trusteeOf(ward, each)?.key ?? []);
  const removesALocker = motion.kind === "revoke" && hasKey({ keys: lockers }, motion.key);
  return !isLocked(own) || !areOfficers || removesALocker ? ward.keys.length + trustees.indexOf(named) : -1;
}

/** They may withdraw, and help to replace a board that has no quorum left. */
function isOpenToFormerTrustees(electorate: Electorate, ward: Access, motion: Motion): boolean {
  const { trustees, areOfficers, quorum } = ward.board;
  const isOwners = ward.votes.some((each) => !trusteeOf(ward, each) && isFor(motion)(each));
  const isStranded = trustees.filter((each) => serves(electorate, each)).length < quorum;
  return motion.kind === "withdraw" || (motion.kind === "appoint" && (areOfficers || isOwners) && isStranded);
}

function comesLate(access: Access, motion: Motion, version: bigint): boolean {
  const isOnlyKey = motion.kind === "keepOnly" && access.keys.length === 1 && hasKey(access, motion.key);
  const isSameBoard = motion.kind === "appoint" && equal(Board.encode(motion.board), Board.encode(access.board));
  if (access.board.areOfficers)
    return ((isOnlyKey && version > 1n) || (isSameBoard && version >= 3n)) && !isLocked(access);
  const changesNothing =
    motion.kind === "appoint"
      ? isSameBoard
      : isOnlyKey && carrying(access, motion).mandates.every((each) => access.mandates.includes(each));
  return changesNothing && !isAlone(access) && access.votes.length === 0;
}

function check(electorate: Electorate, signer: Voter, ward: Party, motion: Motion): Verdict {
  const { access } = ward;
  const { trustees, areOfficers } = access.board;
  const old = electorate.version === 1n && checkInVersion1(electorate, signer, ward, motion);
  if (old) return old;
  switch (motion.kind) {
    case "appoint": {
      if (awaitsKey(access) && !motion.board.areOfficers) return "unfit change";
      const mayServe = ({ account, key }: Board["trustees"][number]) =>
        account !== ward.number &&
        (trustees.some((seated) => seated.account === account && equal(seated.key, key)) ||
          hasKey({ keys: electorate.accessOf(account)?.keys.slice(0, 1) ?? [] }, key));
      return fitIf(access.votes.some(isFor(motion)) || motion.board.trustees.every(mayServe));
    }
    case "grant":
      return checkGrant(signer, ward, motion.mandate, electorate);
    case "cancel":
      return mandateCalled(access, motion.name) ? "done" : "no mandate";
    case "revoke":
      return fitIf(
        hasKey(access, motion.key)
          ? access.keys.length > 1
          : trustees.some(({ key }) => equal(key, motion.key)) &&
              carrying(access, motion).board.areOfficers === areOfficers,
      );
    case "pay":
    case "payDebt":
    case "claim":
    case "rent":
    case "escrow":
    case "bylaws":
    case "lapse":
      return "unfit change";
    case "keepOnly":
    case "halt":
    case "withdraw":
      return "done";
  }
}

/** Where that differs: a name is as it is spelt, and a trustee can be named with any of their keys. */
function checkInVersion1(electorate: Electorate, signer: Voter, ward: Party, motion: Motion): Verdict | undefined {
  const { access } = ward;
  const has = (name: string) => access.mandates.some((each) => nameOf(each) === name);
  if (motion.kind === "appoint")
    return fitIf(motion.board.trustees.every((each) => each.account !== ward.number && serves(electorate, each)));
  if (motion.kind === "cancel") return has(motion.name) ? "done" : "no mandate";
  if (motion.kind !== "grant") return undefined;
  const { mandate } = motion;
  if (has(nameOf(mandate))) return "mandate exists";
  if (mandate.kind === "monthly" && wouldPayAgainInVersion1(ward.account, mandate, electorate.time)) return "not due";
  const isOwn = access.board.areOfficers
    ? hasKey(access, mandate.key)
    : mandate.kind === "monthly" && equal(mandate.key, signer.key);
  return fitIf(isOwn && access.mandates.length < MAX_MANDATES);
}

function checkGrant({ key }: Voter, ward: Party, mandate: Mandate, { time, version }: Electorate): Verdict {
  const { board, mandates } = ward.access;
  const replaced = mandateCalled(ward.access, nameOf(mandate));
  if (replaced && !(replaced.kind === "monthly" && replaced.held)) return "mandate exists";
  const hasRoom = replaced !== undefined || mandates.length < MAX_MANDATES;
  if (mandate.kind !== "monthly")
    return fitIf(hasRoom && (board.areOfficers || (mandate.kind === "departure" && equal(mandate.key, key))));
  const due = openMonths(time).filter((month) => mandate.nextMonth <= month);
  if (version < 3n && due.some((month) => mayHavePaidInVersion2(ward.account, ward.access, mandate, month)))
    return "not due";
  const known = due.map((month) => knownOf(ward.account, ward.access, mandate, month));
  if (known.includes("settled")) return "not due";
  if (known.includes("unknown")) return "cannot tell";
  return fitIf(hasRoom && !mandate.held && (board.areOfficers || equal(mandate.key, key)));
}

const fitIf = (fits: boolean): Verdict => (fits ? "done" : "unfit change");

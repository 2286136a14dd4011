/** What the votes on an account add up to (docs/MEMBERS.md). The ledger decides; this is for forecasts. */
import {
  type Access,
  carrying,
  empowers,
  hasKey,
  isAlone,
  isSameMotion,
  keeps,
  type Motion,
  takesBack,
  type Vote,
} from "./access.ts";
import { concat, equal } from "./wire.ts";

/** The other accounts, at one block time. */
export interface Electorate {
  readonly time: bigint;
  /** Of the protocol. */
  readonly version: bigint;
  accessOf(account: bigint): Access | undefined;
}

/** The access after this vote, which has been found to be in order. */
export function cast(electorate: Electorate, before: Access, vote: Vote): Access {
  const { motion } = vote;
  if (needsNobodyElse(before, vote)) return carrying(before, motion);
  const standing = before.votes.filter(whoseKey(electorate, before, hasKey));
  const isReplaced = (old: Vote) =>
    motion.kind === "withdraw" ? takesBack(motion, old.motion) : !before.board.areOfficers || isFor(motion)(old);
  const votes = standing.filter((old) => old.voter !== vote.voter || !isReplaced(old));
  if (motion.kind !== "withdraw") votes.push(vote);
  const voted: Access = { ...before, votes, pending: undefined, pause: undefined };
  const counts = whoseKey(electorate, before, keeps);
  if (before.board.areOfficers) {
    const isCarried = motion.kind !== "halt" && support(voted, motion, counts) >= before.board.quorum;
    return isCarried ? carrying({ ...voted, votes: votes.filter((each) => !isFor(motion)(each)) }, motion) : voted;
  }
  const leader = votes.find(
    (each) => each.motion.kind !== "halt" && leads(electorate, voted, each.motion, counts),
  )?.motion;
  if (!leader) return voted;
  const hasSameHeir = equal(concat(...carrying(before, leader).keys), concat(...carrying(voted, leader).keys));
  const { pending, pause, board } = hasSameHeir ? before : voted;
  const whole = pending && isFor(leader)(pending) ? pending.due : electorate.time + 1000n * board.delaySeconds;
  const resumes =
    pause &&
    isFor(leader)(pause) &&
    standing.length === before.votes.length &&
    votes.filter(isFor(leader)).every(whoseKey(electorate, before, empowers));
  const resumed = resumes ? electorate.time + pause.left : whole;
  return { ...voted, pending: { motion: leader, due: resumed < whole ? resumed : whole } };
}

export const isFor = (motion: Motion) => (vote: { readonly motion: Motion }) => isSameMotion(vote.motion, motion);

/** None for one of the account's own keys. */
export const trusteeOf = ({ keys, board }: Access, { voter }: Pick<Vote, "voter">) =>
  board.trustees[Number(voter) - keys.length];

/** Under version 1, an office ends with the key that was named. */
export const serves = (electorate: Electorate, { account, key }: Access["board"]["trustees"][number]) =>
  electorate.version > 1n || hasKey(electorate.accessOf(account) ?? { keys: [] }, key);

/** Passes the account's own votes, and those of trustees whose keys stand so in their own accounts. */
const whoseKey = (electorate: Electorate, ward: Access, stands: typeof keeps) => (vote: Vote) => {
  const trustee = trusteeOf(ward, vote);
  const own = trustee && electorate.accessOf(trustee.account);
  return !trustee || (own !== undefined && stands(own, vote.laterKey ?? trustee.key));
};

function needsNobodyElse(access: Access, { voter, motion }: Vote): boolean {
  if (motion.kind === "cancel") return true;
  const ownKey = access.keys[Number(voter)];
  if (!ownKey || motion.kind === "halt" || motion.kind === "withdraw") return false;
  const resigns = motion.kind === "revoke" && equal(motion.key, ownKey) && access.votes.length === 0;
  return isAlone(access) || resigns || (motion.kind === "grant" && motion.mandate.kind !== "departure");
}

function leads(electorate: Electorate, access: Access, motion: Motion, counts: (vote: Vote) => boolean): boolean {
  const backing = support(access, motion, counts);
  const hasQuorum = backing >= access.board.quorum;
  const rivals = access.votes.filter((vote) => !isFor(motion)(vote));
  const ownerVotes = access.votes.some((vote) => !trusteeOf(access, vote));
  if (rivals.length === 0) return ownerVotes || hasQuorum;
  const voters = access.board.trustees.filter(
    (each) => serves(electorate, each) || access.votes.some((vote) => trusteeOf(access, vote) === each),
  );
  const isMajority = 2 * backing > voters.length + Number(ownerVotes);
  return hasQuorum && isMajority && rivals.every((rival) => support(access, rival.motion, () => true) < backing);
}

/** The account's own keys count as one between them. */
function support(access: Access, motion: Motion, counts: (vote: Vote) => boolean): number {
  const backers = access.votes.filter(isFor(motion)).filter(counts);
  return new Set(backers.map((vote) => trusteeOf(access, vote)?.account)).size;
}

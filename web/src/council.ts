/** The seats and their operators' votes (PROTOCOL.md, "The council"). */
import { partsOf } from "./actions.ts";
import { supermajority } from "./blocks.ts";
import { Key } from "./crypto.ts";
import { type Governance, Proposal } from "./state.ts";
import { type Decoded, list, optional, record, text, varint } from "./wire.ts";

export const PROPOSAL_LIFE_MILLIS = 30n * 86_400_000n;

export const CouncilRecord = record({
  bundles: list(Proposal),
  proxies: list(record({ seatId: varint, holder: varint, waitSeconds: varint, namedTime: varint })),
  proxyVotes: list(
    record({ proposal: varint, objectors: list(varint), approvals: list(record({ seatId: varint, time: varint })) }),
  ),
  mendings: list(
    record({
      seatId: varint,
      nextKeysTime: varint,
      nextPardonTime: varint,
      reprieve: optional(record({ operatorKey: Key, until: varint })),
    }),
  ),
  cards: list(record({ seatId: varint, name: text, contact: text })),
});
export type CouncilRecord = Decoded<typeof CouncilRecord>;

const EMPTY: CouncilRecord = { bundles: [], proxies: [], proxyVotes: [], mendings: [], cards: [] };

/** The governance, with all proposals by ascending number. The proxies' times are running times, so far behind by `stalled`. */
export type Council = Governance & Omit<CouncilRecord, "bundles"> & { readonly stalled: bigint };

/** Before version 4 there is only the governance. */
export function councilOf(governance: Governance, { bundles, ...rest } = EMPTY, stalled = 0n): Council {
  const proposals = [...governance.proposals, ...bundles].sort((one, other) => Number(one.number - other.number));
  return { ...governance, ...rest, proposals, stalled };
}

const ROUTINE = ["setBudget", "scaleBudgets", "setCeiling"];

/** The operators' own approvals, and those by proxy that count by now. */
export function votesFor(council: Council, { number, change, approvers }: Proposal, now: bigint): number {
  if (!partsOf(change).every(({ kind }) => ROUTINE.includes(kind))) return approvers.length;
  const votes = council.proxyVotes.find(({ proposal }) => proposal === number);
  const most = Math.floor((council.roster.seats.length - 1) / 3);
  const passedOn = approvers.map((approver) => {
    const approved = votes?.approvals.find(({ seatId }) => seatId === approver)?.time ?? 0n;
    return council.proxies.filter(
      ({ seatId, holder, waitSeconds, namedTime }) =>
        holder === approver &&
        !approvers.includes(seatId) &&
        !votes?.objectors.includes(seatId) &&
        [approved, namedTime].every((time) => time + council.stalled + 1000n * waitSeconds <= now),
    ).length;
  });
  return passedOn.reduce((sum, count) => sum + Math.min(count, most), approvers.length);
}

/** Until then it takes nine tenths of the seats. */
export function deadlineOf({ change }: Proposal, now: bigint): bigint | undefined {
  const deadlines = partsOf(change).flatMap((part) => (part.kind === "upgrade" ? [part.deadline] : []));
  return deadlines.findLast((deadline) => now < deadline);
}

export function approvalsNeeded({ roster: { seats } }: Council, proposal: Proposal, now: bigint): number {
  return deadlineOf(proposal, now) ? Math.ceil((9 * seats.length) / 10) : supermajority(seats.length);
}

/** The seats and their operators' votes (PROTOCOL.md, "The council"). */
import { partsOf } from "./actions.ts";
import { supermajority } from "./blocks.ts";
import { type Governance, Proposal } from "./state.ts";
import { type Decoded, list, record } from "./wire.ts";

export const PROPOSAL_LIFE_MILLIS = 30n * 86_400_000n;

export const CouncilRecord = record({ bundles: list(Proposal) });
export type CouncilRecord = Decoded<typeof CouncilRecord>;

/** The governance, with all proposals by ascending number. */
export type Council = Governance;

/** Before version 4 there is only the governance. */
export function councilOf(governance: Governance, details?: CouncilRecord): Council {
  const proposals = [...governance.proposals, ...(details?.bundles ?? [])];
  return { ...governance, proposals: proposals.sort((one, other) => Number(one.number - other.number)) };
}

/** Until then it takes nine tenths of the seats. */
export function deadlineOf({ change }: Proposal, now: bigint): bigint | undefined {
  const deadlines = partsOf(change).flatMap((part) => (part.kind === "upgrade" ? [part.deadline] : []));
  return deadlines.findLast((deadline) => now < deadline);
}

export function approvalsNeeded({ roster: { seats } }: Council, proposal: Proposal, now: bigint): number {
  return deadlineOf(proposal, now) ? Math.ceil((9 * seats.length) / 10) : supermajority(seats.length);
}

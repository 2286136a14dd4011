package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All that the ledger holds about the seats and their votes, as of one block. */
public record CouncilState(Governance governance, CouncilRecord details, RunningTime runningTime) {
    /** Before version 4 there is no more. */
    public CouncilState(Governance governance) {
        this(governance, CouncilRecord.EMPTY, new RunningTime(0));
    }

    public Roster roster() {
        return governance.roster();
    }

    /** By ascending number. The records keep those that have lapsed until they next change. */
    public List<Proposal> proposals() {
        return proposals(_ -> true);
    }

    public List<Proposal> proposalsOpenAt(long timeMillis) {
        return proposalsOpenAt(timeMillis, _ -> true);
    }

    public List<Proposal> proposalsOpenAt(long timeMillis, Predicate<Proposal> wanted) {
        return proposals(proposal -> wanted.test(proposal) && proposal.isOpenAt(timeMillis));
    }

    public Optional<Proposal> openProposal(long number, long timeMillis) {
        return proposalsOpenAt(timeMillis, proposal -> proposal.number() == number).stream()
                .findFirst();
    }

    private List<Proposal> proposals(Predicate<Proposal> wanted) {
        return Stream.concat(governance.proposals().stream(), details.bundles().stream())
                .filter(wanted)
                .sorted(Comparator.comparingLong(Proposal::number))
                .toList();
    }

    /** A vote that a proxy has cast, and the block time from which it counts, if no stall comes. */
    public record ByProxy(int seat, int holder, long dueMillis) {}

    /**
     * Earliest first. Only a holder's own approval is passed on. It is passed on for under a third of the seats, so that no single key can
     * carry a proposal, however many have named it.
     */
    public List<ByProxy> castByProxy(Proposal proposal) {
        if (!proposal.change().isRoutine()) {
            return List.of();
        }
        ProxyVotes votes = details.proxyVotesOn(proposal.number());
        Set<Integer> approvers = Set.copyOf(proposal.approvers());
        Set<Integer> objectors = Set.copyOf(votes.objectors());
        var approvedMillis = new HashMap<Integer, Long>();
        votes.approvals().forEach(approval -> approvedMillis.put(approval.seat(), approval.timeMillis()));
        var cast = new ArrayList<ByProxy>();
        for (SeatProxy proxy : details.proxies()) {
            if (approvers.contains(proxy.holder())
                    && !approvers.contains(proxy.seat())
                    && !objectors.contains(proxy.seat())) {
                // An approval without a time is older than each of its holder's proxies.
                long sinceMillis = Math.max(proxy.namedMillis(), approvedMillis.getOrDefault(proxy.holder(), 0L));
                long dueMillis = sinceMillis + runningTime.stalledMillis() + 1000L * proxy.waitSeconds();
                cast.add(new ByProxy(proxy.seat(), proxy.holder(), dueMillis));
            }
        }
        cast.sort(Comparator.comparingLong(ByProxy::dueMillis));
        var held = new HashMap<Integer, Integer>();
        var counted = new ArrayList<ByProxy>();
        for (ByProxy vote : cast) {
            if (held.merge(vote.holder, 1, Integer::sum) <= roster().tolerated()) {
                counted.add(vote);
            }
        }
        return counted;
    }

    /** Approvals and proxies go when their operator does, so all that are counted are by the present operators. */
    public int votesFor(Proposal proposal, long timeMillis) {
        return proposal.approvers().size()
                + (int) castByProxy(proposal).stream()
                        .filter(vote -> vote.dueMillis <= timeMillis)
                        .count();
    }

    public int votesLacking(Proposal proposal, long timeMillis) {
        return Math.max(0, proposal.approvalsNeeded(roster(), timeMillis) - votesFor(proposal, timeMillis));
    }

    public boolean isCarried(Proposal proposal, long timeMillis) {
        return votesLacking(proposal, timeMillis) == 0;
    }
}

package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Roster;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All that the ledger holds about the seats and their votes, as of one block. */
public record CouncilState(Governance governance, CouncilRecord details) {
    /** Before version 4 there is no more. */
    public CouncilState(Governance governance) {
        this(governance, CouncilRecord.EMPTY);
    }

    public Roster roster() {
        return governance.roster();
    }

    /** By ascending number. The records keep those that have lapsed until they next change. */
    public List<Proposal> proposals() {
        return Stream.concat(governance.proposals().stream(), details.bundles().stream())
                .sorted(Comparator.comparingLong(Proposal::number))
                .toList();
    }

    public List<Proposal> proposalsOpenAt(long timeMillis) {
        return proposals().stream()
                .filter(proposal -> proposal.isOpenAt(timeMillis))
                .toList();
    }

    public Optional<Proposal> openProposal(long number, long timeMillis) {
        return proposalsOpenAt(timeMillis).stream()
                .filter(proposal -> proposal.number() == number)
                .findFirst();
    }

    /** Approvals go when their operator does, so all that are counted are by the present operators. */
    public int votesLacking(Proposal proposal, long timeMillis) {
        return Math.max(
                0,
                proposal.approvalsNeeded(roster(), timeMillis)
                        - proposal.approvers().size());
    }

    public boolean isCarried(Proposal proposal, long timeMillis) {
        return votesLacking(proposal, timeMillis) == 0;
    }
}

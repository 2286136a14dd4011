package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.operator;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Proposal;
import java.time.Duration;
import java.util.List;

/** A {@link Town} as its operators see it, for the tests of their votes and seats. */
final class Chamber {
    final Town town;
    final Ledger ledger;

    Chamber(int seats) {
        this(new Town(seats, Genesis.Discipline.STANDARD).withLongestGap(Duration.ofDays(1000)));
    }

    Chamber(Town town) {
        this.town = town;
        this.ledger = town.open();
    }

    Verdict as(int seat, Operation operation) {
        return town.perform(ledger, operator(seat), operation).verdict();
    }

    /** By seat 0. */
    Proposal propose(Change change, int... approvers) {
        Outcome outcome = town.perform(ledger, operator(0), new Operation.Propose(change));
        assertThat(outcome.verdict()).isEqualTo(Verdict.DONE);
        Proposal proposal = ledger.council()
                .openProposal(outcome.created().orElseThrow(), town.nowMillis())
                .orElseThrow();
        approve(proposal, approvers);
        return proposal;
    }

    void approve(Proposal proposal, int... seats) {
        for (int seat : seats) {
            assertThat(as(seat, new Operation.Approve(proposal.number(), proposal.change())))
                    .isEqualTo(Verdict.DONE);
        }
    }

    Verdict enact(Proposal proposal) {
        return as(0, new Operation.Enact(proposal.number(), proposal.change()));
    }

    Proposal approvedByAll(Change change) {
        return propose(change, seats().stream().mapToInt(Integer::intValue).toArray());
    }

    Verdict decide(Change change) {
        return enact(approvedByAll(change));
    }

    List<Integer> seats() {
        return ledger.roster().seats().stream().map(Seat::id).toList();
    }

    Coop coop(int id) {
        return Town.read(ledger, new Query.OfCoop(id)).orElseThrow();
    }

    void idleFor(long millis) {
        town.pass(millis);
        town.order(ledger);
    }

    /** A node that has only the blocks' bodies comes to the same state, and proves it. */
    void checkReplay() {
        Ledger follower = town.open();
        for (Block block : ledger.blocks(1, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }
        assertThat(Town.read(follower, new Query.OfCouncil())).contains(ledger.council());
    }
}

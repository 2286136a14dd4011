package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The paper's main loop: an {@link Election}, then an {@link Ordering}, for one round after the other. */
final class Consensus {
    private final int supermajority;
    private final Rules rules;
    private final Rounds rounds;
    private final TicketVerifier verifier;
    private final List<OrderedRound> ordered = new ArrayList<>();
    private long certifiedRound = -1;
    private long electionRound;
    private @Nullable Election election;
    private long coinFlips;
    private long staleEvents;

    Consensus(int rosterSize, Rules rules, Rounds rounds, TicketVerifier verifier) {
        this.supermajority = Rules.supermajorityOf(rosterSize);
        this.rules = rules;
        this.rounds = rounds;
        this.verifier = verifier;
    }

    /** Takes in an event that was just added. A witness may decide a round, and any event may let the node count early. */
    void hear(Vertex vertex) {
        noteStronglySeen(vertex);
        if (election != null && vertex.event().slot().isWitness()) {
            election.hear(vertex);
        }
        if (rules.decidesEarly()) {
            noteEndorsements(vertex);
        }
        decideRounds();
    }

    /**
     * The next round can order only events above the new floor, and which of those are already ordered follows from the
     * elections above the floor. So after a jump those are held again, in silence.
     */
    void certifiedThrough(long round) {
        if (round <= certifiedRound) {
            return;
        }
        certifiedRound = round;
        ordered.removeIf(decided -> decided.round() <= round);
        rounds.raiseFloor(cutOf(round));
        if (electionRound < cutOf(round + 1)) {
            electionRound = cutOf(round + 1);
            election = null;
            decideRounds();
        }
    }

    List<OrderedRound> takeOrdered() {
        List<OrderedRound> taken = List.copyOf(ordered);
        ordered.clear();
        return taken;
    }

    private void noteStronglySeen(Vertex seer) {
        long own = seer.event().round();
        for (long round = Math.max(own - 1, rounds.floor()); round <= own; round++) {
            Witnesses bySeer = seer.view().outlook().of(round).stronglySeen();
            Witnesses byAny = rounds.get(round).stronglySeen();
            Invariant.H1.check(byAny.agreesWith(bySeer), seer);
            byAny.fillFrom(bySeer);
        }
    }

    /** Only a signed event counts. What this node would endorse next does not: it may yet endorse another fork. */
    private void noteEndorsements(Vertex endorser) {
        long own = endorser.event().round();
        for (long round = Math.max(own - 1, electionRound + 1); round <= own; round++) {
            Witnesses endorsed = endorser.view().outlook().of(round).endorsed();
            rounds.get(round).endorsements().add(endorser.event().creator(), endorsed, supermajority);
            if (election != null) {
                election.countEarly(round);
            }
        }
    }

    private boolean canCountFirstVotes() {
        return electionRound + 2 < rounds.end()
                || (electionRound + 1 < rounds.end()
                        && rounds.get(electionRound + 1).endorsements().ofSupermajority(supermajority) != null);
    }

    /** Rounds are ordered in turn, so one election at a time is enough. */
    private void decideRounds() {
        while (canCountFirstVotes()) {
            if (election == null) {
                election = new Election(electionRound, rounds, supermajority, rules, verifier);
            }
            if (!election.isDecided()) {
                return;
            }
            order(election);
            election = null;
            electionRound++;
        }
    }

    private void order(Election decided) {
        // A certified round is redone only for what it took from those to come, so their cut is low enough.
        long cut = cutOf(Math.max(electionRound, certifiedRound + 1));
        var ordering = new Ordering(rounds, electionRound, cut, decided.judges(), rules.judges());
        OrderedRound round = ordering.apply(supermajority);
        if (electionRound > certifiedRound) {
            ordered.add(round);
            coinFlips += decided.coinFlips();
            rounds.get(electionRound).setDecidedLate(decided.isLate());
            if (electionRound >= rules.depth()) {
                staleEvents += rounds.get(cut).unordered().size();
            }
        }
    }

    /** The lowest round whose events this round can order. */
    private long cutOf(long round) {
        return Math.max(0, round - rules.depth());
    }
}

package coop.tidewater.migrate.v1.hashgraph;

import coop.tidewater.migrate.v1.hashgraph.store.Round;
import coop.tidewater.migrate.v1.hashgraph.store.Rounds;
import coop.tidewater.migrate.v1.hashgraph.store.Vertex;
import coop.tidewater.migrate.v1.hashgraph.view.Sight;
import coop.tidewater.migrate.v1.hashgraph.view.Witnesses;
import coop.tidewater.migrate.v1.protocol.event.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/**
 * Which witnesses of one round are famous: the paper's {@code decideFame}. Each voter is heard once.
 *
 * <p>It opens when a supermajority of first votes can be counted. A candidate that arrives after that is no ancestor of
 * those voters, so the count is a supermajority against it. So latecomers are not famous, and need no entry.
 */
final class Election {
    private final long round;
    private final Rounds rounds;
    private final int supermajority;
    private final Rules rules;
    private final Draw draw;
    private final List<Candidate> undecided = new ArrayList<>();
    private final List<Vertex> famous = new ArrayList<>();

    /**
     * The creators whose votes are entered with the candidates. Only votes that are strongly seen are ever counted, so
     * by invariant H1 there is at most one per creator and round, however many forks vote.
     */
    private final Ballots entered = new Ballots();

    private int coinFlips;
    private boolean isLate;

    private record Candidate(Vertex witness, int creator, int forkNumber, Ballots yes) {}

    /** A witness votes by its sight of the round before its own. In a draw the creator casts another's votes. */
    private record Voter(Event event, int creator, Witnesses endorsed, Witnesses stronglySeen) {
        static Voter of(Vertex witness) {
            Sight sight = witness.view().outlook().previous();
            return new Voter(witness.event(), witness.event().creator(), sight.endorsed(), sight.stronglySeen());
        }
    }

    private record Tally(int yes, int no) {
        boolean majority() {
            return yes >= no;
        }

        boolean reaches(int threshold) {
            return Math.max(yes, no) >= threshold;
        }
    }

    /** A set of creators for each voting round. */
    private static final class Ballots {
        private final List<BitSet> byDistance = new ArrayList<>(2);

        BitSet at(int distance) {
            while (byDistance.size() < distance) {
                byDistance.add(new BitSet());
            }
            return byDistance.get(distance - 1);
        }
    }

    Election(long round, Rounds rounds, int supermajority, Rules rules, TicketVerifier verifier) {
        this.round = round;
        this.rounds = rounds;
        this.supermajority = supermajority;
        this.rules = rules;
        this.draw = new Draw(rounds, verifier);
        for (Vertex witness : rounds.get(round).witnesses()) {
            undecided.add(new Candidate(
                    witness, witness.event().creator(), witness.view().forkNumber(), new Ballots()));
        }
        for (long later = round + 2; later < rounds.end(); later++) {
            rounds.get(later).witnesses().forEach(this::hear);
        }
        for (long later = round + 1; later < rounds.end(); later++) {
            countEarly(later);
        }
    }

    /** Lets a witness decide what it can. The witnesses that it descends from must have been heard. */
    void hear(Vertex witness) {
        int distance = distanceOf(witness.event());
        if (distance < 2 || isDecided()) {
            return;
        }
        Witnesses seen = Voter.of(witness).stronglySeen();
        Invariant.H2.check(seen.size() >= supermajority, witness);
        count(seen, distance);
    }

    /**
     * Counts a round's votes as would a witness of the next that strongly saw every witness which a supermajority has
     * endorsed. No fork of those can ever be strongly seen, so what that count decides binds all real witnesses too.
     */
    void countEarly(long votingRound) {
        if (votingRound <= round || isDecided()) {
            return;
        }
        Round held = rounds.get(votingRound);
        Witnesses endorsed = held.endorsements().ofSupermajority(supermajority);
        if (endorsed != null) {
            Invariant.H1.check(held.stronglySeen().agreesWith(endorsed), votingRound);
            held.stronglySeen().fillFrom(endorsed);
            count(endorsed, (int) (votingRound + 1 - round));
        }
    }

    private void count(Witnesses seen, int distance) {
        enterVotes(distance - 1, seen.creators());
        // Only where every witness of the round follows its majority does a supermajority bind them all.
        if (!rules.isCoinRound(distance) && !rules.isDrawRound(distance)) {
            undecided.removeIf(candidate -> decides(seen, distance, candidate));
        }
    }

    int coinFlips() {
        return coinFlips;
    }

    /** Whether a verdict took more than the first votes. */
    boolean isLate() {
        return isLate;
    }

    boolean isDecided() {
        return undecided.isEmpty();
    }

    /** The famous witnesses, by creator. Of a creator's famous forks, only that with the lowest hash. */
    List<Vertex> judges() {
        var judges = new TreeMap<Integer, Vertex>();
        for (Vertex witness : famous) {
            judges.merge(witness.event().creator(), witness, Election::lowerHash);
        }
        return List.copyOf(judges.values());
    }

    private void enterVotes(int distance, BitSet seen) {
        seen.andNot(entered.at(distance));
        entered.at(distance).or(seen);
        List<Voter> voters = seen.stream()
                .mapToObj(creator -> voterFor(stronglySeenWitness(round + distance, creator)))
                .toList();
        for (Candidate candidate : undecided) {
            BitSet yes = candidate.yes().at(distance);
            for (Voter voter : voters) {
                if (votesYes(voter, candidate)) {
                    yes.set(voter.creator());
                }
            }
        }
    }

    /** The winner of a draw is an ancestor, so it has been heard, and the votes that it counts are entered. */
    private Voter voterFor(Vertex witness) {
        Voter voter = Voter.of(witness);
        while (rules.isDrawRound(distanceOf(voter.event()))) {
            voter = Voter.of(draw.winnerAmong(voter.endorsed(), voter.event().round() - 1));
        }
        return new Voter(voter.event(), witness.event().creator(), voter.endorsed(), voter.stronglySeen());
    }

    private int distanceOf(Event voter) {
        return (int) (voter.round() - round);
    }

    /** By invariant H1 there is only one, whoever sees it. */
    private Vertex stronglySeenWitness(long votingRound, int creator) {
        Round held = rounds.get(votingRound);
        return Invariant.H3.require(held.witness(creator, held.stronglySeen().forkNumberOf(creator)), votingRound);
    }

    private boolean votesYes(Voter voter, Candidate candidate) {
        int distance = distanceOf(voter.event());
        if (distance == 1) {
            return voter.endorsed().contains(candidate.creator(), candidate.forkNumber());
        }
        Tally tally = tally(voter.stronglySeen(), distance, candidate);
        if (rules.isCoinRound(distance) && !tally.reaches(supermajority)) {
            coinFlips++;
            return coin(voter.event());
        }
        return tally.majority();
    }

    /**
     * Every other witness of the voter's round strongly sees more of a supermajority than of the rest. So all vote as
     * it does, and so does every later round.
     */
    private boolean decides(Witnesses seen, int distance, Candidate candidate) {
        Tally tally = tally(seen, distance, candidate);
        if (!tally.reaches(supermajority)) {
            return false;
        }
        isLate |= distance > 2;
        if (tally.majority()) {
            famous.add(candidate.witness());
        }
        return true;
    }

    private Tally tally(Witnesses seen, int distance, Candidate candidate) {
        BitSet votes = seen.creators();
        int all = votes.cardinality();
        votes.and(candidate.yes().at(distance - 1));
        int yes = votes.cardinality();
        return new Tally(yes, all - yes);
    }

    /** A middle bit of the hash. The paper takes it from the signature, but one event can be signed in two ways. */
    private static boolean coin(Event voter) {
        return (voter.hash().second() & 1) == 1;
    }

    private static Vertex lowerHash(Vertex one, Vertex other) {
        return one.event().hash().compareTo(other.event().hash()) <= 0 ? one : other;
    }
}

package coop.tidewater.hashgraph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** One round's votes in one {@link Election}, and what follows from them. Voters are known by their cells, and candidates by numbers from 0. */
final class VotingRound {
    /** @param isFirm whether a supermajority of the voter's sources voted so */
    record Vote(int candidate, boolean isFirm) {}

    private final int distance;
    private final int supermajority;
    private final Rules rules;
    private final BitSet firmVoters = new BitSet();

    /** Those with a firm event in any fork. So more events never decide less, in whatever order they come. */
    private final BitSet firmCreators = new BitSet();

    private int[] candidates;

    /** By candidate, its voters. */
    private final Map<Integer, BitSet> voters = new HashMap<>();

    private int firmCandidate = Round.NO_CELL;

    /** By candidate. Of the forks in a slot only the first to come is counted. */
    private int[] tallies;

    private OptionalInt favourite = OptionalInt.empty();

    /** @param distance of this round from the candidates' */
    VotingRound(int distance, int rosterSize, Rules rules) {
        this.distance = distance;
        this.supermajority = Rules.supermajorityOf(rosterSize);
        this.rules = rules;
        this.candidates = new int[rosterSize];
        this.tallies = new int[rosterSize];
    }

    void cast(int voter, int creator, Vote vote) {
        if (voter >= candidates.length) {
            candidates = Arrays.copyOf(candidates, 2 * voter);
        }
        candidates[voter] = vote.candidate;
        voters.computeIfAbsent(vote.candidate, _ -> new BitSet()).set(voter);
        if (vote.candidate >= tallies.length) {
            tallies = Arrays.copyOf(tallies, 2 * vote.candidate);
        }
        if (voter == creator && ++tallies[vote.candidate] == supermajority) {
            favourite = OptionalInt.of(vote.candidate);
        }
        if (vote.isFirm) {
            Invariant.H1.check(firmVoters.isEmpty() || vote.candidate == firmCandidate, vote);
            firmCandidate = vote.candidate;
            firmVoters.set(voter);
            firmCreators.set(creator);
        }
    }

    /** A supermajority of firm creators decides: every event of the next round has an honest one as a source, and follows it. */
    OptionalInt decided() {
        return firmCreators.cardinality() >= supermajority ? OptionalInt.of(firmCandidate) : OptionalInt.empty();
    }

    /** Like votes of a supermajority are the majority of anybody's sources. So only a fork, or a draw that comes next, can elect another. */
    OptionalInt likely() {
        return rules.isDraw(distance + 1) ? OptionalInt.empty() : favourite;
    }

    /**
     * The vote of an event of the next round.
     *
     * @param drawn the one of its sources that the tickets point to
     */
    Vote nextVote(BitSet sources, int drawn) {
        if (rules.isDraw(distance + 1)) {
            return new Vote(candidates[drawn], false);
        }
        int count = sources.cardinality();
        int leading = Round.NO_CELL;
        int alike = 0;
        // One candidate after the other, until one has the majority or none can.
        var uncounted = (BitSet) sources.clone();
        for (int left = count; 2 * left > count; left -= alike) {
            leading = candidates[uncounted.nextSetBit(0)];
            uncounted.andNot(Invariant.H2.require(voters.get(leading), leading));
            alike = left - uncounted.cardinality();
        }
        if (alike >= supermajority) {
            // A draw follows one source, firm or not. So the round before it can bind nobody, and has no firm voters.
            return new Vote(leading, !rules.isDraw(distance + 2));
        }
        if (sources.intersects(firmVoters)) {
            return new Vote(firmCandidate, false);
        }
        return new Vote(2 * alike > count ? leading : candidates[drawn], false);
    }
}

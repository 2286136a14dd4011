package coop.tidewater.hashgraph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Which {@link Nominee} one round elects. Every later event votes, and its vote follows from its ancestors alone. */
final class Election {
    /** @param distance how many rounds above the judge the voters were that decided it here */
    record Verdict(Nominee elected, int distance) {}

    private final long round;
    private final Rounds rounds;
    private final Rules rules;

    /** From the round after the candidates' on. */
    private final List<VotingRound> votes = new ArrayList<>();

    /** Those that have had a first vote. Later votes name them by their places here. */
    private final List<Nominee> candidates = new ArrayList<>();

    private final Map<Nominee, Integer> places = new HashMap<>();

    private Optional<Verdict> verdict = Optional.empty();

    /** Hears the voters that are held already. */
    Election(long round, Rounds rounds, Rules rules) {
        this.round = round;
        this.rounds = rounds;
        this.rules = rules;
        for (long voting = round + 1; voting < rounds.end() && verdict.isEmpty(); voting++) {
            rounds.get(voting).vertices().forEach(this::hear);
        }
    }

    Optional<Verdict> verdict() {
        return verdict;
    }

    /** The winner unless somebody forks. It is usually known a round before the verdict. */
    Optional<Nominee> likely() {
        for (VotingRound voting : votes) {
            if (voting.likely().isPresent()) {
                return Optional.of(candidates.get(voting.likely().getAsInt()));
            }
        }
        return Optional.empty();
    }

    void hear(Vertex voter) {
        if (voter.event().round() <= round || verdict.isPresent()) {
            return;
        }
        int distance = (int) (voter.event().round() - round);
        if (distance > votes.size()) {
            votes.add(new VotingRound(distance, rounds.rosterSize(), rules));
        }
        VotingRound own = votes.get(distance - 1);
        own.cast(voter.cell(), voter.event().creator(), voteOf(voter, distance));
        own.decided().ifPresent(place -> verdict = Optional.of(new Verdict(candidates.get(place), distance)));
    }

    private VotingRound.Vote voteOf(Vertex voter, int distance) {
        Ancestry ancestry = voter.ancestry();
        if (distance == 1) {
            int supermajority = Rules.supermajorityOf(rounds.rosterSize());
            return new VotingRound.Vote(placeOf(rules.firstVote().of(voter, rounds.get(round), supermajority)), false);
        }
        boolean continuesADraw = rules.isDraw(distance) && rules.isDraw(distance - 1);
        int drawn = continuesADraw ? sourceThatDrewLowest(voter) : ancestry.firstChoice();
        return votes.get(distance - 2).nextVote(ancestry.sources(), drawn);
    }

    private int placeOf(Nominee candidate) {
        return places.computeIfAbsent(candidate, _ -> {
            candidates.add(candidate);
            return candidates.size() - 1;
        });
    }

    /** The second round of a draw. A ticket that more than a third drew in the first reaches every voter in this one. */
    private int sourceThatDrewLowest(Vertex voter) {
        return voter.ancestry().sources().stream()
                .mapToObj(rounds.get(voter.event().round() - 1)::at)
                .min(Comparator.comparingLong(
                                (Vertex source) -> source.ancestry().drawnLot())
                        .thenComparingInt(source -> source.event().creator()))
                .orElseThrow()
                .cell();
    }
}

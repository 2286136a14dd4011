package coop.tidewater.hashgraph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Which event of one round is its judge. Every later event votes, and its vote follows from its ancestors alone. */
final class Election {
    /** @param distance how many rounds above the judge the voters were that decided it here */
    record Verdict(Vertex judge, int distance) {}

    private final long round;
    private final Rounds rounds;
    private final Rules rules;

    /** From the round after the candidates' on. */
    private final List<VotingRound> votes = new ArrayList<>();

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

    /** The judge unless somebody forks. It is usually known a round before the verdict. */
    Optional<Vertex> likelyJudge() {
        for (VotingRound voting : votes) {
            if (voting.likely().isPresent()) {
                return Optional.of(rounds.get(round).at(voting.likely().getAsInt()));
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
        own.decided()
                .ifPresent(judge ->
                        verdict = Optional.of(new Verdict(rounds.get(round).at(judge), distance)));
    }

    private VotingRound.Vote voteOf(Vertex voter, int distance) {
        Ancestry ancestry = voter.ancestry();
        if (distance == 1) {
            return new VotingRound.Vote(ancestry.firstChoice(), false);
        }
        boolean continuesADraw = rules.isDraw(distance) && rules.isDraw(distance - 1);
        int drawn = continuesADraw ? sourceThatDrewLowest(voter) : ancestry.firstChoice();
        return votes.get(distance - 2).nextVote(ancestry.sources(), drawn);
    }

    /** The second round of a draw. A ticket that more than a third drew in the first reaches every voter in this one. */
    private int sourceThatDrewLowest(Vertex voter) {
        return Arrays.stream(voter.ancestry().sources())
                .mapToObj(rounds.get(voter.event().round() - 1)::at)
                .min(Comparator.comparingLong(
                                (Vertex source) -> source.ancestry().drawnLot())
                        .thenComparingInt(source -> source.event().creator()))
                .orElseThrow()
                .cell();
    }
}

package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.EpochId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A schedule that keeps the vote on b0 split, two against two, for as long as no coin is tossed. */
class CoinRoundTest {
    /** a and b vote for b0; c and d do not. */
    private static final String OPENING = """
            a0 round 0:
            b0 round 0:
            c0 round 0:
            d0 round 0:
            a0' round 0: a0 c0 d0
            c0' round 0: c0 a0 d0
            d0' round 0: d0 a0 c0
            c1 round 1: c0' a0' d0'
            d1 round 1: d0' a0' c0'
            a1 round 1: a0' b0 c1
            b1 round 1: b0 a1
            """;

    /** c and d strongly see all but b's witness, and so vote no. a and b strongly see all four, and a tie is yes. */
    private static final String SPLIT_ROUND = """
            aR' round R: aR cR dR
            bR' round R: bR dR
            cR' round R: cR aR dR
            dR' round R: dR aR cR
            cN round N: cR' aR' bR dR'
            dN round N: dR' aR' cR'
            aN round N: aR' bR' cN
            bN round N: bR' aN
            """;

    @Test
    void withoutACoinTheElectionNeverEnds() {
        assertThat(splitVote(1_000, 40).graph.decidedRound()).isEqualTo(-1);
    }

    @Test
    void theTenthVotingRoundTossesCoinsFromTheVotersHashes() {
        assertThat(splitVote(10, 10).graph.decidedRound()).isEqualTo(-1);
        var verdicts = new HashSet<Boolean>();
        for (int variant = 0; variant < 30; variant++) {
            GraphScript script = splitVote(10, 60, variant);
            var twin = new Twin(4, new Rules(50, 10, Judges.ANY));
            script.events.values().forEach(twin::learn);
            assertThat(script.ordered.values()).containsExactlyInAnyOrderElementsOf(twin.order());
            assertThat(twin.coinFlips).isPositive();
            if (script.graph.decidedRound() >= 0) {
                verdicts.add(script.graph.judgesOf(0).contains(script.events.get("b0")));
            }
        }
        assertThat(verdicts).as("the same shape of graph, with other hashes").containsExactlyInAnyOrder(true, false);
    }

    /** A liar signs a coin-round witness twice, and shows different signatures to different nodes. */
    @Test
    void case1SigningAWitnessTwiceDoesNotGiveTwoCoins() {
        GraphScript script = splitVote(10, 60);
        assertThat(script.ordered).isNotEmpty();
        var random = new Random(1);
        for (int node = 0; node < 30; node++) {
            var graph = new Hashgraph(4, new Rules(50, 10, Judges.ANY));
            for (Event event : signedAgain(script.events.values(), random)) {
                assertThat(graph.add(event)).isEqualTo(Admission.ADDED);
                assertThat(script.graph.add(event)).isEqualTo(Admission.DUPLICATE);
            }
            assertThat(graph.takeOrdered()).containsExactlyInAnyOrderElementsOf(script.ordered.values());
        }
    }

    private static List<Event> signedAgain(Collection<Event> events, Random random) {
        var again = new ArrayList<Event>();
        for (Event e : events) {
            byte[] bytes = new byte[Signature.BYTES];
            random.nextBytes(bytes);
            again.add(Event.create(
                    Hash.ZERO,
                    EpochId.first(Hash.ZERO),
                    e.slot(),
                    e.parents(),
                    e.timeMillis(),
                    e.payload(),
                    _ -> Signature.of(bytes)));
        }
        return again;
    }

    private static GraphScript splitVote(int coinPeriod, int lastRound) {
        return splitVote(coinPeriod, lastRound, 0);
    }

    private static GraphScript splitVote(int coinPeriod, int lastRound, int variant) {
        GraphScript script =
                new GraphScript(1_000L * variant).play("roster 4 depth 50 coin " + coinPeriod + " judges ANY");
        script.play(OPENING);
        for (int round = 1; round < lastRound; round++) {
            script.play(SPLIT_ROUND.replace("R", "" + round).replace("N", "" + (round + 1)));
        }
        return script;
    }
}

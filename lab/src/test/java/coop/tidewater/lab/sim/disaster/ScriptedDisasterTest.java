package coop.tidewater.lab.sim.disaster;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.SignatureMemo;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disasters that seeds have found, step by step, since any change to a node gives a seed another story. */
class ScriptedDisasterTest {
    private static final long PATIENCE_MILLIS = 60_000;

    interface Script {
        void play(Federation federation, List<Computer> nodes) throws IOException;
    }

    private static void play(long seed, Script script) throws IOException {
        play(4, seed, script);
    }

    static void play(int seats, long seed, Script script) throws IOException {
        var federation = new Federation(seats, Version.newest(), new SplittableRandom(seed), _ -> {});
        SignatureMemo.during(() -> federation.story().during(() -> {
            try (federation) {
                federation.computers().forEach(node -> node.start(false));
                assertThat(federation.givesAReceiptWithin(60)).isTrue();
                script.play(federation, federation.computers());
            } catch (Federation.Broken _) {
                // The monitor says why.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        assertThat(federation.monitor().findings().violations()).isEmpty();
    }

    /** It misses more rounds than the graph is deep, so only blocks can bring it back. */
    @ParameterizedTest
    @ValueSource(longs = {56, 62})
    void aBlockThatWasSignedAfterFetchingEmptyOnesOutlastsAllOtherDisks(long missed) throws IOException {
        play(1, (federation, nodes) -> {
            Computer signer = nodes.get(2);
            federation.setIdle(true);
            federation.pass(2_000);
            federation.cutOff().add(signer);
            long leftAt = heightOf(nodes.getFirst());
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(nodes.getFirst()) >= leftAt + missed);
            federation.cutOff().clear();
            // From here on no block is certified without its share.
            nodes.get(3).stop(false);
            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            BlockHeader signed = certifiedBy(nodes.getFirst());

            signer.stop(true);
            for (Computer other : List.of(nodes.get(0), nodes.get(1), nodes.get(3))) {
                other.stop(true);
                other.replace(other.folder().data(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertThat(signer.running().orElseThrow().node().ledger().blocks(signed.height(), 1))
                    .anyMatch(block -> block.header().equals(signed));
        });
    }

    /** Disaster 13001947. The plan can be made only on a node that has no seat, and so endorses nothing. */
    @Test
    void onlyARemovedSeatHasTheState() throws IOException {
        play(1, (federation, nodes) -> {
            Computer removed = federation.addComputer();
            removed.start(false);
            assertThat(federation.enact(Federation.admissionOf(removed.id()))).isTrue();
            assertThat(federation.givesAReceiptWithin(60)).isTrue();
            federation.pass(10_000);
            assertThat(federation.enact(new Change.Remove(removed.id()))).isTrue();
            federation.pass(10_000);
            BlockHeader newest = certifiedBy(removed);
            assertThat(newest.epoch()).isEqualTo(2);

            nodes.forEach(node -> node.stop(false));
            for (Computer seated : nodes.subList(0, removed.id())) {
                seated.replace(seated.folder().data(), Volume.Backup.NOTHING);
            }
            rescue(federation, nodes);

            assertThat(heightOf(nodes.getFirst())).isGreaterThan(newest.height());
        });
    }

    /** Of five seats, the three that have executed the last blocks lose their disks. */
    @Test
    void aBlockWhoseOnlySurvivingSignersCountersignedItIsSaved() throws IOException {
        play(5, 1, (federation, nodes) -> {
            nodes.subList(3, 5).forEach(laggard -> laggard.holdLedger(PATIENCE_MILLIS));
            federation.pass(1_000);
            assertThat(federation.givesAReceiptWithin(5)).isTrue();
            assertThat(heightOf(nodes.get(3))).isLessThan(heightOf(nodes.getFirst()) - 5);

            loseTheExecutorsAndRescue(federation, nodes);
        });
    }

    /** Neither of the two surviving disks has all the last blocks. One has stopped early, and the other lacks what came before that. */
    @Test
    void soIsOneThatWasCountersignedAboveAGap() throws IOException {
        play(5, 1, (federation, nodes) -> {
            Computer returner = nodes.get(3);
            federation.cutOff().add(returner);
            long leftAt = heightOf(nodes.getFirst());
            federation.passUntil(PATIENCE_MILLIS, () -> heightOf(nodes.getFirst()) >= leftAt + 80);
            returner.holdLedger(PATIENCE_MILLIS);
            federation.cutOff().clear();
            federation.pass(2_000);
            nodes.get(4).stop(true);
            federation.pass(1_000);
            assertThat(federation.givesAReceiptWithin(5)).isTrue();
            assertThat(returner.recoverableHeight()).isLessThan(leftAt + 80);
            assertThat(nodes.get(4).recoverableHeight()).isLessThan(heightOf(nodes.getFirst()));

            loseTheExecutorsAndRescue(federation, nodes);
        });
    }

    private static void loseTheExecutorsAndRescue(Federation federation, List<Computer> nodes) throws IOException {
        BlockHeader last = certifiedBy(nodes.getFirst());
        nodes.forEach(node -> node.stop(true));
        for (Computer executor : nodes.subList(0, 3)) {
            executor.replace(executor.folder().data(), Volume.Backup.NOTHING);
        }
        rescue(federation, nodes, Set.copyOf(nodes.subList(0, 3)));

        assertThat(nodes.getLast().running().orElseThrow().node().ledger().blocks(last.height(), 1))
                .anyMatch(block -> block.header().equals(last));
    }

    private static void rescue(Federation federation, List<Computer> nodes) throws IOException {
        rescue(federation, nodes, Set.of());
    }

    private static void rescue(Federation federation, List<Computer> nodes, Set<Computer> bereft) throws IOException {
        assertThat(new Rescuers(federation, nodes, bereft, new SplittableRandom(1)).rescue())
                .isEmpty();
        nodes.forEach(node -> node.start(false));
        assertThat(federation.givesAReceiptWithin(60)).isTrue();
    }

    private static BlockHeader certifiedBy(Computer node) {
        return node.running().orElseThrow().node().ledger().certified().header();
    }

    static long heightOf(Computer node) {
        return certifiedBy(node).height();
    }
}

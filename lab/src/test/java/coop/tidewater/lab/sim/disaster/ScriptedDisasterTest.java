package coop.tidewater.lab.sim.disaster;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.files.Volume;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.SignatureMemo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disasters that seeds have found, step by step, since any change to a node gives a seed another story. */
class ScriptedDisasterTest {
    private static final long PATIENCE_MILLIS = 60_000;

    private interface Script {
        void play(Federation federation, List<Computer> nodes) throws IOException;
    }

    private static void play(long seed, Script script) throws IOException {
        var federation = new Federation(4, new SplittableRandom(seed), _ -> {});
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

    private static void rescue(Federation federation, List<Computer> nodes) throws IOException {
        assertThat(new Rescuers(federation, nodes, Set.of(), new SplittableRandom(1)).rescue())
                .isEmpty();
        nodes.forEach(node -> node.start(false));
        assertThat(federation.givesAReceiptWithin(60)).isTrue();
    }

    private static BlockHeader certifiedBy(Computer node) {
        return node.running().orElseThrow().node().ledger().certified().header();
    }

    private static long heightOf(Computer node) {
        return certifiedBy(node).height();
    }
}

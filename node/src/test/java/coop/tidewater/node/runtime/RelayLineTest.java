package coop.tidewater.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.host.Mode;
import coop.tidewater.replica.host.Progress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A node of seven has started on a ledger that ends at block 10. */
class RelayLineTest {
    private final RelayLine line = new RelayLine();

    @Test
    void nothingPassesUntilEnoughPeersHaveSaidWhereTheNetworkStands() {
        assertThat(passes(500, 500, 3)).isFalse();
        assertThat(passes(500, 500, 4)).isTrue();
    }

    @Test
    void nothingPassesFromBeforeThatOrFromLongBeforeThePresent() {
        assertThat(passes(499, 500, 4)).isFalse();
        assertThat(passes(599, 600, 4)).isTrue();
        assertThat(passes(550, 600, 4)).isFalse();
    }

    @Test
    void norFromBeforeTheNodesOwnLogWhateverThePeersSay() {
        line.reach(0, 800);

        assertThat(passes(500, 500, 4)).isFalse();
        assertThat(passes(799, 500, 4)).isTrue();
    }

    private boolean passes(long height, long networkHeight, int signers) {
        var catchingUp = new Progress(
                0,
                0,
                0,
                10,
                networkHeight,
                6,
                signers,
                0,
                0,
                0,
                true,
                false,
                false,
                Mode.FULL,
                false,
                List.of(1),
                List.of(1),
                Optional.empty());
        return line.at(catchingUp, 5)
                .test(new BlockHeader(
                        height,
                        0,
                        height,
                        0,
                        0,
                        0,
                        Hash.ZERO,
                        Hash.ZERO,
                        Hash.ZERO,
                        Hash.ZERO,
                        Hash.ZERO,
                        Optional.empty()));
    }
}

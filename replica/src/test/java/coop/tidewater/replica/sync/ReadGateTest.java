package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadGateTest {
    private final TestNode node = new TestNode(4);
    private final ReadGate gate = new ReadGate(BlockSyncTest.certifierOf(node), node.peers, List.of());

    @Test
    void aNodeThatIsLevelWithItsPeersAnswers() {
        assertThat(opensIfThePeersAreIn(node.lineage.id())).isTrue();
    }

    /** After a rescue they may be no higher than a disk that it went without. */
    @Test
    void butNotIfTheyAreInAnotherEpoch() {
        assertThat(opensIfThePeersAreIn(new EpochId(1, Hash.ZERO))).isFalse();
    }

    @Test
    void norInAnotherOfTheSameNumber() {
        assertThat(opensIfThePeersAreIn(new EpochId(0, Hash.of(new byte[] {1}))))
                .isFalse();
    }

    private boolean opensIfThePeersAreIn(EpochId epoch) {
        for (int peer = 1; peer < 4; peer++) {
            node.peers.get(peer).claims(epoch, Message.Listening.UNLESS_FAR_BEHIND, Message.Witness.YES);
            node.peers.claims(peer, 0, 0);
        }
        gate.sweep();
        return gate.isOpen();
    }
}

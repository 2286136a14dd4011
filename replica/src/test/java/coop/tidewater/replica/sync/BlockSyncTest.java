package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.ReplayLimit;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.wire.Message;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node is 600 blocks behind. Its one lying peer is asked too, and fills the room for blocks that cannot be checked yet. */
class BlockSyncTest {
    private static final int LIAR = 1;
    private static final long NEWEST = 600;
    private static final int ROUND_TRIP_MILLIS = 100;
    private static final byte[] BODY = new byte[200 << 10];
    private static final Hash BODY_HASH = BlockBody.hashOf(BODY);
    private static final byte[] JUNK = new byte[40 << 20];

    private final TestNode node = new TestNode(4);
    private final Certifier certifier = new Certifier(
            TestNode.ALL_SIGNATURES_HOLD,
            new Durability(node.effects),
            node.peers,
            node.sendQueue,
            node.effects,
            node,
            node.counters,
            block(0, BODY).header(),
            node.roster);
    private final BlockSync sync = new BlockSync(
            certifier,
            ReplicaSettings.standard(0, 1, true, ReplayLimit.STANDARD),
            node.peers,
            node.sendQueue,
            node,
            node.counters);

    @Test
    void junkFarAheadDoesNotSlowItDown() {
        assertThat(roundTripsToCatchUp(fetch -> List.of(block(fetch.fromHeight(), BODY), block(NEWEST, JUNK))))
                .isLessThan(75);
    }

    /** A stretch is two of these blocks, and three peers may be asked for two stretches each. So it takes 50 at least. */
    private int roundTripsToCatchUp(Function<Message.Fetch, List<Block>> lie) {
        node.peers.seated().forEach(peer -> node.peers.claims(peer.id, NEWEST, 0));
        int trips = 0;
        for (; certifier.certified().height() < NEWEST; trips++) {
            sync.sweep();
            sync.tick();
            node.pass(ROUND_TRIP_MILLIS);
            List<TestNode.Sent> asked = List.copyOf(node.sent);
            node.sent.clear();
            for (TestNode.Sent sent : asked) {
                var fetch = (Message.Fetch) sent.message();
                sync.receive(
                        sent.peer(), new Message.Blocks(sent.peer() == LIAR ? lie.apply(fetch) : honestAnswer(fetch)));
            }
            LongStream.range(certifier.certified().height() + 1, certifier.nextHeight())
                    .forEach(height -> certifier.applied(block(height, BODY).header(), node.roster));
            certifier.tick();
        }
        return trips;
    }

    private static List<Block> honestAnswer(Message.Fetch fetch) {
        return LongStream.range(fetch.fromHeight(), Math.min(NEWEST + 1, fetch.fromHeight() + fetch.count()))
                .mapToObj(height -> block(height, BODY))
                .toList();
    }

    private static Block block(long height, byte[] body) {
        Hash none = Hash.ZERO;
        var header = new BlockHeader(height, 0, height, 0, 0, 0, none, none, BODY_HASH, none, none, Optional.empty());
        var all = new Certificate(BitSet.valueOf(new long[] {0b1111}), BlsSignature.of(new byte[BlsSignature.BYTES]));
        return new Block(new CertifiedHeader(header, all), body);
    }
}

package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.wire.Message;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Liars that were once asked for blocks send slices of junk, while an honest peer sends a block of the peak's size. */
class SlicesTest {
    private static final int HONEST = 0;
    private static final long HEIGHT = 7;
    private static final int MEBIBYTE = 1 << 20;

    private final Set<Integer> awaited = new HashSet<>(Set.of(HONEST));
    private final Slices slices = new Slices(awaited::contains);
    private final Block block = blockOf(2 * MEBIBYTE);

    @Test
    void manyLiarsThatNeverEndTheirAnswersCannotCrowdOutAnHonestOne() {
        IntStream.rangeClosed(1, 99).forEach(liar -> sendJunk(liar, MEBIBYTE));

        assertArrivesWhole(() -> {});
    }

    @Test
    void norCanLiarsThatAreAwaitedAndKeepSending() {
        List<Integer> liars = List.of(1, 2, 3, 4, 5, 6, 7);
        awaited.addAll(liars);

        assertArrivesWhole(() -> liars.forEach(liar -> sendJunk(liar, MEBIBYTE)));
    }

    @Test
    void moreIsNeverJoinedThanAnHonestPeerWouldSlice() {
        sendJunk(1, 17 * MEBIBYTE);

        assertThat(endAnswerOf(1).length).isLessThanOrEqualTo(16 * MEBIBYTE);
    }

    @Test
    void emptySlicesOfEverMoreBlocksAreNotKept() {
        sendJunk(1, MEBIBYTE);
        for (int other = 1; other <= Message.Blocks.MAX_BLOCKS; other++) {
            slices.keep(1, new Message.Slice(HEIGHT + other, new byte[0]));
        }

        assertThat(endAnswerOf(1)).isEmpty();
    }

    private void assertArrivesWhole(Runnable betweenSlices) {
        for (Message message : Slices.of(new Message.Blocks(List.of(block)))) {
            if (message instanceof Message.Slice slice) {
                slices.keep(HONEST, slice);
                betweenSlices.run();
            }
        }
        assertThat(Hash.of(endAnswerOf(HONEST))).isEqualTo(Hash.of(block.body()));
    }

    private void sendJunk(int liar, int bytes) {
        var junk = new Message.Slice(HEIGHT, new byte[Message.Slice.MAX_BYTES]);
        for (int sent = 0; sent < bytes; sent += Message.Slice.MAX_BYTES) {
            slices.keep(liar, junk);
        }
    }

    private byte[] endAnswerOf(int peer) {
        var ending = new Message.Blocks(List.of(new Block(block.certified(), new byte[0])));
        return slices.join(peer, ending).blocks().getFirst().body();
    }

    private static Block blockOf(int bodyBytes) {
        var body = new byte[bodyBytes];
        new Random(1).nextBytes(body);
        Hash none = Hash.ZERO;
        var header = new BlockHeader(HEIGHT, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.empty());
        var unsigned = new Certificate(new BitSet(), BlsSignature.of(new byte[BlsSignature.BYTES]));
        return new Block(new CertifiedHeader(header, unsigned), body);
    }
}

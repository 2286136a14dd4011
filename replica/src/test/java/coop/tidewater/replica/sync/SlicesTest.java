package coop.tidewater.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Liars that were once asked for blocks send slices of junk, while an honest peer sends a block of the peak's size. */
class SlicesTest {
    private static final int HONEST = 0;
    private static final Message.Request REQUEST = new Message.AskBlock(7, true);
    private static final int MEBIBYTE = 1 << 20;

    private final Set<Integer> awaited = new HashSet<>(Set.of(HONEST));
    private final Slices slices = new Slices(64 * MEBIBYTE, awaited::contains);
    private final int[] sentByPeer = new int[100];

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
    void anAnswerThatOutgrowsTheRoomEndsAsARefusal() {
        sendJunk(1, 65 * MEBIBYTE);

        assertThat(endAnswerOf(1)).isEmpty();
    }

    @Test
    void emptySlicesFillTheRoomLikeOthers() {
        slices.join(1, new Message.Slice(REQUEST, sentByPeer[1]++, false, new byte[1]));
        while (sentByPeer[1] * Message.Slice.MAX_BYTES <= 64 * MEBIBYTE) {
            slices.join(1, new Message.Slice(REQUEST, sentByPeer[1]++, false, new byte[0]));
        }

        assertThat(endAnswerOf(1)).isEmpty();
    }

    @Test
    void anAnswerThatNeverEndedDoesNotSpoilTheNext() {
        sendJunk(HONEST, MEBIBYTE);

        assertArrivesWhole(() -> {});
    }

    private void assertArrivesWhole(Runnable betweenSlices) {
        var answer = new byte[2 * MEBIBYTE + 1];
        new Random(1).nextBytes(answer);
        var joined = new ArrayList<Hash>();
        for (Message.Slice slice : Message.Slice.of(REQUEST, answer)) {
            slices.join(HONEST, slice).map(Hash::of).ifPresent(joined::add);
            betweenSlices.run();
        }
        assertThat(joined).containsExactly(Hash.of(answer));
    }

    private void sendJunk(int liar, int bytes) {
        var junk = new byte[Message.Slice.MAX_BYTES];
        for (int sent = 0; sent < bytes; sent += junk.length) {
            assertThat(slices.join(liar, new Message.Slice(REQUEST, sentByPeer[liar]++, false, junk)))
                    .isEmpty();
        }
    }

    private byte[] endAnswerOf(int peer) {
        return slices.join(peer, new Message.Slice(REQUEST, sentByPeer[peer], true, new byte[1]))
                .orElseThrow();
    }
}

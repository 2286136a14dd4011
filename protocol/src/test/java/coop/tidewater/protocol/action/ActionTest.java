package coop.tidewater.protocol.action;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActionTest {
    private static final Hash NETWORK = Hash.of(new byte[] {1});
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);

    private final Action transfer = Action.sign(NETWORK, 1_999_999, KEY, 300, new Operation.Transfer(1_000_000, 1));

    @Test
    void aTransferIsSmall() {
        assertThat(transfer.bytes()).hasSize(113);
    }

    @Test
    void theLargestPostFitsInAnItem() {
        var post = Operation.Publish.unsalted(Long.MAX_VALUE, new byte[Post.MAX_TEXT_BYTES]);
        assertThat(Action.sign(NETWORK, Long.MAX_VALUE, KEY, Action.MAX_NUMBER, Long.MAX_VALUE, post)
                        .bytes())
                .hasSizeLessThanOrEqualTo(Item.MAX_BYTES);
    }

    @Test
    void theSignatureCoversTheWholeNetworkId() {
        var sameTag = new Hash(NETWORK.first(), 0, 0, 0);

        assertThat(transfer.verifies(NETWORK)).isTrue();
        assertThat(transfer.isFor(sameTag)).isTrue();
        assertThat(transfer.verifies(sameTag)).isFalse();
        assertThat(transfer.isFor(Hash.ZERO)).isFalse();
    }

    @Test
    void noBitCanChangeAndNoByteBeAddedOrCut() {
        int length = transfer.bytes().length;
        for (int bit = 0; bit < length * Byte.SIZE; bit++) {
            BitSet bits = BitSet.valueOf(transfer.bytes());
            bits.flip(bit);
            assertThat(isAccepted(Arrays.copyOf(bits.toByteArray(), length))).isFalse();
        }
        assertThat(IntStream.rangeClosed(0, length + 1).filter(cut -> isAccepted(Arrays.copyOf(transfer.bytes(), cut))))
                .containsExactly(length);
    }

    private static boolean isAccepted(byte[] bytes) {
        try {
            return Action.of(bytes).verifies(NETWORK);
        } catch (MalformedException malformed) {
            return false;
        }
    }
}

package coop.tidewater.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerTest {
    private final Peer peer = new Peer(1);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void knowingWhenAStatusIsSentDoesNotLetAPeerEchoItEarly() {
        peer.nextToken(1_000, random);

        assertThat(peer.tripOfEcho(1_000, 1_001)).isEmpty();
    }

    @Test
    void theOldestStatusThatIsOutIsTheOneThatIsTimed() {
        long first = peer.nextToken(1_000, random);
        long second = peer.nextToken(1_050, random);

        assertThat(peer.tripOfEcho(first, 1_200)).hasValue(200);
        assertThat(peer.tripOfEcho(second, 1_250)).isEmpty();
    }
}

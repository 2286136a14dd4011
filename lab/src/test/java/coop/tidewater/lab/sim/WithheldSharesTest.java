package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithheldSharesTest {
    private static final int VICTIM = 12;

    /**
     * The victim needs every honest share, even of a node that had its certificate, with the liars' help, before it could sign.
     * A neighbour may pass its certificate on, but need not.
     */
    @Test
    void aNodeThatGetsNoLiarsShareStillMakesEveryCertificateItself() {
        var withholder = new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (peer != VICTIM || !(message instanceof Message.Share)) {
                    links.pass(peer, message);
                }
            }
        };
        var noCertificates = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.Certified)) {
                    replica.pass(peer, message);
                }
            }
        };
        Result result = new Script(13)
                .during(3, 15, new SimFault.Lie(List.of(0, 1, 2, 3), "withholding shares", _ -> withholder))
                .during(3, 15, new Wiretap(VICTIM, _ -> noCertificates))
                .run(15);

        assertThat(result.violations()).isEmpty();
        assertThat(result.counts().of(Mark.CERTIFICATES_FETCHED)).isZero();
    }
}

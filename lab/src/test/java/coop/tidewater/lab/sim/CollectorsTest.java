package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.ShareLot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectorsTest {
    private static final int NODES = 2 * Tuning.COLLECTORS;
    private static final int SECONDS = 6;

    @Test
    void onlyCollectorsPassCertificatesOnAndNobodyNeedsThem() {
        List<Boolean> fromCollectors = new ArrayList<>();
        var noCertificates = new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (message instanceof Message.Certified(CertifiedHeader block)) {
                    fromCollectors.add(ShareLot.collects(peer, block.header().height(), NODES));
                } else {
                    replica.pass(peer, message);
                }
            }
        };
        Script script = new Script(NODES).withStandIns();
        IntStream.range(0, NODES).forEach(node -> script.during(2, SECONDS, new Wiretap(node, _ -> noCertificates)));
        Result result = script.run(SECONDS);

        assertThat(result.violations()).isEmpty();
        assertThat(fromCollectors).hasSizeGreaterThan(1_000).containsOnly(true);
        assertThat(result.counts().of(Mark.CERTIFICATES_FETCHED)).isZero();
    }

    @Test
    void aCertificateOfAnotherBlockIsNotTaken() {
        List<Long> forged = new ArrayList<>();
        List<Integer> liars = IntStream.range(0, (NODES - 1) / 3).boxed().toList();
        Result result = new Script(NODES)
                .withStandIns()
                .during(2, SECONDS, new SimFault.Lie(liars, "forging certificates", _ -> forger(forged)))
                .run(SECONDS);

        assertThat(result.violations()).isEmpty();
        assertThat(forged).hasSizeGreaterThan(1_000);
        assertThat(result.counts().of(Mark.CERTIFICATES_FORGED)).isBetween(1L, (long) liars.size() * NODES);
    }

    private static Middleman forger(List<Long> forged) {
        return new Middleman() {
            private final List<Certificate> seen = new ArrayList<>();

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (message instanceof Message.Certified(CertifiedHeader block)) {
                    seen.add(block.certificate());
                    forged.add(block.header().height());
                    links.pass(peer, new Message.Certified(new CertifiedHeader(block.header(), seen.getFirst())));
                } else {
                    links.pass(peer, message);
                }
            }
        };
    }
}

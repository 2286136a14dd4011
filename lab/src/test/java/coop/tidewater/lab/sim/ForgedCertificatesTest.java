package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.liar.Answers;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node comes back with an empty disk, and the first answer that it gets is a liar's. */
class ForgedCertificatesTest {
    private static final int LIAR = 0;
    private static final int RETURNER = 3;
    private static final BlsSignature FORGED = BlsSignature.of(new byte[BlsSignature.BYTES]);

    private final Script script =
            new Script(4).during(9.5, 10, new SimFault.LostDisk(List.of(RETURNER), SimFault.LostDisk.Loss.EMPTY));
    private int forgeriesDelivered;

    /** Had it believed in the liar's roster, no true block would ever verify for it again. */
    @Test
    void aChangeOfRosterThatNobodyCertifiedIsNotFollowed() {
        Result result = script.moving(1, Membership.Kind.NEW_KEYS, 1)
                .during(
                        9.9,
                        16,
                        forging(message -> Answers.alterEpochs(
                                message,
                                changes -> changes.stream()
                                        .map(this::toTheLiarsRoster)
                                        .toList())))
                .during(9.9, 16, new Wiretap(RETURNER, _ -> liarAloneNamesItsEpoch()))
                .run(16);
        assertThat(forgeriesDelivered).isPositive();
        assertThat(result.violations()).isEmpty();
    }

    /** The block is true, as honest peers offer it too. With the liar's certificate, no read that hangs from it would verify. */
    @Test
    void aSnapshotIsNotTakenWithACertificateThatDoesNotHold() {
        var held = new ArrayList<Anchor>();
        Result result = script.during(
                        9.9,
                        16,
                        forging(message -> Answers.alterOffer(
                                message,
                                offer -> new Message.Offer(
                                        offer.newest().stream()
                                                .map(this::withForgedCertificate)
                                                .toList(),
                                        offer.oldestHeight()))))
                .during(9.9, 16, new Wiretap(RETURNER, machine -> new Middleman() {
                    private final Middleman network = liarFirst(Message.AskOffer.class);

                    @Override
                    public void incoming(int peer, Message message, Channel replica) {
                        network.incoming(peer, message, replica);
                        if (machine.ledger().hasState()) {
                            held.addAll(machine.ledger().snapshots());
                        }
                    }
                }))
                .run(16);
        assertThat(forgeriesDelivered).isPositive();
        assertThat(held)
                .isNotEmpty()
                .noneMatch(
                        block -> block.certificate().orElseThrow().aggregate().equals(FORGED));
        assertThat(result.violations()).isEmpty();
    }

    private static SimFault forging(UnaryOperator<Message> forge) {
        return new SimFault.Lie(List.of(LIAR), "forged certificates", _ -> new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                links.pass(peer, forge.apply(message));
            }
        });
    }

    /** A network that loses the honest answers of this kind until the liar's has come. */
    private Middleman liarFirst(Class<? extends Message.Request> kind) {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (Answers.isTo(kind, message) && peer == LIAR) {
                    forgeriesDelivered++;
                }
                if (!Answers.isTo(kind, message) || forgeriesDelivered > 0) {
                    replica.pass(peer, message);
                }
            }
        };
    }

    /** One peer at a time is asked for changes of roster, by lot among those that are known to be ahead. */
    private Middleman liarAloneNamesItsEpoch() {
        Middleman network = liarFirst(Message.AskEpochs.class);
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (peer == LIAR || forgeriesDelivered > 0 || !(message instanceof Message.Status)) {
                    network.incoming(peer, message, replica);
                }
            }
        };
    }

    private Anchor withForgedCertificate(Anchor block) {
        return new Anchor(block.header(), block.certificate().map(real -> new Certificate(real.signers(), FORGED)));
    }

    /** The header and the roster agree with each other. Only the certificate is that of the true header. */
    private EpochChange toTheLiarsRoster(EpochChange real) {
        var roster = new Roster(
                real.next().epoch(),
                real.next().version(),
                IntStream.range(0, 4)
                        .mapToObj(seat ->
                                StandInSigner.newKeysFor(seat, 100 + seat).seat())
                        .toList());
        BlockHeader last = real.lastBlock().header();
        var header = new BlockHeader(
                last.height(),
                last.epoch(),
                last.round(),
                last.position(),
                last.actionCount(),
                last.timeMillis(),
                last.previous(),
                last.actionsRoot(),
                last.bodyHash(),
                last.stateRoot(),
                last.eventsHash(),
                Optional.of(roster.hash()));
        return new EpochChange(new CertifiedHeader(header, real.lastBlock().certificate()), roster);
    }
}

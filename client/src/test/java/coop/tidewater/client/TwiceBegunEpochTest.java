package coop.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.Version1Evidence;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Version 1's events name their epoch by number alone, and a rescue could begin that epoch a second time. */
class TwiceBegunEpochTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final BlsSecretKey BLOCK_KEY = BlsSecretKey.fromSeed(new byte[32]);
    private static final List<Seat> SEATS =
            List.of(new Seat(0, KEY.publicKey(), BLOCK_KEY.publicKey(), KEY.publicKey(), "a:1"));
    private static final long HOUR_MILLIS = 3600_000;

    private final Genesis genesis =
            new Genesis("old", new Roster(0, Version.FIRST, SEATS), 0, Genesis.Discipline.STANDARD, Hash.ZERO);
    private final Hash network = genesis.hash();

    @Test
    void eventsThatMayBeFromItsTwoBeginningsAccuseNobody() {
        assertThatThrownBy(() -> forkIn(1, HOUR_MILLIS).verify(network))
                .isInstanceOf(UnprovedException.class)
                .hasMessageContaining("rescue");
    }

    @Test
    void aForkStillShowsIfNoRescueFitsBetweenItsEventsOrTheEpochIsTheFirst() {
        assertThat(List.of(forkIn(1, 20), forkIn(0, HOUR_MILLIS)))
                .allMatch(file -> file.verify(network).id() == 0);
    }

    private EvidenceFile forkIn(int epoch, long apartMillis) {
        var next = new Roster(1, Version.FIRST, SEATS);
        Hash none = Hash.ZERO;
        var end = new BlockHeader(1, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.of(next.hash()));
        var certificate = new Certificate(BitSet.valueOf(new byte[] {1}), BLOCK_KEY.sign(end.hash(network)));
        List<EpochChange> changes = List.of(new EpochChange(new CertifiedHeader(end, certificate), next));
        return new EvidenceFile(
                new RosterChain(genesis, changes.subList(0, epoch)),
                new Version1Evidence.OldFork(epoch, 0, eventAt(epoch, 1), eventAt(epoch, 1 + apartMillis)));
    }

    private Version1Evidence.OldEvent eventAt(int epoch, long timeMillis) {
        var slot = new Slot(0, 0, 0);
        var header = new Encoder().text("commons/event/1").raw(network.bytes());
        slot.encode(header.varint(epoch));
        header.raw(Hash.ZERO.bytes()).varint(timeMillis).flag(false).raw(Hash.ZERO.bytes());
        return new Version1Evidence.OldEvent(
                epoch,
                slot,
                Hash.ZERO,
                timeMillis,
                Optional.empty(),
                Hash.ZERO,
                KEY.sign(Hash.of(header).bytes()));
    }
}

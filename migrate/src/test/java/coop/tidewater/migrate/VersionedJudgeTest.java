package coop.tidewater.migrate;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Version1Evidence;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VersionedJudgeTest {
    private static final Hash NETWORK = Hash.of(new byte[1]);
    private static final SigningKey KEY = SigningKey.fromSeed(NETWORK.bytes());
    private static final Committee OLD = Committee.first(
            NETWORK,
            new Roster(
                    0,
                    Version.FIRST,
                    List.of(new Seat(
                            0,
                            KEY.publicKey(),
                            BlsSecretKey.fromSeed(NETWORK.bytes()).publicKey(),
                            KEY.publicKey(),
                            "a:1"))));

    @Test
    void aWellSignedActionIsAForgeryOnlyIfVersion1CouldNotReadIt() {
        assertThat(new VersionedJudge().upholds(accusing(new Operation.PayRequest(1, 5, "x", 0)), OLD))
                .isTrue();
        assertThat(new VersionedJudge().upholds(accusing(new Operation.Transfer(1, 5)), OLD))
                .isFalse();
    }

    @Test
    void anActionThatNamesAHistoryIsAForgeryOnlyBeforeVersion4() {
        Action early =
                Action.sign(NETWORK, new HistoryId(7), 0, KEY, 0, Action.NO_EXPIRY, new Operation.Transfer(1, 5));

        for (int version : List.of(Version.THIRD, Version.FOURTH)) {
            Committee committee =
                    Committee.first(NETWORK, new Roster(0, version, OLD.roster().seats()));
            Event event = Event.create(
                    NETWORK,
                    committee.id(),
                    new Slot(0, 0, 0),
                    List.of(),
                    1,
                    Payload.of(List.of(early.toItem())),
                    hash -> KEY.sign(hash.bytes()));
            var evidence =
                    new Evidence.Forgery(event.signedHeader(), event.payload().excerpt(0));

            assertThat(new VersionedJudge().upholds(evidence, committee)).isEqualTo(version == Version.THIRD);
        }
    }

    private static Evidence accusing(Operation carried) {
        Payload payload =
                Payload.of(List.of(Action.sign(NETWORK, 0, KEY, 0, carried).toItem()));
        var slot = new Slot(0, 0, 0);
        var header = new Encoder().text("commons/event/1").raw(NETWORK.bytes());
        slot.encode(header.varint(0));
        header.raw(Hash.ZERO.bytes()).varint(1).flag(false).raw(payload.hash().bytes());
        return new Version1Evidence.OldForgery(
                new Version1Evidence.OldEvent(
                        0,
                        slot,
                        Hash.ZERO,
                        1,
                        Optional.empty(),
                        payload.hash(),
                        KEY.sign(Hash.of(header).bytes())),
                payload.excerpt(0));
    }
}

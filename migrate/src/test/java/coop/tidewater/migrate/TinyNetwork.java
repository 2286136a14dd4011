package coop.tidewater.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One ledger of four seats. If it is founded under version 1, it is moved at once. */
final class TinyNetwork {
    static final long MOVE_MILLIS = Instant.parse("2027-03-10T00:00:00Z").toEpochMilli();
    static final long LATER_MILLIS = MOVE_MILLIS + 10_000;

    /** A ledger leaves their checking to its caller. */
    private static final Certificate CERTIFICATE =
            new Certificate(BitSet.valueOf(new byte[] {7}), BlsSignature.of(new byte[BlsSignature.BYTES]));

    private TinyNetwork() {}

    static Ledger open(Path folder, int version, Consumer<Founding> fill) {
        Genesis genesis;
        try (Founding founding = Founding.inFolder(folder.resolve("founded"), MOVE_MILLIS)) {
            fill.accept(founding);
            List<Seat> seats = IntStream.range(0, 4).mapToObj(TinyNetwork::seat).toList();
            genesis = founding.finish("town", new Roster(0, version, seats), Genesis.Discipline.STANDARD);
        }
        if (version == Version.FIRST) {
            reopen(folder, genesis).close();
            try (V1Ledger old = V1Ledger.open(genesis, folder.resolve("ledger"))) {
                old.certify(new CertifiedHeader(old.restart(Hash.ZERO), CERTIFICATE));
            }
        }
        return reopen(folder, genesis);
    }

    static Ledger reopen(Path folder, Genesis genesis) {
        return Ledger.open(genesis, folder.resolve("founded"), folder.resolve("ledger"));
    }

    static Verdict perform(Ledger ledger, long signer, SigningKey key, Operation operation) {
        Action action = Action.sign(
                ledger.genesis().hash(), signer, key, ledger.applied().height(), operation);
        long epoch = ledger.roster().epoch();
        Applied block = ledger.apply(
                        epoch,
                        ledger.applied().nextRound(),
                        LATER_MILLIS,
                        List.of(new CheckedEvent(Hash.ZERO, epoch, List.of(action), List.of())))
                .orElseThrow();
        return ledger.certify(new CertifiedHeader(block.header(), CERTIFICATE))
                .outcome(0)
                .verdict();
    }

    static SigningKey key(String name) {
        return SigningKey.fromSeed(seed(name));
    }

    private static Seat seat(int id) {
        return new Seat(
                id,
                key("node " + id).publicKey(),
                BlsSecretKey.fromSeed(seed("blocks " + id)).publicKey(),
                key("operator " + id).publicKey(),
                "node" + id + ":1");
    }

    private static byte[] seed(String name) {
        return Hash.of(name.getBytes(UTF_8)).bytes();
    }
}

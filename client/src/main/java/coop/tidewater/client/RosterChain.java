package coop.tidewater.client;

import static coop.tidewater.protocol.proof.UnprovedException.check;
import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;

/** A {@link Lineage} as a file holds it, not checked yet. Every file that is checked offline begins with one. */
public record RosterChain(Genesis genesis, List<EpochChange> changes) {
    /** Throws an {@code UnprovedException} that names the broken link. */
    public Lineage verify(Hash network) {
        check(genesis.hash().equals(network), "it is of network " + genesis.hash() + ", not " + network);
        return Lineage.of(genesis).then(changes);
    }

    static boolean begins(String magic, byte[] file) {
        byte[] expected = new Encoder().text(magic).toBytes();
        return Arrays.equals(expected, Arrays.copyOf(file, expected.length));
    }

    /** @param magic says what kind of file it is */
    static RosterChain decode(String magic, Decoder in) {
        byte[] expected = new Encoder().text(magic).toBytes();
        require(Arrays.equals(in.raw(expected.length), expected), "it does not begin with " + magic);
        return new RosterChain(Genesis.decode(in), in.list(Integer.MAX_VALUE, EpochChange::decode));
    }

    Encoder encode(String magic) {
        var out = new Encoder().text(magic);
        genesis.encode(out);
        return out.list(changes, EpochChange::encode);
    }
}

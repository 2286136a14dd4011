package coop.tidewater.client;

import static coop.tidewater.protocol.proof.UnprovedException.check;
import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;

/** The chain of rosters from the genesis to one epoch. Every file that is checked offline begins with one. */
public record RosterChain(Genesis genesis, List<EpochChange> changes) {
    /** Gives the last roster, or throws an {@link UnprovedException} that names the broken link. */
    public Roster verify(Hash network) {
        check(genesis.hash().equals(network), "it is of network " + genesis.hash() + ", not " + network);
        Roster roster = genesis.roster();
        for (EpochChange change : changes) {
            check(change.follows(network, roster), "epoch " + roster.epoch() + " did not certify the roster after it");
            roster = change.next();
        }
        return roster;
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

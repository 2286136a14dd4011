package coop.tidewater.client;

import static coop.tidewater.protocol.proof.UnprovedException.check;
import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.List;

/** A receipt with its action and the chain of rosters: anyone who knows the network's id can check it, offline, for ever. */
public record ReceiptFile(Genesis genesis, List<EpochChange> epochChanges, Action action, Receipt receipt) {
    private static final String MAGIC = "commons/receipt/1";

    /**
     * Gives the roster that certified the receipt.
     *
     * @throws UnprovedException naming the first check that fails
     */
    public Roster verify(Hash network) {
        check(genesis.hash().equals(network), "it is of network " + genesis.hash() + ", not " + network);
        Roster roster = genesis.roster();
        for (EpochChange change : epochChanges) {
            check(change.follows(network, roster), "epoch " + roster.epoch() + " did not certify the roster after it");
            roster = change.next();
        }
        check(receipt.actionId().equals(action.id()), "the receipt is for another action than the one in the file");
        check(
                receipt.inclusion().isIn(receipt.block().header()),
                "the action, position and outcome are not in the block");
        check(
                receipt.block().holds(network, roster),
                "the block is not certified by more than two thirds of its roster");
        return roster;
    }

    public static ReceiptFile fromBytes(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            require(
                    in.octet() == MAGIC.length() && Arrays.equals(in.raw(MAGIC.length()), MAGIC.getBytes(UTF_8)),
                    "it does not begin as a receipt does");
            return new ReceiptFile(
                    Genesis.decode(in),
                    in.list(Integer.MAX_VALUE, EpochChange::decode),
                    Action.decode(in),
                    Receipt.decode(in));
        });
    }

    public byte[] bytes() {
        var out = new Encoder().text(MAGIC);
        genesis.encode(out);
        action.encode(out.list(epochChanges, EpochChange::encode));
        receipt.encode(out);
        return out.toBytes();
    }
}

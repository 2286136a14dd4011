package coop.tidewater.client;

import static coop.tidewater.protocol.proof.UnprovedException.check;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A receipt with its action or payment, and the chain of rosters: anyone who knows the network's id can check it, offline, for ever.
 *
 * @param opening shows a sealed reference to whoever has the file
 */
public record ReceiptFile(RosterChain lineage, Transaction transaction, Receipt receipt, Optional<Opening> opening) {
    private static final String MAGIC = "commons/receipt/1";

    /**
     * Gives the roster that certified the receipt.
     *
     * @throws UnprovedException naming the first check that fails
     */
    public Roster verify(Hash network) {
        Lineage epochs = lineage.verify(network);
        check(
                receipt.actionId().equals(transaction.id()),
                "the receipt is for another action than the one in the file");
        check(
                receipt.inclusion().isIn(receipt.block().header()),
                "the action, position and outcome are not in the block");
        check(
                receipt.block().header().epoch() == epochs.id().number() && epochs.certifies(receipt.block()),
                "the block is not certified by more than two thirds of its roster");
        check(
                opening.stream()
                        .allMatch(shown -> transaction instanceof Action action
                                && action.operation() instanceof SealedTransfer sealed
                                && sealed.commitment().equals(shown.commitment())),
                "the reference is not the one that was sealed");
        return epochs.newest().roster();
    }

    public static ReceiptFile fromBytes(byte[] bytes) {
        return Decoder.whole(
                bytes,
                in -> new ReceiptFile(
                        RosterChain.decode(MAGIC, in),
                        Transaction.of(in.bytes(Item.MAX_BYTES)),
                        Receipt.decode(in),
                        in.remaining() > 0 ? Optional.of(Opening.decode(in)) : Optional.empty()));
    }

    public byte[] bytes() {
        Encoder out = lineage.encode(MAGIC);
        out.bytes(transaction.bytes());
        receipt.encode(out);
        opening.ifPresent(shown -> shown.encode(out));
        return out.toBytes();
    }
}

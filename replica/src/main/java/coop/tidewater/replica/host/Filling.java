package coop.tidewater.replica.host;

import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.Restorable;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.Message;
import java.util.function.Predicate;

/** A peer's answer with something that the ledger lacks, and the way to check each kind. */
public final class Filling {
    private final int peer;
    private final Message.Request request;
    private final byte[] bytes;
    private final Predicate<Block> isOfThisHistory;

    /** @param isOfThisHistory may be asked on any thread */
    public Filling(int peer, Message.Request request, byte[] bytes, Predicate<Block> isOfThisHistory) {
        this.peer = peer;
        this.request = request;
        this.bytes = bytes;
        this.isOfThisHistory = isOfThisHistory;
    }

    public int peer() {
        return peer;
    }

    public Message.Request request() {
        return request;
    }

    public int sizeBytes() {
        return bytes.length;
    }

    /** If so, its check is costly and no block waits for it. A piece is checked against the state, which only the writer may read. */
    public boolean isOfThePast() {
        return !(request instanceof Message.AskPiece);
    }

    /** Any thread may call this. */
    public Checked checkFor(Restorable ledger) {
        return switch (request) {
            case Message.AskPiece asked -> () -> ledger.take(asked.id(), bytes);
            case Message.AskSkipped asked -> checkBlock(asked.height(), ledger);
            case Message.AskChains asked -> ledger.checkChains(asked.firstHeight(), asked.lastHeight(), bytes);
            default -> throw new IllegalArgumentException("a ledger never lacks " + request);
        };
    }

    private Checked checkBlock(long height, Restorable ledger) {
        Block block;
        try {
            block = Decoder.whole(bytes, Block::decode);
            MalformedException.require(
                    block.header().height() == height && isOfThisHistory.test(block),
                    "not the block that was asked for");
        } catch (MalformedException forged) {
            return () -> Delivery.FORGED;
        }
        return ledger.checkSkipped(block);
    }
}

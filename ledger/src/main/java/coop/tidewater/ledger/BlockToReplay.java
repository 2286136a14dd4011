package coop.tidewater.ledger;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.concurrent.ForkJoinTask;

/** A certified block, whose body an idle processor may decode while the block before it is applied. Only the ledger's writer uses it. */
public final class BlockToReplay {
    /** Waking a thread would take longer than a shorter one does. */
    private static final int MIN_BYTES_TO_DECODE_AHEAD = 32 << 10;

    private final CertifiedHeader certified;
    private final ForkJoinTask<Optional<BlockBody>> decoding;
    private final boolean isLong;
    private boolean isBegun;

    public BlockToReplay(Block block) {
        this.certified = block.certified();
        this.isLong = block.body().length >= MIN_BYTES_TO_DECODE_AHEAD;
        this.decoding = ForkJoinTask.adapt(
                () -> Optional.of(block).filter(Block::hasItsBody).map(BlockBody::of));
    }

    public BlockHeader header() {
        return certified.header();
    }

    CertifiedHeader certified() {
        return certified;
    }

    /** Only for one whose turn is near, since it then takes five times the memory. */
    public void decodeAhead() {
        if (isLong && !isBegun) {
            isBegun = true;
            var _ = decoding.fork();
        }
    }

    BlockBody body() {
        return (isBegun ? decoding.join() : decoding.invoke())
                .orElseThrow(() -> new MalformedException("a block's body is not the one that its header names"));
    }
}

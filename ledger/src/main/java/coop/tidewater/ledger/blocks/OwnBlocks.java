package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.LoadedState;
import coop.tidewater.ledger.execution.BegunBlock;
import coop.tidewater.ledger.execution.BlockMaker;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.function.Supplier;

/** Replays the blocks that the disk holds beyond its checkpoint. While one runs, the next is decoded and the last is hashed. */
public record OwnBlocks(LoadedState loaded, History history) {
    private record Stored(Block block, BlockToReplay toReplay, BlockHeader previous) {}

    public void replay() {
        Runnable finishLast = () -> {};
        Optional<Stored> next = after(loaded.chain().newest().header());
        while (next.isPresent() && !loaded.isInAnOlderVersion()) {
            Stored stored = next.get();
            next = after(stored.block.header());
            Runnable finishEarlier = finishLast;
            try {
                finishLast = begin(stored);
            } finally {
                // If the earlier block went wrong, that is the cause of whatever this one has thrown.
                finishEarlier.run();
            }
        }
        finishLast.run();
    }

    private Optional<Stored> after(BlockHeader previous) {
        return history.block(previous.height() + 1).map(block -> {
            var toReplay = new BlockToReplay(block);
            toReplay.decodeAhead();
            return new Stored(block, toReplay, previous);
        });
    }

    /** Gives what finishes it. */
    private Runnable begin(Stored stored) {
        BlockMaker chain = loaded.chain();
        Committee signers = chain.committee();
        BegunBlock begun = explaining(stored, signers, () -> chain.begin(stored.toReplay));
        return () -> {
            BlockMaker.Link link = chain.takeCertified(
                    explaining(stored, signers, begun::finish).header());
            loaded.archivist().republish(new Receipts(stored.block.certified(), link.outcomes()), link);
        };
    }

    private <T> T explaining(Stored stored, Committee signers, Supplier<T> step) {
        try {
            return step.get();
        } catch (MalformedException | DivergenceException e) {
            Block block = stored.block;
            boolean isAsCertified = block.header()
                            .previous()
                            .equals(stored.previous.hash(
                                    loaded.archivist().checkpoint().network()))
                    && block.hasItsBody()
                    && signers.certifies(block.certified());
            throw StoreException.notReplayed(stored.previous.height() + 1, isAsCertified, e);
        }
    }
}

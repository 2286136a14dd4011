package coop.tidewater.ledger.blocks;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.execution.Outcomes;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Archives;
import java.util.List;
import java.util.Optional;

/**
 * The blocks that this node has dropped, or that a snapshot took it past. Each is read from an archive, and believed only with its
 * certificate. What no archive has attested to is not looked for there: other nodes have it.
 */
public record OldHistory(Lineage lineage, History own, Archives archives, ArchiveSource source) {
    /** One archive that holds a block is enough to read it, though it takes more to drop it. */
    private long reach() {
        return archives.listed().stream()
                .mapToLong(archive -> archive.attested().height())
                .reduce(archives.released().height(), Math::max);
    }

    /** Empty if no archive claims that height. */
    public List<Block> blocks(long fromHeight, long maxBytes) {
        return fromHeight < 1 || fromHeight > reach()
                ? List.of()
                : source.fromAny("block " + fromHeight, archive -> read(archive, fromHeight, maxBytes));
    }

    /** Empty if no archive claims that position. */
    public Optional<Block> blockAt(long position) {
        long reach = reach();
        if (reach == 0
                || own.certifiedHeader(reach)
                        .filter(last -> last.header().position() < position)
                        .isPresent()) {
            return Optional.empty();
        }
        return source.fromAny("the block with position " + position, archive -> {
            Block block =
                    read(archive, archive.heightReaching(position, reach), 0).getFirst();
            BlockHeader header = block.header();
            if (header.height() == reach && header.position() < position) {
                return Optional.empty();
            }
            if (position < header.firstPosition()
                    && header.height() - 1 <= archives.waived().height()) {
                throw new ArchivedException(
                        "it lacks the blocks before " + header.height() + ", which a vote has let go");
            }
            UnprovedException.check(
                    header.firstPosition() <= position && position <= header.position(),
                    "its index of the blocks is wrong");
            return Optional.of(block);
        });
    }

    public Optional<Hash> stateHashAt(long position, Toll toll) {
        return blockAt(position).map(block -> {
            BlockHeader header = block.header();
            if (position == header.position()) {
                return header.stateRoot();
            }
            toll.pay(header.actionCount());
            BlockHeader previous = header.height() == 1
                    ? lineage.genesis().header()
                    : blocks(header.height() - 1, 0).getFirst().header();
            return History.stateHashAt(
                    position, previous, new Receipts(block.certified(), Outcomes.of(BlockBody.of(block))));
        });
    }

    public List<Block> read(HistoryCopy archive, long fromHeight, long maxBytes) {
        List<Block> blocks = archive.blocks(fromHeight, maxBytes);
        blocks.forEach(block -> UnprovedException.check(
                lineage.certifies(block), "its block " + block.header().height() + " is not the certified one"));
        return blocks;
    }
}

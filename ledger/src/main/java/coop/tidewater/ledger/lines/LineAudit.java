package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.UnprovedException;
import java.util.List;

/**
 * Holds an archive's lines against its blocks. Both lead to a chain for each account, and if those are equal then so is every line.
 * The directories and the proofs are not checked: a false one can hide a line from a node, but not get a false one past it.
 */
public final class LineAudit {
    private final ChainTable stored = new ChainTable();
    private final ChainTable derived = new ChainTable();
    private long height;

    /** Reads all of the lines. The newest volumes are listed again, since a running archive may have merged them by then. */
    public LineAudit(ArchiveReader archive) {
        follow(archive, LineCatalogue.read(archive).finalVolumes());
        follow(archive, LineCatalogue.read(archive).volumes());
    }

    private void follow(ArchiveReader archive, List<LineCatalogue.Volume> volumes) {
        for (LineCatalogue.Volume volume : volumes) {
            if (volume.height() > height) {
                stored.follow(ArchivedLines.all(archive, volume), 0);
                height = volume.height();
            }
        }
    }

    /** The last block whose lines the archive has. */
    public long height() {
        return height;
    }

    /** Takes every block from the first, and throws at that height if the lines are not theirs. */
    public void check(Block block) {
        if (block.header().height() <= height) {
            derived.write(BlockLines.of(block));
        }
        if (block.header().height() == height) {
            for (long account = 0; account < Math.max(stored.size(), derived.size()); account++) {
                if (!stored.get(account).chain().equals(derived.get(account).chain())) {
                    throw new UnprovedException("the lines of account " + account + " are not those of the blocks");
                }
            }
        }
    }
}

package coop.tidewater.ledger;

import coop.tidewater.protocol.block.BlockHeader;

/**
 * How often a ledger turns to its disk. A checkpoint is taken when any of its three limits is reached; they bound the
 * replay at a start, and the memory that waits to be saved.
 *
 * @param minBlockMillis blocks that come faster than this count by their time, so a quicker beat brings no more syncs or checkpoints.
 *     It is the blocks' own time, so all nodes decide alike
 */
public record Cadence(
        int blocksPerSync,
        int blocksPerCheckpoint,
        int actionsPerCheckpoint,
        int bytesPerCheckpoint,
        int minBlockMillis) {
    public static final Cadence STANDARD = new Cadence(16, 4096, 1 << 17, 96 << 20, 125);

    /** The blocks' time may stand still, if the nodes' clocks have been set back. */
    private static final int MAX_STRETCH = 8;

    public Cadence(int blocksPerSync, int blocksPerCheckpoint, int actionsPerCheckpoint, int bytesPerCheckpoint) {
        this(blocksPerSync, blocksPerCheckpoint, actionsPerCheckpoint, bytesPerCheckpoint, 0);
    }

    /**
     * Whether a checkpoint is due for the number of blocks. It goes by the height itself, and not by the distance from the last one, so
     * ledgers that have fallen out of step meet again. Their snapshots are of use only if they are of the same blocks.
     */
    boolean isAtACheckpointsHeight(BlockHeader last, BlockHeader now) {
        if (now.height() % blocksPerCheckpoint != 0) {
            return false;
        }
        long periodMillis = (long) blocksPerCheckpoint * minBlockMillis;
        return blocksBetween(last, now) == now.height() - last.height()
                || now.timeMillis() / periodMillis != last.timeMillis() / periodMillis
                || now.height() / blocksPerCheckpoint % MAX_STRETCH == 0;
    }

    /** How many blocks it counts from one to the other. */
    long blocksBetween(BlockHeader earlier, BlockHeader later) {
        long blocks = later.height() - earlier.height();
        return minBlockMillis == 0
                ? blocks
                : Math.clamp(
                        (later.timeMillis() - earlier.timeMillis()) / minBlockMillis, blocks / MAX_STRETCH, blocks);
    }
}

package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Lineage;
import java.util.OptionalLong;

/** The network certified another block than this node computed. The node must stop answering. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long firstOpenEpoch;

    /** Or 0 if no rescue is the cause. */
    private final long firstGivenUpHeight;

    private final boolean isOnDisk;
    private final boolean isInTheLog;

    public DivergenceException(BlockHeader own, BlockHeader certified) {
        this(
                "this node's block " + own.height() + " is not the certified one: it computed " + own
                        + ", but the network certified " + certified,
                certified.nextEpoch(),
                certified.isRestart() ? certified.height() : 0,
                false,
                false);
    }

    private DivergenceException(
            String message, long firstOpenEpoch, long firstGivenUpHeight, boolean isOnDisk, boolean isInTheLog) {
        super(message);
        this.firstOpenEpoch = firstOpenEpoch;
        this.isOnDisk = isOnDisk;
        this.isInTheLog = isInTheLog;
        this.firstGivenUpHeight = firstGivenUpHeight;
    }

    /** For a ledger that holds certified blocks which a rescue went on without. They begin at its own restart, if that is a lower one. */
    public static DivergenceException abandoned(BlockHeader own, Lineage ownLineage, BlockHeader end) {
        long first = ownLineage.endOf(end.epoch()).stream()
                .mapToLong(ownEnd -> ownEnd.lastBlock().header().height())
                .reduce(end.height(), Math::min);
        return new DivergenceException(
                "a rescue has given up this node's blocks " + first + " to " + own.height(),
                end.nextEpoch(),
                first,
                true,
                own.nextEpoch() > end.epoch());
    }

    /** For a node whose ledger is the network's, and whose event log is not, from that epoch on. */
    public static DivergenceException abandonedLog(long firstEpoch) {
        return new DivergenceException(
                "a rescue has given up the epoch " + firstEpoch + " that this node's event log is of",
                firstEpoch,
                0,
                false,
                true);
    }

    /** Whether a rescue went on without what the node holds. Nothing is wrong with the node then. */
    public boolean isByARescue() {
        return isInTheLog || isOnDisk();
    }

    /** Whether the node may have run in epochs that are not the network's, from the {@linkplain #firstOpenEpoch() first open one} on. */
    public boolean isInTheLog() {
        return isInTheLog;
    }

    /** Whether the ledger has saved a block that is not the network's. */
    public boolean isOnDisk() {
        return isOnDisk;
    }

    /** The height of the restart, if the ledger holds another block there or the log decides one. */
    public OptionalLong firstGivenUpHeight() {
        return firstGivenUpHeight > 0 ? OptionalLong.of(firstGivenUpHeight) : OptionalLong.empty();
    }

    /** All epochs before it have ended, as the certified block shows. */
    public long firstOpenEpoch() {
        return firstOpenEpoch;
    }
}

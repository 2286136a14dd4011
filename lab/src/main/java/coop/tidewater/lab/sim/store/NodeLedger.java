package coop.tidewater.lab.sim.store;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.snapshot.Donor;
import coop.tidewater.ledger.snapshot.Restorable;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Governance;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** A node's ledger, as far as the simulation uses it. It outlives the node's process. */
public interface NodeLedger extends Donor, Restorable {
    /** A block, the roster of the one after it, and for a round that was just applied, how many of each event's items took a position. */
    record Head(BlockHeader header, Roster nextRoster, List<Integer> placedByEvent) {
        Head(BlockHeader header, Roster nextRoster) {
            this(header, nextRoster, List.of());
        }
    }

    /** Returns to the newest certified block on the disk. */
    Head open();

    /** True if anything was unsynced. */
    boolean losePower();

    /** A stand-in has nothing to make ahead. */
    default void prepare(Committee committee, OrderedRound likely) {}

    /** Empty if the round's epoch has ended. */
    Optional<Head> apply(Committee committee, OrderedRound round);

    Head replay(Block block, List<Event> events);

    void certify(CertifiedHeader block);

    BlockHeader certified();

    /** The newest certified block that would survive a loss of power. */
    BlockHeader durable();

    /** Once the node is back, the blocks from here up must all be on the disk. Lower ones are released, and may have been pruned or skipped. */
    long keptFromHeight();

    /** Another disk, which holds what this one does now. */
    NodeLedger copy();

    /** Changes a record of the state on the disk, as no checksum would notice. */
    void damage();

    /** Reads all that a snapshot may have left out or the node dropped, and throws if any of it is missing or wrong. */
    void readEveryPost(ArchiveSource archives);

    /** Whether it has every line of the blocks that are not released, on the accounts' certified chains. */
    boolean hasEveryLine();

    /** Tells whether it has left anything to the archives. */
    default void countDropped(ObjLongConsumer<String> counts) {}

    /** What coding sees of it since it was last opened. A stand-in cuts no periods. */
    default Optional<SealingView> sealingView() {
        return Optional.empty();
    }

    /** On the same disk. */
    default ShardDisk shards() {
        return new ShardDisk();
    }

    KeyBook keys();

    Governance governance();

    /** As of the newest certified block. */
    ActionStatus status(Action action);

    /** The account with its proof, if this ledger keeps accounts. */
    Optional<Answer> read(Query<?> query);

    default Optional<Answer> read(Query<?> query, ArchiveSource archives) {
        return read(query);
    }

    /** Puts the keys back into a lean body. Empty while it has no state of that height or later. */
    Optional<byte[]> wholeBody(byte[] lean, long heldHeight);
}

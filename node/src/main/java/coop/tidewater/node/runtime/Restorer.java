package coop.tidewater.node.runtime;

import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.Restorable;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.host.Filling;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a {@link Replica} and its ledger's writer, on the writer's thread. It passes on snapshots and their
 * pieces, reports what the ledger lacks, and holds back blocks until the newest page of posts has arrived, and there is room.
 */
public final class Restorer {
    private final Restorable ledger;
    private final Consumer<Consumer<Replica>> replica;
    private final BooleanSupplier hasRoom;

    /** The replica bounds these, as it does all the blocks that it has given the ledger. */
    private final Queue<Runnable> heldBack = new ArrayDeque<>();

    private @Nullable BlockHeader target;
    private Arrears reported = Arrears.UNKNOWN;

    /**
     * @param replica takes inputs for the replica, in order
     * @param hasRoom whether another block may begin. Once that may have changed, {@link #runHeldBack} is to be called
     */
    public Restorer(Restorable ledger, Consumer<Consumer<Replica>> replica, BooleanSupplier hasRoom) {
        this.hasRoom = hasRoom;
        this.ledger = ledger;
        this.replica = replica;
    }

    /** Runs a step that applies or replays a block, as soon as the page of posts that it may add to is held. */
    public void extend(Runnable step) {
        heldBack.add(step);
        if (heldBack.size() == 1) {
            runHeldBack();
        } else {
            reportShortfall();
        }
    }

    public void restore(Anchor snapshot, List<EpochChange> changes) {
        heldBack.clear();
        target = snapshot.header();
        ledger.restore(snapshot, changes);
        reportShortfall();
    }

    public void keep(Filling filling, Checked checked) {
        Delivery delivery = checked.keep();
        replica.accept(core -> core.checked(filling, delivery));
        BlockHeader snapshot = target;
        if (snapshot != null && !ledger.isRestoring()) {
            target = null;
            BlockHeader head = ledger.head().header();
            Lineage lineage = ledger.lineage();
            replica.accept(core -> core.restored(snapshot, head, lineage));
        }
        runHeldBack();
    }

    /** Never from within a step. */
    public void runHeldBack() {
        try {
            while (!heldBack.isEmpty() && hasRoom.getAsBoolean()) {
                heldBack.element().run();
                heldBack.remove();
            }
        } catch (NotHeldException notYet) {
            // It changed nothing, and the ledger has noted what it waits for.
        }
        reportShortfall();
    }

    /** To be called at the start, and after a block is certified: if it was a peer's, its posts' bodies are lacking from then on. */
    public void reportShortfall() {
        Shortfall shortfall = ledger.takeShortfall();
        if (shortfall.isNews()) {
            replica.accept(core -> core.lacks(shortfall));
        }
        Arrears arrears = ledger.arrears();
        if (!arrears.equals(reported)) {
            reported = arrears;
            replica.accept(core -> core.owes(arrears));
        }
    }
}

package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.Pruner;
import coop.tidewater.ledger.lines.RecentLines;
import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.ledger.snapshot.Staging;
import coop.tidewater.ledger.store.CellLog;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Genesis;
import java.util.concurrent.Executor;

/** The store, and all that a ledger keeps in it beside the state. It lasts while a snapshot replaces the state. */
public record Storage(
        Store store, WriteBehind disk, History history, SnapshotStore shelf, Pruner pruner, RecentLines lines) {
    static Storage open(Genesis genesis, Store plain, Executor diskThread, long maxHistoryBytes) {
        var store = new CellLog(plain);
        var disk = new WriteBehind(store, diskThread);
        var shelf = new SnapshotStore();
        var lines = new RecentLines(store, disk, maxHistoryBytes);
        return new Storage(
                store,
                disk,
                new History(genesis, disk),
                shelf,
                new Pruner(store, disk, shelf, lines, maxHistoryBytes),
                lines);
    }

    Staging staging() {
        return new Staging(store, disk);
    }
}

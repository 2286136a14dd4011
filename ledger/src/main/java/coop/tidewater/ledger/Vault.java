package coop.tidewater.ledger;

import coop.tidewater.ledger.snapshot.Shelf;
import coop.tidewater.ledger.snapshot.Staging;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Genesis;
import java.util.concurrent.Executor;

/** The store, and all that a ledger keeps in it beside the state. It lasts while a snapshot replaces the state. */
record Vault(Store store, WriteBehind disk, History history, Shelf shelf, Pruner pruner) {
    static Vault open(Genesis genesis, Store store, Executor diskThread, long maxHistoryBytes) {
        var disk = new WriteBehind(store, diskThread);
        return new Vault(
                store, disk, new History(genesis, disk), new Shelf(), new Pruner(store, disk, maxHistoryBytes));
    }

    Staging staging() {
        return new Staging(store, disk);
    }
}

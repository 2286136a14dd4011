package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Decoder;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The snapshots that this node serves: its last checkpoints, each a frozen view of the store and a manifest. Taking
 * one copies no record. Every node takes them at the same blocks, so many peers can serve one. Any thread may use this.
 */
public final class SnapshotStore implements AutoCloseable {
    /**
     * At the peak these span over three minutes and a gigabyte of blocks. A link that cannot fetch the hot state in that
     * time could not follow the blocks after it either.
     */
    public static final int SNAPSHOTS = 64;

    /** A frozen view keeps erased posts on the disk. */
    private static final long MAX_AGE_MILLIS = 3600_000;

    private record Snapshot(Anchor block, Manifest manifest, Store.View view) {}

    private final NavigableMap<Long, Snapshot> byHeight = new TreeMap<>();

    /** The view must show exactly the state after that block. */
    public synchronized void add(Anchor block, Manifest manifest, Store.View view) {
        Snapshot replaced = byHeight.put(block.header().height(), new Snapshot(block, manifest, view));
        if (replaced != null) {
            replaced.view.close();
        }
        while (byHeight.size() > SNAPSHOTS || isOldestOutdatedAt(block.header().timeMillis())) {
            byHeight.pollFirstEntry().getValue().view.close();
        }
    }

    private boolean isOldestOutdatedAt(long timeMillis) {
        return byHeight.size() > 2
                && timeMillis - byHeight.firstEntry().getValue().block.header().timeMillis() > MAX_AGE_MILLIS;
    }

    /** Without the blocks after it a snapshot is of no use. */
    public synchronized void dropBelow(long height) {
        while (byHeight.size() > 1 && byHeight.firstKey() < height) {
            byHeight.pollFirstEntry().getValue().view.close();
        }
    }

    /** The newest first. */
    public synchronized List<Anchor> blocks() {
        return byHeight.sequencedValues().reversed().stream()
                .map(Snapshot::block)
                .toList();
    }

    /** @param newest the present state, if there is one. It is no older than any snapshot */
    public Optional<byte[]> piece(PieceId id, Optional<State> newest) {
        if (id.firstMissed() == 0) {
            return piece(id);
        }
        return piece(id)
                .map(bytes -> Decoder.whole(bytes, in -> Chunk.decode(id, in)))
                .flatMap(chunk -> newest.map(state -> ChunkPatch.of(
                        chunk, state.accountRecords().unchangedSince(id.firstMissed() - 1, chunk.records()))));
    }

    private synchronized Optional<byte[]> piece(PieceId id) {
        return byHeight.sequencedValues().reversed().stream()
                .flatMap(snapshot -> read(snapshot, id).stream())
                .findFirst();
    }

    private static Optional<byte[]> read(Snapshot snapshot, PieceId id) {
        if (id.equals(PieceId.manifestOf(snapshot.block.header()))) {
            return Optional.of(snapshot.manifest.bytes());
        }
        if (id.kind() == PieceId.Kind.TREE_PAGES
                && id.root().equals(snapshot.block.header().stateRoot())) {
            return TreeRestoration.read(snapshot.view, id);
        }
        if (id.kind().table.isEmpty()
                || !snapshot.manifest.names(id)
                || snapshot.block.header().height() < id.firstMissed()) {
            return Optional.empty();
        }
        Chunk chunk = id.kind() == PieceId.Kind.VOLUME_ROOTS
                ? snapshot.manifest.volumesOf(id)
                : Chunk.read(snapshot.view, id);
        return Optional.of(chunk.bytes());
    }

    @Override
    public synchronized void close() {
        byHeight.values().forEach(snapshot -> snapshot.view.close());
        byHeight.clear();
    }
}

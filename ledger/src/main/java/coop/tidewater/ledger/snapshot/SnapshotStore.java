package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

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

    private record Snapshot(Anchor block, Manifest manifest, Store.View view) {}

    private final NavigableMap<Long, Snapshot> byHeight = new TreeMap<>();

    /** The view must show exactly the state after that block. */
    public synchronized void add(Anchor block, Manifest manifest, Store.View view) {
        Snapshot replaced = byHeight.put(block.header().height(), new Snapshot(block, manifest, view));
        if (replaced != null) {
            replaced.view.close();
        }
        if (byHeight.size() > SNAPSHOTS) {
            byHeight.pollFirstEntry().getValue().view.close();
        }
    }

    /** The newest first. */
    public synchronized List<Anchor> blocks() {
        return byHeight.sequencedValues().reversed().stream()
                .map(Snapshot::block)
                .toList();
    }

    public synchronized Optional<byte[]> piece(PieceId id) {
        return byHeight.sequencedValues().reversed().stream()
                .flatMap(snapshot -> read(snapshot, id).stream())
                .findFirst();
    }

    /** Hashes every post of the newest snapshot that has arrived, and gives the first of a page that is wrong. */
    public synchronized OptionalLong firstWrongPost() {
        Store.View view = byHeight.lastEntry().getValue().view;
        Run roots = view.range(Table.POST_PAGE_ROOTS, 0, Long.MAX_VALUE);
        return IntStream.range(0, roots.size())
                .mapToObj(page -> new PieceId(PieceId.Kind.POSTS, page, Hash.fromBytes(roots.value(page))))
                .filter(id -> WholePage.read(view, id)
                        .filter(page -> page.checkAgainst(id.root()).isEmpty())
                        .isPresent())
                .mapToLong(id -> (long) id.number() * PostPage.POSTS)
                .findFirst();
    }

    private static Optional<byte[]> read(Snapshot snapshot, PieceId id) {
        return switch (id.kind()) {
            case MANIFEST ->
                id.equals(PieceId.manifestOf(snapshot.block.header()))
                        ? Optional.of(snapshot.manifest.bytes())
                        : Optional.empty();
            case ACCOUNTS, SPACES, GOVERNANCE, COOPS, NUMBER_PAGES, RUNS, PAGE_ROOTS ->
                snapshot.manifest.names(id)
                        ? Optional.of(Chunk.read(snapshot.view, id).bytes())
                        : Optional.empty();
            case POSTS -> WholePage.read(snapshot.view, id).map(WholePage::bytes);
        };
    }

    @Override
    public synchronized void close() {
        byHeight.values().forEach(snapshot -> snapshot.view.close());
        byHeight.clear();
    }
}

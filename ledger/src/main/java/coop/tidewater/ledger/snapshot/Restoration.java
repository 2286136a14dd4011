package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the hot tables into those of a snapshot, in place. It compares what the disk holds with the manifest, piece by
 * piece, and asks for what differs. It does not matter why they differ, so the same steps bring an old state up to date,
 * fill an empty disk, mend wrong records, and resume a restoration that was cut short.
 */
public final class Restoration {
    private static final byte[] MARK = {1};

    private final Store store;
    private final WriteBehind disk;
    private final Set<PieceId> lacking = new HashSet<>();
    private final List<PieceId> unannounced = new ArrayList<>();
    private final Optional<Manifest> onDisk;
    private @Nullable Manifest manifest;
    private boolean isAfresh = true;

    /** @param onDisk of what the store holds, if that is known. It saves reading and hashing all of it */
    public Restoration(Store store, WriteBehind disk, Optional<Manifest> onDisk, BlockHeader block) {
        this.onDisk = onDisk;
        this.store = store;
        this.disk = disk;
        need(PieceId.manifestOf(block));
    }

    /** Present once every piece has been submitted to the disk. */
    public Optional<StateSummary> result() {
        return Optional.ofNullable(manifest).filter(_ -> lacking.isEmpty()).map(Manifest::summary);
    }

    public Shortfall takeShortfall() {
        var shortfall = new Shortfall(isAfresh, List.of(), List.copyOf(unannounced), lacking.size());
        unannounced.clear();
        isAfresh = false;
        return shortfall;
    }

    /** @throws MalformedException if the bytes are no piece at all */
    public Delivery take(PieceId id, byte[] bytes) {
        if (!lacking.contains(id)) {
            return Delivery.SURPLUS;
        }
        boolean isGenuine = manifest == null ? takeManifest(id, bytes) : takeRecords(manifest, id, bytes);
        if (!isGenuine) {
            return Delivery.FORGED;
        }
        lacking.remove(id);
        return Delivery.KEPT;
    }

    private boolean takeManifest(PieceId id, byte[] bytes) {
        Manifest offered = Decoder.whole(bytes, Manifest::decode);
        if (!offered.leadsTo(id.root())) {
            return false;
        }
        manifest = offered;
        disk.drain();
        try (Store.View held = store.view()) {
            for (HotTable hot : HotTable.values()) {
                offered.piecesOf(hot).stream()
                        .filter(piece -> !onDisk.map(known -> known.names(piece))
                                .orElseGet(() -> offered.vouchesFor(piece, hot.read(held, piece.number()))))
                        .forEach(this::need);
                deleteFrom(held, hot.table, hot.extentIn(offered.summary()).count());
            }
            deleteFrom(
                    held,
                    Table.MISSING_PAGES,
                    HotTable.PAGE_ROOTS.extentIn(offered.summary()).count());
        }
        return true;
    }

    /** An earlier restoration may have been on its way to a later block, with more records. */
    private void deleteFrom(Store.View held, Table table, long firstKey) {
        Run surplus = held.range(table, firstKey, Long.MAX_VALUE);
        var deletions = new Run.Builder(table);
        for (int i = 0; i < surplus.size(); i++) {
            deletions.add(surplus.key(i), new byte[0]);
        }
        var batch = new Batch();
        batch.add(deletions.build());
        disk.submit(batch);
    }

    private boolean takeRecords(Manifest trusted, PieceId id, byte[] bytes) {
        Run records = Decoder.whole(bytes, in -> HotTable.of(id.kind()).decode(id.number(), in));
        if (!trusted.vouchesFor(id, records)) {
            return false;
        }
        var batch = new Batch();
        batch.add(records);
        if (id.kind() == PieceId.Kind.PAGE_ROOTS) {
            batch.add(pagesChangedBy(id, records));
        }
        disk.awaitRoom();
        disk.submit(batch);
        return true;
    }

    /** They are marked in one write with their new roots, so an old page is never taken for the new one. */
    private Run pagesChangedBy(PieceId id, Run roots) {
        var changed = new Run.Builder(Table.MISSING_PAGES);
        try (Store.View held = store.view()) {
            List<Run> before = List.of(HotTable.PAGE_ROOTS.read(held, id.number()));
            for (int i = 0; i < roots.size(); i++) {
                if (!Arrays.equals(Run.find(before, roots.key(i)).orElse(null), roots.value(i))) {
                    changed.add(roots.key(i), MARK);
                }
            }
        }
        return changed.build();
    }

    private void need(PieceId id) {
        lacking.add(id);
        unannounced.add(id);
    }
}

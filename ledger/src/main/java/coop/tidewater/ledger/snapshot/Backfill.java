package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.ledger.tree.DenseTree;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Gets the posts that a snapshot left out, while the node serves: first those that a block waits for, then those that
 * readers have missed, then the rest, newest first. Only the writer calls it.
 */
public final class Backfill {
    /** About a second's worth, which is how long a page that a reader missed has to queue. */
    private static final int MAX_PAGES_ASKED = 256;

    private final WriteBehind disk;
    private final MissingPages missing;
    private final DenseTree pageRoots;
    private final Set<Integer> asked = new HashSet<>();
    private int nextPage;
    private boolean isAfresh = true;

    public Backfill(State state, WriteBehind disk) {
        this.disk = disk;
        this.missing = state.missingPages();
        this.pageRoots = state.certifiedTree(Table.POST_PAGE_ROOTS);
        this.nextPage = pageRoots.size() - 1;
    }

    public Shortfall takeShortfall() {
        List<PieceId> urgent = missing.takeAwaited().stream().map(this::idOf).toList();
        urgent.forEach(id -> asked.add(id.number()));
        var pieces = new ArrayList<PieceId>();
        for (int page; asked.size() < MAX_PAGES_ASKED && (page = mostWanted()) >= 0; ) {
            if (asked.add(page)) {
                pieces.add(idOf(page));
            }
        }
        var shortfall = new Shortfall(isAfresh, urgent, pieces, missing.count());
        isAfresh = false;
        return shortfall;
    }

    private int mostWanted() {
        return missing.takeSought().orElseGet(() -> {
            int page = missing.atOrBelow(nextPage);
            nextPage = Math.max(-1, page - 1);
            return page;
        });
    }

    /** @throws MalformedException if the bytes are no page at all */
    public Delivery take(PieceId id, byte[] bytes) {
        if (!missing.contains(id.number()) || !id.equals(idOf(id.number()))) {
            return Delivery.SURPLUS;
        }
        Optional<Batch> page =
                Decoder.whole(bytes, in -> WholePage.decode(id.number(), in)).checkAgainst(id.root());
        if (page.isEmpty()) {
            return Delivery.FORGED;
        }
        disk.awaitRoom();
        // Writes reach the disk in order, so no saved block can need a page that a loss of power takes away.
        disk.submit(page.get());
        missing.arrived(id.number());
        asked.remove(id.number());
        return Delivery.KEPT;
    }

    private PieceId idOf(int page) {
        return new PieceId(PieceId.Kind.POSTS, page, pageRoots.leaf(page));
    }
}

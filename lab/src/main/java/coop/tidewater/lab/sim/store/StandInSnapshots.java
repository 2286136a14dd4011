package coop.tidewater.lab.sim.store;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.snapshot.SnapshotStore;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Anchor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's snapshots in a large simulation. They have no contents, but as many pieces, of the same size, as
 * differ among the members, of whose actions a tenth are posts; and as at the peak, no two snapshots share a hot piece.
 */
final class StandInSnapshots {
    /** Fewer than on a real node, so that a short, light run has a snapshot too. */
    private static final int MAX_BLOCKS_BETWEEN = 20;

    private static final int MEMBERS_PER_PIECE = 1_000;
    private static final int BYTES_PER_MEMBER = 100;
    private static final int MEMBERS_PER_MANIFEST_BYTE = 20;
    private static final int ACTIONS_PER_PAGE = 2_560;
    private static final long LONG_ABSENCE_ACTIONS = 48_000_000;
    private static final int MAX_PAGES_ASKED = 256;
    private static final byte[] PAGE = new byte[100_000];

    private final int hotPieces;
    private final byte[] hotPiece;
    private final byte[] manifest;
    private final Deque<Anchor> shelfNewestFirst = new ArrayDeque<>();
    private final Set<PieceId> lacking = new HashSet<>();
    private final List<PieceId> unannounced = new ArrayList<>();
    private @Nullable Anchor target;
    private boolean isOutdated;
    private long missedActions;
    private int pagesUnasked;
    private boolean isAfresh;

    StandInSnapshots(int members) {
        hotPieces = Math.ceilDiv(members, MEMBERS_PER_PIECE);
        hotPiece = new byte[BYTES_PER_MEMBER * Math.min(members, MEMBERS_PER_PIECE)];
        manifest = new byte[Math.ceilDiv(members, MEMBERS_PER_MANIFEST_BYTE)];
    }

    private byte[] bytesOf(PieceId id) {
        return id.kind() == PieceId.Kind.POSTS ? PAGE : id.kind() == PieceId.Kind.MANIFEST ? manifest : hotPiece;
    }

    /** Takes a snapshot if one is due. */
    void certified(CertifiedHeader block) {
        Optional<BlockHeader> last =
                Optional.ofNullable(shelfNewestFirst.peekFirst()).map(Anchor::header);
        if (block.header().position() - last.map(BlockHeader::position).orElse(0L)
                        >= Cadence.STANDARD.actionsPerCheckpoint()
                || block.header().height() - last.map(BlockHeader::height).orElse(0L) >= MAX_BLOCKS_BETWEEN) {
            shelve(Anchor.of(block));
        }
    }

    private void shelve(Anchor block) {
        shelfNewestFirst.addFirst(block);
        if (shelfNewestFirst.size() > SnapshotStore.SNAPSHOTS) {
            shelfNewestFirst.removeLast();
        }
    }

    void copyShelfOf(StandInSnapshots other) {
        shelfNewestFirst.addAll(other.shelfNewestFirst);
    }

    List<Anchor> blocks() {
        return List.copyOf(shelfNewestFirst);
    }

    Optional<byte[]> piece(PieceId id) {
        boolean isHeld = id.kind() == PieceId.Kind.POSTS
                ? lacking.isEmpty()
                : shelfNewestFirst.stream()
                        .anyMatch(block -> block.header().eventsHash().equals(id.root()));
        return isHeld ? Optional.of(bytesOf(id)) : Optional.empty();
    }

    Optional<Anchor> target() {
        return Optional.ofNullable(target);
    }

    /** From here on the node is as if it had missed twenty minutes of the peak, which would take hours to simulate. */
    void outdate() {
        isOutdated = true;
        shelfNewestFirst.clear();
    }

    boolean hasState() {
        return target == null && !isOutdated;
    }

    void restore(BlockHeader own, Anchor snapshot) {
        missedActions = isOutdated ? LONG_ABSENCE_ACTIONS : snapshot.header().position() - own.position();
        target = snapshot;
        beginAfresh(0);
        need(new PieceId(PieceId.Kind.MANIFEST, 0, snapshot.header().eventsHash()));
    }

    Delivery take(PieceId id, byte[] bytes) {
        if (!lacking.contains(id)) {
            return Delivery.SURPLUS;
        }
        if (!Arrays.equals(bytes, bytesOf(id))) {
            return Delivery.FORGED;
        }
        lacking.remove(id);
        if (id.kind() == PieceId.Kind.MANIFEST) {
            IntStream.range(0, differingPieces())
                    .forEach(piece -> need(new PieceId(PieceId.Kind.ACCOUNTS, piece, id.root())));
        } else if (target != null && lacking.isEmpty()) {
            shelve(target);
            target = null;
            isOutdated = false;
            beginAfresh((int) (missedActions / ACTIONS_PER_PAGE));
        }
        while (pagesUnasked > 0 && lacking.size() < MAX_PAGES_ASKED) {
            need(new PieceId(PieceId.Kind.POSTS, --pagesUnasked, Hash.ZERO));
        }
        return Delivery.KEPT;
    }

    /** Only what has changed is sent. Fitted to real ledgers, of which half differs after 1.3 actions for each member. */
    private int differingPieces() {
        double missed = (double) missedActions;
        return Math.max(1, (int) Math.ceil(hotPieces * missed / (missed + 1.3 * MEMBERS_PER_PIECE * hotPieces)));
    }

    boolean lacksAny() {
        return !lacking.isEmpty();
    }

    Shortfall takeShortfall() {
        var shortfall = new Shortfall(isAfresh, List.of(), List.copyOf(unannounced), lacking.size() + pagesUnasked);
        unannounced.clear();
        isAfresh = false;
        return shortfall;
    }

    private void beginAfresh(int pages) {
        lacking.clear();
        unannounced.clear();
        pagesUnasked = pages;
        isAfresh = true;
    }

    private void need(PieceId id) {
        lacking.add(id);
        unannounced.add(id);
    }
}

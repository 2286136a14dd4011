package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Shredder;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a snapshot's hot state. It compares what the disk holds with the manifest, piece by piece, and asks for what
 * differs. It does not matter why they differ, so the same steps bring an old state up to date, fill an empty disk, mend
 * wrong records, and resume a restoration that was cut short.
 *
 * <p>Beside a good state it only fills the {@link Staging}. A second restoration, in place, then finds all that it needs there.
 */
public final class Restoration {

    public enum Place {
        STAGING,
        TABLES
    }

    /** The checkpoint that the store holds. */
    public record GoodState(long height, Manifest manifest) {}

    /** So many bytes of accounts fill a file, and are worth hashing on several threads. */
    private static final int BYTES_PER_WRITE = 6 << 20;

    private final Store store;
    private final WriteBehind disk;
    private final Staging staging;
    private final Place place;
    private final long height;
    private final TreeRestoration trees;
    private final Set<PieceId> lacking = new HashSet<>();
    private final Deque<PieceId> unsought = new ArrayDeque<>();
    private final List<PieceId> unannounced = new ArrayList<>();
    /** For each chunk that is awaited and is not its piece's first, the leaves from its offset on. */
    private final Map<PieceId, List<Hash>> provedLeaves = new HashMap<>();

    private final Optional<GoodState> onDisk;
    private @Nullable Manifest manifest;
    private Optional<TreeRestoration> stagedTrees = Optional.empty();
    private Optional<State> inMemory = Optional.empty();
    private Consumer<Run> alsoWritten = _ -> {};
    private Run.Builder unwritten = new Run.Builder(Table.ACCOUNTS);
    private boolean isAfresh = true;

    /** @param onDisk if there is one. It saves reading and hashing all of it */
    public Restoration(Staging staging, Place place, Optional<GoodState> onDisk, BlockHeader block) {
        this.store = staging.store();
        this.disk = staging.disk();
        this.staging = staging;
        this.place = place;
        this.onDisk = onDisk;
        this.height = block.height();
        this.trees = new TreeRestoration(staging, place, block.stateRoot());
        need(PieceId.manifestOf(block));
    }

    /** Only for speed, in the staging: the good state as memory has it, without uncertified blocks. It may be ahead of the disk's. */
    public void compareWith(State good) {
        inMemory = Optional.of(good);
    }

    /**
     * Only for speed, in place: it takes what a whole restoration to the same block has just staged, and checks none of it again.
     *
     * @param visitor is shown each table's records as they are written, in order
     */
    public void takeOver(Restoration staged, Consumer<Run> visitor) {
        stagedTrees = Optional.of(staged.trees);
        alsoWritten = visitor;
    }

    /** Present once every piece has been submitted to the disk. */
    public Optional<Manifest> result() {
        return Optional.ofNullable(manifest).filter(_ -> lacking.isEmpty());
    }

    /** Trees' pages go first, since their hashes wait in memory. */
    public Shortfall takeShortfall() {
        List<PieceId> first = unannounced.stream()
                .filter(id -> id.kind() == PieceId.Kind.TREE_PAGES)
                .toList();
        var shortfall = new Shortfall(isAfresh, first, List.copyOf(unannounced), lacking.size());
        unannounced.clear();
        isAfresh = false;
        return shortfall;
    }

    /** @throws MalformedException if the bytes are no piece at all */
    public Delivery take(PieceId id, byte[] bytes) {
        if (!lacking.contains(id)) {
            return Delivery.SURPLUS;
        }
        boolean isGenuine = switch (id.kind()) {
            case MANIFEST -> takeManifest(id, bytes);
            case TREE_PAGES -> trees.take(id, bytes);
            default -> takeFetched(id, bytes);
        };
        if (!isGenuine) {
            return Delivery.FORGED;
        }
        lacking.remove(id);

        for (PieceId next; (next = unsought.poll()) != null; ) {
            PieceId wanted = next;
            if (staging.get(wanted).filter(staged -> takeStaged(wanted, staged)).isEmpty()) {
                need(asPatchIfAny(wanted));
            }
        }
        writeAccounts();
        trees.takeRequests(!lacking.isEmpty()).forEach(this::need);
        return Delivery.KEPT;
    }

    private boolean takeManifest(PieceId id, byte[] bytes) {
        Manifest offered = Decoder.whole(bytes, Manifest::decode);
        if (!offered.leadsTo(id.root())) {
            return false;
        }
        manifest = offered;
        if (place == Place.TABLES) {
            staging.beginOverwriting();
        }
        disk.drain();
        stagedTrees.ifPresent(TreeRestoration::moveIntoPlace);
        try (Store.View held = store.view()) {
            for (HotTable hot : HotTable.ALL) {
                offered.piecesOf(hot).forEach(piece -> compare(piece, offered, held));
                deleteFrom(held, hot.table(), hot.extentIn(offered.summary()).count());
            }
            deleteFrom(
                    held,
                    Table.MISSING_PAGES,
                    HotTable.PAGE_ROOTS.extentIn(offered.summary()).count());
            writeVolumeRoots(offered.lastReleasedVolumes());
        }
        return true;
    }

    private void compare(PieceId piece, Manifest offered, Store.View held) {
        HotTable hot = HotTable.of(piece.kind());
        // It may have kept released volumes whole.
        if (onDisk.isPresent() && !hot.equals(HotTable.VOLUME_ROOTS)) {
            if (!onDisk.get().manifest.names(piece)) {
                unsought.add(piece);
            }
        } else if (offered.vouchesFor(piece, hot.leaves(held, piece.number(), 0))) {
            seekTreesOf(held.range(
                    hot.table(), HotTable.firstKeyOf(piece.number()), HotTable.firstKeyOf(piece.number() + 1)));
        } else {
            unsought.add(piece);
        }
    }

    /** To be called before these proved records are written. */
    private void seekTreesOf(Run records) {
        for (Owner.Kind kind : Owner.Kind.values()) {
            if (records.table().contents().equals(Optional.of(kind.table()))) {
                Function<byte[], Optional<PageRef>> rootOf =
                        record -> Decoder.whole(record, kind.table().decoder()).rootPage();
                var roots = new TreeMap<Long, PageRef>();
                IntStream.range(0, records.size())
                        .filter(i -> records.length(i) > 0)
                        .filter(i -> kind != Owner.Kind.ACCOUNT
                                || Account.hasTree(new Decoder(records.values(), records.start(i), records.length(i))))
                        .forEach(
                                i -> rootOf.apply(records.value(i)).ifPresent(root -> roots.put(records.key(i), root)));
                List<Run> former = onDisk.isPresent() && !roots.isEmpty() ? List.of(formerOf(records)) : List.of();
                roots.forEach((number, root) -> trees.seek(
                        new Owner(kind, number), root, Run.find(former, number).flatMap(rootOf)));
            }
        }
    }

    private Run formerOf(Run records) {
        try (Store.View held = store.view()) {
            return held.range(records.table(), records.key(0), records.key(records.size() - 1) + 1);
        }
    }

    private void writeVolumeRoots(Run roots) {
        if (place == Place.TABLES) {
            var batch = new Batch();
            batch.add(roots);
            disk.submit(batch);
        }
    }

    /** An earlier restoration may have been on its way to a later block, with more records. */
    private void deleteFrom(Store.View held, Table table, long firstKey) {
        if (place == Place.TABLES) {
            var batch = new Batch();
            batch.add(held.range(table, firstKey, Long.MAX_VALUE).deletions());
            disk.submit(batch);
        }
    }

    private PieceId asPatchIfAny(PieceId id) {
        return onDisk.filter(good -> id.kind() == PieceId.Kind.ACCOUNTS && good.height < height)
                .map(good -> id.missing(good.height + 1))
                .orElse(id);
    }

    private boolean takeFetched(PieceId asked, byte[] bytes) {
        PieceId id = asked.missing(0);
        Optional<HeldAccounts> held = heldOf(id);
        byte[] chunk = asked.equals(id)
                ? bytes
                : ChunkPatch.apply(
                        bytes,
                        held.map(HeldAccounts::records).orElseGet(() -> goodPiece(id)),
                        HotTable.firstKeyOf(id.number()) + id.offset());
        return takeChunk(id, Decoder.whole(chunk, in -> Chunk.decode(id, in)), held);
    }

    private Optional<HeldAccounts> heldOf(PieceId id) {
        return inMemory.filter(_ -> id.kind() == PieceId.Kind.ACCOUNTS)
                .map(state -> HeldAccounts.of(id, onDisk.orElseThrow(), state));
    }

    private Run goodPiece(PieceId id) {
        try (Store.View held = store.view()) {
            return held.range(Table.ACCOUNTS, HotTable.firstKeyOf(id.number()), HotTable.firstKeyOf(id.number() + 1));
        }
    }

    private boolean takeStaged(PieceId id, byte[] bytes) {
        Chunk chunk = Decoder.whole(bytes, in -> Chunk.decode(id, in));
        if (stagedTrees.isPresent()) {
            install(id, chunk.records());
            return true;
        }
        Run records = id.kind() == PieceId.Kind.ACCOUNTS
                ? HeldAccounts.filled(chunk.records(), goodPiece(id))
                : chunk.records();
        return takeChunk(id, new Chunk(records, chunk.laterLeaves()), heldOf(id));
    }

    private void install(PieceId id, Run records) {
        int end = id.offset() + records.size();
        long count = HotTable.of(id.kind())
                .extentIn(Objects.requireNonNull(manifest).summary())
                .count();
        if (end < Math.min(HotTable.PIECE_RECORDS, count - HotTable.firstKeyOf(id.number()))) {
            unsought.addFirst(id.at(end));
        }
        if (id.kind() != PieceId.Kind.ACCOUNTS) {
            write(id, records);
            return;
        }
        for (int i = 0; i < records.size(); i++) {
            if (records.length(i) > 0) {
                unwritten.add(records.key(i), records.values(), records.start(i), records.length(i));
            }
        }
        if (unwritten.valueBytes() >= BYTES_PER_WRITE) {
            writeAccounts();
        }
    }

    private void writeAccounts() {
        if (unwritten.size() > 0) {
            Run accounts = unwritten.build();
            unwritten =
                    Run.Builder.ofExactly(Table.ACCOUNTS, accounts.size(), accounts.values().length + Chunk.FULL_BYTES);
            staging.submit(accounts);
            alsoWritten.accept(accounts);
        }
    }

    private boolean takeChunk(PieceId id, Chunk chunk, Optional<HeldAccounts> held) {
        List<Hash> own = held.map(accounts -> accounts.leavesOf(chunk.records()))
                .orElseGet(() -> HotTable.of(id.kind()).leavesOf(chunk.records()));
        List<Hash> leaves = provedLeaves.get(id);
        if (leaves == null) {
            leaves = Stream.concat(own.stream(), chunk.laterLeaves().stream()).toList();
            if (!Objects.requireNonNull(manifest).vouchesFor(id, leaves)) {
                return false;
            }
        }
        if (!chunk.endsWhereItShould(leaves.size()) || !own.equals(leaves.subList(0, own.size()))) {
            return false;
        }
        provedLeaves.remove(id);
        if (own.size() < leaves.size()) {
            PieceId rest = id.at(id.offset() + own.size());
            provedLeaves.put(rest, List.copyOf(leaves.subList(own.size(), leaves.size())));
            unsought.add(rest);
        }
        Run news = held.map(accounts -> accounts.blanked(chunk.records())).orElse(chunk.records());
        seekTreesOf(news);
        if (place == Place.TABLES) {
            write(id, chunk.records());
        } else {
            staging.put(id, new Chunk(news, chunk.laterLeaves()).bytes());
        }
        return true;
    }

    private void write(PieceId id, Run records) {
        alsoWritten.accept(records);
        var batch = new Batch();
        batch.add(records);
        if (id.kind() == PieceId.Kind.PAGE_ROOTS) {
            batch.add(pagesChangedBy(id, records));
        } else if (id.kind() == PieceId.Kind.ERASURES) {
            deleteErasedBodies(records, batch);
        }
        disk.awaitRoom();
        if (id.kind() == PieceId.Kind.ACCOUNTS) {
            disk.submitInBulk(batch);
        } else {
            disk.submit(batch);
        }
    }

    /** They are marked in one write with their new roots, so an old page is never taken for the new one. */
    private Run pagesChangedBy(PieceId id, Run roots) {
        var changed = new Run.Builder(Table.MISSING_PAGES);
        try (Store.View held = store.view()) {
            List<Run> before = List.of(HotTable.PAGE_ROOTS.read(held, id.number(), id.offset()));
            for (int i = 0; i < roots.size(); i++) {
                if (!Arrays.equals(Run.find(before, roots.key(i)).orElse(null), roots.value(i))) {
                    changed.add(roots.key(i), MissingPages.Lack.RECORDS::encode);
                }
            }
        }
        return changed.build();
    }

    /** Those of the posts that were erased while this node was away. */
    private void deleteErasedBodies(Run erasures, Batch batch) {
        var bodies = new Run.Builder(Table.POST_BODIES);
        try (Store.View held = store.view()) {
            for (int i = 0; i < erasures.size(); i++) {
                long first = erasures.key(i) * Erasures.POSTS;
                if (held.range(Table.POST_BODIES, first, first + Erasures.POSTS, 1)
                                .size()
                        > 0) {
                    Decoder.whole(erasures.value(i), Erasures::decode).toBits().stream()
                            .filter(place ->
                                    store.get(Table.POST_BODIES, first + place).isPresent())
                            .forEach(place -> bodies.add(first + place, new byte[0]));
                }
            }
        }
        Shredder.delete(bodies.build(), height, batch);
    }

    private void need(PieceId id) {
        lacking.add(id);
        unannounced.add(id);
    }
}

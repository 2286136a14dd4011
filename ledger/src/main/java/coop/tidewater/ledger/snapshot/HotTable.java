package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table that a node must hold whole before it applies a block. Each of its pieces is a subtree of its tree. */
record HotTable(PieceId.Kind kind, Table table) {
    static final List<HotTable> ALL = Stream.of(PieceId.Kind.values())
            .filter(kind -> kind.table.isPresent())
            .map(HotTable::of)
            .toList();

    static final HotTable PAGE_ROOTS = of(PieceId.Kind.PAGE_ROOTS);
    /** Only the whole pieces of released volumes. The manifest has the others' roots. */
    static final HotTable VOLUME_ROOTS = of(PieceId.Kind.VOLUME_ROOTS);

    /** So a piece of the pages' roots is a volume. */
    static final int PIECE_LEVEL = Post.VOLUME_LEVELS - Post.PAGE_LEVELS;

    static final int PIECE_RECORDS = 1 << PIECE_LEVEL;

    static {
        List<Table> sent = ALL.stream().map(HotTable::table).toList();
        if (!StateTable.ALL.stream()
                .filter(StateTable::isInMemory)
                .map(Table::of)
                .allMatch(sent::contains)) {
            throw new IllegalStateException("a table of the state has no kind of piece");
        }
    }

    static HotTable of(PieceId.Kind kind) {
        return new HotTable(kind, kind.table.orElseThrow());
    }

    /** Whether its records are the roots of pages or of volumes. */
    boolean isOfPosts() {
        return table.contents().isEmpty();
    }

    static long firstKeyOf(long piece) {
        return piece * PIECE_RECORDS;
    }

    StateSummary.Extent extentIn(StateSummary summary) {
        long roots = equals(PAGE_ROOTS)
                ? Math.ceilDiv(summary.posts().count(), PostPage.POSTS)
                : summary.releasedVolumes() - summary.releasedVolumes() % PIECE_RECORDS;
        return table.contents()
                .map(summary::extentOf)
                .orElse(new StateSummary.Extent(roots, summary.posts().root()));
    }

    /** One chunk's worth of a piece's records. */
    Run read(Store.View view, long piece, int offset) {
        return view.range(table, firstKeyOf(piece) + offset, firstKeyOf(piece + 1), Chunk.FULL_BYTES);
    }

    /** The leaves of a piece from that offset, as far as the view holds them without a gap. */
    List<Hash> leaves(Store.View view, long piece, int offset) {
        var leaves = new ArrayList<Hash>();
        while (offset + leaves.size() < PIECE_RECORDS) {
            long firstKey = firstKeyOf(piece) + offset + leaves.size();
            Run records = read(view, piece, offset + leaves.size());
            if (records.size() == 0 || records.key(records.size() - 1) != firstKey + records.size() - 1) {
                break;
            }
            leaves.addAll(leavesOf(records));
        }
        return leaves;
    }

    /** A page's or a volume's root is its own leaf. A record of any other length gets a leaf that no true page has. */
    List<Hash> leavesOf(Run records) {
        Optional<StateTable<?>> contents = table.contents();
        return IntStream.range(0, records.size())
                .mapToObj(i -> contents.isPresent()
                        ? contents.get().leafHash(records.values(), records.start(i), records.length(i))
                        : records.length(i) == Hash.BYTES ? Hash.fromBytes(records.value(i)) : Hash.ZERO)
                .toList();
    }
}

package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table that a node must hold whole before it applies a block. Each of its pieces is a subtree of its tree. */
enum HotTable {
    ACCOUNTS(PieceId.Kind.ACCOUNTS, Table.ACCOUNTS),
    SPACES(PieceId.Kind.SPACES, Table.SPACES),
    GOVERNANCE(PieceId.Kind.GOVERNANCE, Table.GOVERNANCE),
    COOPS(PieceId.Kind.COOPS, Table.COOPS),
    NUMBER_PAGES(PieceId.Kind.NUMBER_PAGES, Table.NUMBER_PAGES),
    RUNS(PieceId.Kind.RUNS, Table.RUNS),
    ERASURES(PieceId.Kind.ERASURES, Table.ERASURES),
    PAGE_ROOTS(PieceId.Kind.PAGE_ROOTS, Table.POST_PAGE_ROOTS),
    /** Only the whole pieces of released volumes. The manifest has the others' roots. */
    VOLUME_ROOTS(PieceId.Kind.VOLUME_ROOTS, Table.VOLUME_ROOTS);

    /** So a piece of the pages' roots is a volume. */
    static final int PIECE_LEVEL = Post.VOLUME_LEVELS - Post.PAGE_LEVELS;

    static final int PIECE_RECORDS = 1 << PIECE_LEVEL;

    final PieceId.Kind kind;
    final Table table;

    HotTable(PieceId.Kind kind, Table table) {
        this.kind = kind;
        this.table = table;
    }

    static HotTable of(PieceId.Kind kind) {
        return Stream.of(values()).filter(hot -> hot.kind == kind).findFirst().orElseThrow();
    }

    static long firstKeyOf(long piece) {
        return piece * PIECE_RECORDS;
    }

    StateSummary.Extent extentIn(StateSummary summary) {
        return switch (this) {
            case ACCOUNTS -> summary.accounts();
            case SPACES -> summary.spaces();
            case GOVERNANCE -> summary.governance();
            case COOPS -> summary.coops();
            case NUMBER_PAGES -> summary.numberPages();
            case RUNS -> summary.runs();
            case ERASURES -> summary.erasures();
            case PAGE_ROOTS ->
                new StateSummary.Extent(
                        Math.ceilDiv(summary.posts().count(), PostPage.POSTS),
                        summary.posts().root());
            case VOLUME_ROOTS ->
                new StateSummary.Extent(
                        summary.releasedVolumes() - summary.releasedVolumes() % PIECE_RECORDS,
                        summary.posts().root());
        };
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
        return IntStream.range(0, records.size())
                .mapToObj(i -> this != PAGE_ROOTS && this != VOLUME_ROOTS
                        ? Merkle.leafHash(records.values(), records.start(i), records.length(i))
                        : records.length(i) == Hash.BYTES ? Hash.fromBytes(records.value(i)) : Hash.ZERO)
                .toList();
    }
}

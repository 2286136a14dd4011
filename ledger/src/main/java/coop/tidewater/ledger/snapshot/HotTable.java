package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.state.PostPage;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.state.StateSummary;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Optional;
import java.util.stream.Stream;

/** A table that a node must hold whole before it applies a block. Each of its pieces is a subtree of its tree. */
enum HotTable {
    ACCOUNTS(PieceId.Kind.ACCOUNTS, Table.ACCOUNTS),
    SPACES(PieceId.Kind.SPACES, Table.SPACES),
    GOVERNANCE(PieceId.Kind.GOVERNANCE, Table.GOVERNANCE),
    PAGE_ROOTS(PieceId.Kind.PAGE_ROOTS, Table.POST_PAGE_ROOTS);

    static final int PIECE_LEVEL = 10;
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

    static long firstKeyOf(int piece) {
        return (long) piece * PIECE_RECORDS;
    }

    StateSummary.Extent extentIn(StateSummary summary) {
        return switch (this) {
            case ACCOUNTS -> summary.accounts();
            case SPACES -> summary.spaces();
            case GOVERNANCE -> summary.governance();
            case PAGE_ROOTS ->
                new StateSummary.Extent(
                        Math.ceilDiv(summary.posts().count(), PostPage.POSTS),
                        summary.posts().root());
        };
    }

    Run read(Store.View view, int piece) {
        return view.range(table, firstKeyOf(piece), firstKeyOf(piece) + PIECE_RECORDS);
    }

    /** Empty if these cannot be this table's records. */
    Optional<Hash> rootOf(Run records) {
        var leaves = new ArrayList<Hash>(records.size());
        for (int i = 0; i < records.size(); i++) {
            if (this != PAGE_ROOTS) {
                leaves.add(Merkle.leafHash(records.values(), records.start(i), records.length(i)));
            } else if (records.length(i) == Hash.BYTES) {
                leaves.add(Hash.fromBytes(records.value(i)));
            }
        }
        return leaves.isEmpty() || leaves.size() < records.size()
                ? Optional.empty()
                : Optional.of(MerkleTree.of(leaves).root());
    }

    static byte[] encode(Run records) {
        var out = new Encoder(records.values().length + 4 * records.size()).varint(records.size());
        for (int i = 0; i < records.size(); i++) {
            out.varint(records.length(i)).raw(records.values(), records.start(i), records.length(i));
        }
        return out.toBytes();
    }

    Run decode(int piece, Decoder in) {
        var records = new Run.Builder(table);
        for (int count = in.varint(PIECE_RECORDS); records.size() < count; ) {
            records.add(firstKeyOf(piece) + records.size(), in.bytes(Integer.MAX_VALUE));
        }
        return records.build();
    }
}

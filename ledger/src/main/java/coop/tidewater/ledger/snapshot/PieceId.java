package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;

/**
 * Names a piece of a snapshot by its place and by the hash that it must have. So it can be checked by itself, and any
 * peer can serve it from any of its snapshots in which that place has not changed.
 *
 * @param offset how many of the piece's records to leave out, since they came in earlier {@linkplain Chunk chunks}
 * @param firstText for posts: the texts before this one are to be left out, since they are held
 */
public record PieceId(Kind kind, long number, Hash root, int offset, int firstText) {
    /** So many pages last for three thousand years, and the records of so many pieces can be counted in a long. */
    private static final long MAX_NUMBER = 1L << 40;

    public enum Kind {
        /** The roots of all the pieces of the hot state. Its own root is the block's state root. */
        MANIFEST,
        ACCOUNTS(Table.ACCOUNTS),
        SPACES(Table.SPACES),
        GOVERNANCE(Table.GOVERNANCE),
        COOPS(Table.COOPS),
        NUMBER_PAGES(Table.NUMBER_PAGES),
        RUNS(Table.RUNS),
        ERASURES(Table.ERASURES),
        PAGE_ROOTS(Table.POST_PAGE_ROOTS),
        /** The first posts of a page, with their bodies. Its offset says how many, since posts are only ever appended. */
        POSTS,
        /** The roots of 1,024 released volumes of posts. */
        VOLUME_ROOTS(Table.VOLUME_ROOTS);

        /** The one whose records such a piece has. */
        final Optional<Table> table;

        Kind() {
            this.table = Optional.empty();
        }

        Kind(Table table) {
            this.table = Optional.of(table);
        }
    }

    public PieceId(Kind kind, long number, Hash root) {
        this(kind, number, root, 0);
    }

    public PieceId(Kind kind, long number, Hash root, int offset) {
        this(kind, number, root, offset, 0);
    }

    /** Whether it names no text. Blocks wait for those posts' records, so the texts come with them only if they are short. */
    public boolean isForRecords() {
        return firstText > 0 && firstText == offset;
    }

    PieceId at(int otherOffset) {
        return new PieceId(kind, number, root, otherOffset);
    }

    public static PieceId manifestOf(BlockHeader block) {
        return new PieceId(Kind.MANIFEST, 0, block.stateRoot());
    }

    public static PieceId decode(Decoder in) {
        Kind kind = in.choice(Kind.values());
        long number = decodeNumber(in);
        Hash root = Hash.decode(in);
        int both = in.varint(HotTable.PIECE_RECORDS * (kind == Kind.POSTS ? Post.PER_PAGE : 1) - 1);
        return new PieceId(kind, number, root, both % HotTable.PIECE_RECORDS, both / HotTable.PIECE_RECORDS);
    }

    private static long decodeNumber(Decoder in) {
        long number = in.varint();
        MalformedException.require(number <= MAX_NUMBER, "no piece has so high a number");
        return number;
    }

    public void encode(Encoder out) {
        root.encode(out.choice(kind).varint(number));
        out.varint(offset + (long) HotTable.PIECE_RECORDS * firstText);
    }
}

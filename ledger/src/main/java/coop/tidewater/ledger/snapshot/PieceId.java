package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Names a piece of a snapshot by its place and by the hash that it must have. So it can be checked by itself, and any
 * peer can serve it from any of its snapshots in which that place has not changed.
 *
 * @param offset how many of the piece's records to leave out, since they came in earlier {@linkplain Chunk chunks}
 * @param wanted ascending: the keys of the trees' pages, or the places of the posts whose texts the node lacks
 * @param firstMissed for accounts: the height after the state that the node holds, if it wants a {@link ChunkPatch}; or 0
 * @param hasRecords for posts: the node wants only their texts
 */
public record PieceId(
        Kind kind, long number, Hash root, int offset, List<Long> wanted, long firstMissed, boolean hasRecords) {
    static final int MAX_TREE_PAGES = 256;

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
        /** Pages of the owners' trees. Its root is the block's state root, and whoever asks knows their hashes. */
        TREE_PAGES,
        /** The roots of 1,024 released volumes of posts. */
        VOLUME_ROOTS(Table.VOLUME_ROOTS),
        PERIODS(Table.PERIODS),
        SEALING(Table.SEALING),
        CARDS(Table.CARDS),
        COUNCIL(Table.COUNCIL);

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
        this(kind, number, root, offset, List.of(), 0);
    }

    public PieceId(Kind kind, long number, Hash root, int offset, List<Long> wanted, long firstMissed) {
        this(kind, number, root, offset, wanted, firstMissed, false);
    }

    PieceId onlyTheTextsAt(List<Long> places) {
        return new PieceId(kind, number, root, offset, places, 0, true);
    }

    static PieceId ofTreePages(Hash stateRoot, List<Long> keys) {
        return new PieceId(Kind.TREE_PAGES, 0, stateRoot, 0, keys, 0);
    }

    PieceId missing(long firstHeight) {
        return new PieceId(kind, number, root, offset, wanted, firstHeight);
    }

    PieceId at(int otherOffset) {
        return new PieceId(kind, number, root, otherOffset);
    }

    public static PieceId manifestOf(BlockHeader block) {
        return new PieceId(Kind.MANIFEST, 0, block.stateRoot());
    }

    public static PieceId decode(Decoder in) {
        Kind kind = in.choice(Kind.values());
        if (kind == Kind.TREE_PAGES) {
            return ofTreePages(Hash.decode(in), decodeKeys(in));
        }
        long number = decodeNumber(in);
        Hash root = Hash.decode(in);
        int offset = in.varint(HotTable.PIECE_RECORDS - 1);
        var id = new PieceId(kind, number, root, offset, kind == Kind.POSTS ? decodePlaces(in) : List.of(), 0);
        if (kind == Kind.POSTS && in.flag()) {
            return id.onlyTheTextsAt(id.wanted);
        }
        return kind == Kind.ACCOUNTS ? id.missing(in.varint()) : id;
    }

    private static List<Long> decodePlaces(Decoder in) {
        byte[] bits = in.bytes(Post.PER_PAGE / Byte.SIZE);
        MalformedException.require(bits.length == 0 || bits[bits.length - 1] != 0, "a set of texts ends in a zero");
        return BitSet.valueOf(bits).stream().asLongStream().boxed().toList();
    }

    private static List<Long> decodeKeys(Decoder in) {
        List<Long> keys = in.list(MAX_TREE_PAGES, Decoder::varint).stream()
                .gather(Gatherers.scan(() -> 0L, Long::sum))
                .toList();
        MalformedException.require(
                keys.stream().allMatch(key -> key >= 0 && key < Long.MAX_VALUE), "no page has so high a key");
        return keys;
    }

    private static long decodeNumber(Decoder in) {
        long number = in.varint();
        MalformedException.require(number <= MAX_NUMBER, "no piece has so high a number");
        return number;
    }

    public void encode(Encoder out) {
        if (kind == Kind.TREE_PAGES) {
            root.encode(out.choice(kind));
            out.varint(wanted.size());
            for (int i = 0; i < wanted.size(); i++) {
                out.varint(wanted.get(i) - (i == 0 ? 0 : wanted.get(i - 1)));
            }
            return;
        }
        root.encode(out.choice(kind).varint(number));
        out.varint(offset);
        if (kind == Kind.POSTS) {
            var places = new BitSet();
            wanted.forEach(place -> places.set(place.intValue()));
            out.bytes(places.toByteArray()).flag(hasRecords);
        }
        if (kind == Kind.ACCOUNTS) {
            out.varint(firstMissed);
        }
    }
}

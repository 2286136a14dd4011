package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * A post without its body, which is a salt and then the text. The record never changes: {@link Erasures} says which bodies are gone,
 * and without the salt nobody can test a guess at the text against the hash.
 *
 * @param previous the number of the space's post before this one, or {@link #NONE}
 */
public record Post(long space, long author, long timeMillis, long previous, Hash bodyHash) implements StateRecord {
    public static final int SALT_BYTES = 16;
    public static final int MAX_TEXT_BYTES = 16 * 1024;

    public static final long NONE = -1;
    /** The author of a closed space's key notes. Others' posts depend on them, so whoever sent one cannot erase it. */
    public static final long NOBODY = 1L << 40;

    /** From here on a post's space is an account's mailbox, which holds the envelopes of sealed references. */
    public static final long FIRST_MAILBOX = 1L << 40;

    /** Posts are stored, fetched and archived in pages. A page is a subtree of the posts' tree, so many levels high. */
    public static final int PAGE_LEVELS = 8;

    public static final int PER_PAGE = 1 << PAGE_LEVELS;

    /** Of a volume that the archives hold, a node keeps only the root. */
    public static final int VOLUME_LEVELS = 18;

    public static final int PAGES_PER_VOLUME = 1 << (VOLUME_LEVELS - PAGE_LEVELS);

    public static long mailboxOf(long account) {
        return FIRST_MAILBOX + account;
    }

    public Hash leafHash() {
        return Merkle.leafHash(bytes());
    }

    public static Post decode(Decoder in) {
        return new Post(in.varint(), in.varint(), in.varint(), in.varint() - 1, Hash.decode(in));
    }

    @Override
    public void encode(Encoder out) {
        bodyHash.encode(out.varint(space).varint(author).varint(timeMillis).varint(previous + 1));
    }
}

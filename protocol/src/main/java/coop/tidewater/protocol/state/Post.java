package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A post without its body, which the state holds by hash so that it can arrive later or be erased.
 *
 * @param previous the number of the space's post before this one, or {@link #NONE}
 * @param bodyHash empty once the post is erased
 */
public record Post(long space, long author, long timeMillis, long previous, Optional<Hash> bodyHash)
        implements StateRecord {
    public static final int MAX_BODY_BYTES = 16 * 1024;
    /** Posts are stored, fetched and archived in pages. */
    public static final int PER_PAGE = 256;

    public static final long NONE = -1;

    public boolean isErased() {
        return bodyHash.isEmpty();
    }

    public Post erased() {
        return new Post(space, author, timeMillis, previous, Optional.empty());
    }

    /** An erased post has the empty body. */
    public boolean hasBody(byte[] body) {
        return bodyHash.map(hash -> hash.equals(Hash.of(body))).orElse(body.length == 0);
    }

    public static Post decode(Decoder in) {
        return new Post(
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint() - 1,
                in.flag() ? Optional.of(Hash.decode(in)) : Optional.empty());
    }

    @Override
    public void encode(Encoder out) {
        out.varint(space).varint(author).varint(timeMillis).varint(previous + 1).flag(!isErased());
        bodyHash.ifPresent(hash -> hash.encode(out));
    }
}

package coop.tidewater.protocol.api;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Joins the {@link Frame.Part}s of one stream. Other frames may come between them, but only one reply is in parts at a time. */
public final class ReplyParts {
    private final int maxBytes;
    private Encoder joined = new Encoder();
    private long tag;

    public ReplyParts(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Gives the reply with its last part.
     *
     * @param anchor that of the stream's last {@link Frame.At}
     */
    public Optional<Frame.Reply> take(Frame.Part part, @Nullable Anchor anchor) {
        require(joined.size() == 0 || part.tag() == tag, "the parts of two replies are mixed");
        require(part.bytes().length <= maxBytes - joined.size(), "a reply is too long");
        tag = part.tag();
        joined.raw(part.bytes());
        if (!part.isLast()) {
            return Optional.empty();
        }
        byte[] bytes = joined.toBytes();
        joined = new Encoder();
        return Optional.of(new Frame.Reply(tag, Decoder.whole(bytes, in -> Response.decode(in, anchor))));
    }
}

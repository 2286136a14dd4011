package coop.tidewater.ledger.history;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.state.Ranges;
import java.util.stream.LongStream;

/** A period cannot be coded, since this seat cannot get the texts of some posts that are not erased. */
public final class LostTextsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Ranges posts;
    private final transient Hash source;

    /** @param source the edition from which they were taken out, or zero */
    public LostTextsException(LongStream posts, Hash source) {
        super("some posts' texts are lacking", null, false, false);
        this.posts = Ranges.of(posts.limit(Hold.Claim.MAX_LOST_TEXTS));
        this.source = source;
    }

    /** What was taken out of an edition was erased, in blocks that a rescue gave up. Any other text may be with a seat that is away. */
    public Hold.Claim claim() {
        return Hold.Claim.ofLost(posts, source, !source.equals(Hash.ZERO));
    }
}

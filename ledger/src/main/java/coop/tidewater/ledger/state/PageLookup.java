package coop.tidewater.ledger.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import java.util.List;
import java.util.Optional;

/**
 * What memory holds of a certified page of posts, taken under the state's lock.
 *
 * @param root the page's; or its volume's, if that is all that the node still holds
 * @param path from there to the root of all posts
 */
record PageLookup(
        long page,
        Holding holding,
        boolean isVolumes,
        Hash root,
        List<Hash> path,
        Optional<byte[]> unsavedPage,
        Erasures erasures) {
    enum Holding {
        ALL,
        /** Some bodies are on their way. */
        RECORDS,
        /** It is on its way. */
        NOTHING,
        /** What it lacks will not come, and is left to the archives. */
        RELEASED,
        ARCHIVED
    }

    long firstPost() {
        return page * Post.PER_PAGE;
    }
}

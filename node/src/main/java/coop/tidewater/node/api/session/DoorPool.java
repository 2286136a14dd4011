package coop.tidewater.node.api.session;

import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;

/** The threads for which requests wait their turn. */
public enum DoorPool {
    INTAKE,
    READERS,
    DOWNLOADS,
    ARCHIVES,

    /** The same for a single post. It takes a round trip and few bytes, so many more may be under way. */
    OLD_POSTS;

    static DoorPool forOld(Request request) {
        return request instanceof Request.Read read
                        && (read.query() instanceof Query.OfPost || read.query() instanceof Query.OfPostRecord)
                ? OLD_POSTS
                : ARCHIVES;
    }
}

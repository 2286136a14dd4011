package coop.tidewater.migrate.v1.ledger;

/** Asked before an answer has a whole block hashed again, so that a reader can ration that. */
public interface Toll {

    int USUAL_ACTION_BYTES = 256;

    /** What a body counts for by its length: a few long posts cost as much to hash as many payments. */
    static int actionsIn(int bodyBytes) {
        return bodyBytes / USUAL_ACTION_BYTES;
    }
}

package coop.tidewater.ledger.blocks;

/** Asked before an answer has a whole block hashed again, so that a reader can ration that. */
public interface Toll {
    Toll FREE = _ -> {};

    int USUAL_ACTION_BYTES = 256;

    /** What a body counts for by its length: a few long posts cost as much to hash as many payments. */
    static int actionsIn(int bodyBytes) {
        return bodyBytes / USUAL_ACTION_BYTES;
    }

    /** Refuses by throwing, which changes nothing. */
    void pay(int actionCount);
}

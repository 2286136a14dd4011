package coop.tidewater.ledger;

/** Asked before an answer has a whole block hashed again, so that a reader can ration that. */
public interface Toll {
    Toll FREE = _ -> {};

    /** Refuses by throwing, which changes nothing. */
    void pay(int actionCount);
}

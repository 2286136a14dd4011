package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.proof.Evidence;
import java.util.Optional;

/** One version's rules, at work on one block. Its methods are called in the order in which they stand here. */
public interface BlockRules {
    /** Does what is due before any action. */
    void begin();

    /** Applies an action whose signature is known to hold. Empty if it takes no position, and then nothing has changed. */
    Optional<Outcome> apply(Action action);

    /** In place of that, for an action whose rule has thrown. It uses up its number and its quotas, and does nothing else. */
    default Optional<Outcome> fail(Action action) {
        throw new IllegalStateException("these rules have no verdict for a rule that throws");
    }

    /** Called after every few actions, before their statements' lines are written into the accounts. */
    default void endWave() {}

    /** Takes evidence that is known to hold, and says whether it changed anything. */
    boolean hear(Evidence evidence);

    /** Takes a hold that is known to be its seat's own, and says whether it has changed anything. */
    boolean hear(Hold hold);

    /** Ends the block. What the ledger has changed by itself takes one position, the last. */
    Optional<Ruling> close();

    /** Follows {@link #close}, in a block that has taken so many positions. */
    void keepHistory(int positions);

    /** In place of those two: ends the block, and the epoch with it. The next has the same seats. No two rescues have one nonce. */
    Ruling restart(Hash nonce);
}

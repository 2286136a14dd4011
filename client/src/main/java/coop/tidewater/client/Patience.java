package coop.tidewater.client;

import coop.tidewater.client.failover.FailoverPolicy;
import java.time.Duration;

/**
 * How long a {@link LedgerClient} waits.
 *
 * @param askAnotherAfter at least, for a node that is silent, before it also asks others
 * @param giveUpAfter in all
 */
public record Patience(Duration askAnotherAfter, Duration giveUpAfter) {
    public static final Patience STANDARD =
            new Patience(Duration.ofMillis(FailoverPolicy.LEAST_PATIENCE_MILLIS), Duration.ofSeconds(90));

    /** For large requests and answers, such as the batches of a pay run, whose copies cost much. */
    public static final Patience BULK = new Patience(Duration.ofSeconds(2), STANDARD.giveUpAfter());

    public Patience givingUpAfter(Duration limit) {
        return new Patience(askAnotherAfter, limit);
    }
}

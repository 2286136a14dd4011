package coop.tidewater.client;

import java.time.Duration;

/**
 * How long a {@link LedgerClient} waits.
 *
 * @param askAnotherAfter for one node, before it also asks the next
 * @param giveUpAfter in all
 */
public record Patience(Duration askAnotherAfter, Duration giveUpAfter) {
    public static final Patience STANDARD = new Patience(Duration.ofSeconds(2), Duration.ofSeconds(90));
}

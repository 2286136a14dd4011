package coop.tidewater.client.verify;

import coop.tidewater.client.Verifier;
import java.util.Optional;

/** Has a program that runs for months log which release it needs, once for each later version that it meets. For one thread. */
public final class UpgradeNotice {
    private static final System.Logger LOG = System.getLogger(UpgradeNotice.class.getName());

    private Optional<String> given = Optional.empty();

    public void giveIfDue(Verifier verifier) {
        Optional<String> advice = verifier.upgradeAdvice();
        if (!advice.equals(given)) {
            given = advice;
            advice.ifPresent(
                    words -> LOG.log(System.Logger.Level.WARNING, "it may meet what it cannot read, since " + words));
        }
    }
}

package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.state.Account;
import java.time.Duration;

/** Nobody can object while no block is made, so that time counts for no delay. */
public final class Stall {
    /** Far longer than the pass over all accounts takes, so that one stall cannot bring about the next. */
    private static final long LONGEST_GAP_MILLIS = Duration.ofMinutes(10).toMillis();

    private Stall() {}

    /** Comes before a block's actions, and says whether it has changed any account. */
    public static boolean putOffDelays(Records records, long lastMillis, long timeMillis) {
        long gapMillis = timeMillis - lastMillis;
        if (gapMillis <= LONGEST_GAP_MILLIS) {
            return false;
        }
        Records.Array<Account> accounts = records.accounts();
        boolean hasChanged = false;
        for (long number = 0; number < accounts.count(); number++) {
            if (hasDelayAt(lastMillis, accounts.peek(number))) {
                accounts.change(number, account -> account.withAccess(putOff(account.accessAt(lastMillis), gapMillis)));
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** An invitation lapses when it was said to. */
    private static boolean hasDelayAt(long timeMillis, Account account) {
        return account.extended()
                .filter(access -> !access.isOffered())
                .flatMap(Access::pending)
                .filter(pending -> pending.dueMillis() > timeMillis)
                .isPresent();
    }

    private static Access putOff(Access access, long millis) {
        return access.withDelay(
                access.pending().map(due -> new Access.Pending(due.vote(), due.dueMillis() + millis)), access.pause());
    }
}

package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.state.Account;

/**
 * A stall puts off every delay that is stored, also one that has run out and that no action has written down. Its moment decides which
 * months a stopped rent owes, so the block after a stall puts such motions back.
 */
public record PastMotions(Records records, AccessRules access, BlockContext block) {
    /** Each may change some thirty other accounts' trees. The rest wait for an action, or for the next stall. */
    private static final int MAX_WRITTEN_DOWN = 256;

    /** Once the stall is added, and before any action. */
    public void keepThrough(long stallMillis) {
        long runningMillis = block.timeMillis() - records.runningTime().stalledMillis();
        long[] due = records.accounts().select(Account::isPlain, stored -> hasStoppedARent(stored, runningMillis));
        for (int place = 0; place < due.length; place++) {
            Account account = records.accounts().get(due[place]).orElseThrow();
            if (!account.hasDelay()) {
                continue;
            }
            if (place < MAX_WRITTEN_DOWN) {
                records.accounts().set(due[place], account.putOff(-stallMillis));
                access.storePrepaid(due[place], account.accessAt(block.timeMillis()));
            } else {
                // No stored time is below zero.
                long storedMillis = dueMillisOf(records.runningTime().toStore(account));
                records.accounts().set(due[place], account.putOff(-Math.min(stallMillis, storedMillis)));
            }
        }
    }

    private static boolean hasStoppedARent(Account stored, long runningMillis) {
        if (!stored.hasDelay() || dueMillisOf(stored) > runningMillis) {
            return false;
        }
        Access before = stored.extended().orElseThrow();
        return before.monthlies().anyMatch(rent -> RentStop.of(rent, before).isPresent());
    }

    private static long dueMillisOf(Account account) {
        return account.extended().flatMap(Access::pending).orElseThrow().dueMillis();
    }
}

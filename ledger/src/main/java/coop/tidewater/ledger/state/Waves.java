package coop.tidewater.ledger.state;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Subject;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Numbering;
import java.util.List;

/** Pulls the accounts that the writer is about to use into the processor's cache, many at a time. */
public final class Waves {
    /** As many as the processor's cache holds with ease. */
    private static final int MAX_PREFETCHED_ACCOUNTS = 1024;

    private final HotArray<Account> accounts;
    private final long[] parties = new long[MAX_PREFETCHED_ACCOUNTS];

    Waves(HotArray<Account> accounts) {
        this.accounts = accounts;
    }

    /** Changes nothing, but makes these few actions quicker to apply. */
    public void begin(List<Action> actions) {
        Action.prefetch(actions);
        int count = 0;
        for (int i = 0; i < actions.size() && count + 2 <= parties.length; i++) {
            Action action = actions.get(i);
            parties[count++] = action.signer();
            Subject subject = action.operation().subject(action.signer());
            if (subject instanceof Subject.AnAccount(long other)) {
                parties[count++] = other;
            } else if (subject instanceof Subject.Payees payees) {
                for (int row = 0; row < payees.rows().size() && count < parties.length; row++) {
                    parties[count++] = payees.rows().get(row).recipient();
                }
            }
        }
        begin(parties, count);
    }

    /** Likewise for reading these few accounts. It overwrites the array. */
    public void prefetchAccounts(long[] numbers) {
        begin(numbers, numbers.length);
    }

    private void begin(long[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            numbers[i] = Numbering.placeOf(numbers[i]);
        }
        accounts.beginWave(numbers, count);
    }
}

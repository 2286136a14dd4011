package coop.tidewater.ledger.rules;

import coop.tidewater.ledger.rules.payments.DebtsOfVersion3;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.spaces.Memberships;
import coop.tidewater.ledger.rules.spaces.RollRules;
import coop.tidewater.protocol.state.Account;
import java.util.function.Predicate;

/**
 * Turns the state that frozen rules have left into one for these, before the actions of the first block after the upgrade. It changes
 * records as any rule does, so it is certified, saved, replayed and audited with that block.
 *
 * <p>The network does not pause for it. So a step may go through the co-ops, and all steps together may look at each account once, on all cores, but
 * none may open a tree for each account. A rule converts those when it first touches them.
 */
final class Upgrade {
    private Upgrade() {}

    static void run(Records records, Trees trees, Meter meter, StateSecret secret, BlockContext block) {
        var debts = new DebtsOfVersion3(records, trees, meter, block);
        var members = new Memberships(records, trees, meter, secret);
        Predicate<Account> mayChange =
                account -> debts.mayConvert(account) || account.roles().mayHaveInvitations();
        for (long number : records.accounts().select(Account::isPlain, mayChange)) {
            Account account = records.accounts().peek(number);
            debts.convert(number, account);
            members.listOldInvitations(number, account.roles());
        }
        new RollRules(records, trees, meter, members, block.timeMillis()).divideOldTrees();
    }
}

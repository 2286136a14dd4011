package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.Outcome;
import coop.tidewater.migrate.v3.protocol.action.SealedTransfer;
import coop.tidewater.migrate.v3.protocol.action.ShareReferences;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.state.Post;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.Entries;
import java.util.Optional;

/** Files the envelopes of sealed references. It looks into none. */
record ReferenceRules(Records records, Trees trees, Meter meter, PaymentRules payments, long timeMillis) {
    Outcome pay(ActingAccount payer, SealedTransfer sealed) {
        Verdict verdict = payments.transfer(payer, sealed);
        return verdict == Verdict.DONE ? Outcome.creating(file(payer, sealed.post(), Post.NONE)) : Outcome.of(verdict);
    }

    /** Each sender's shares are a chain of their own, so no stranger can bury the account's. */
    Outcome share(ActingAccount sender, ShareReferences share) {
        if (records.accounts().get(share.account()).isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_ACCOUNT);
        }
        Entries<Long, Long> newest = trees.of(Sorts.SHARED_REFERENCES, share.account());
        Optional<Long> before = newest.get(sender.number());
        long number = file(sender, share.post(), before.orElse(Post.NONE));
        newest.put(sender.number(), number);
        meter.hold(sender.number(), before.isEmpty() ? Prices.SHARED_REFERENCES_BYTES : 0);
        return Outcome.creating(number);
    }

    private long file(ActingAccount author, Operation.Publish envelope, long previous) {
        return records.posts()
                .add(
                        new Post(envelope.space(), author.number(), timeMillis, previous, envelope.bodyHash()),
                        envelope.body());
    }
}

package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClock;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxException;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * One run of {@code commons mandate collect}.
 *
 * @param payers none stands for all accepted tenants
 * @param takesNew whether to collect from all who are not yet accepted as well
 */
record RentCollection(Acting acting, List<String> payers, boolean takesNew) {
    /** So many are sent one after the other, each with its line and its receipt's file. */
    private static final int FEW = 4;

    void perform() throws IOException {
        Owed due = readOwed();
        if (due.payments.isEmpty()) {
            due.requireCurrent();
            due.requireOfThisMonth();
            due.requireMandates();
            acting.home().say("Nothing is due" + due.others());
            return;
        }
        boolean isAllDone =
                (due.payments.size() > FEW && acting.isPlain()) ? sendTogether(due.payments) : sendInTurn(due.payments);
        // The ledger has the last word: an action whose answer was lost may have been applied, another may have come
        // first, and the first answer may have been too old to show all.
        Owed left = readOwed();
        if (!left.payments.isEmpty()) {
            throw new CommandException(left.payments.size() + " of "
                    + Math.max(left.payments.size(), due.payments.size())
                    + " payments are not proved to be made, and the ledger still shows them as owed"
                    + left.gap().map(words -> ", and " + words).orElse(""));
        }
        left.requireOfThisMonth();
        left.requireMandates();
        acting.home().say((isAllDone ? "All that was due is paid" : "Nothing more is due") + left.others());
    }

    private boolean sendInTurn(List<Operation.Collect> payments) throws IOException {
        boolean isAllDone = true;
        for (Operation payment : payments) {
            try {
                acting.perform(payment);
            } catch (CommandException | CompletionException e) {
                // One tenant who is short must not keep the others' rent from being paid.
                acting.home().warn(Words.explain(e));
                isAllDone = false;
            }
        }
        return isAllDone;
    }

    private boolean sendTogether(List<Operation.Collect> payments) throws IOException {
        try (Session session = acting.openForMany()) {
            Unit unit = session.unit();
            var tally = new Outbox.Collecting() {
                final LongSummaryStatistics made = new LongSummaryStatistics();

                @Override
                public void applied(Sent sent) {
                    if (sent.succeeded()) {
                        made.accept(sent.action().credit().orElseThrow().amount());
                    } else {
                        acting.home().warn(Words.of(sent.action(), sent.receipt(), unit));
                    }
                }

                @Override
                public void failed(Operation.Collect rent, OutboxException why) {
                    acting.home()
                            .warn("for " + AccountName.of(rent.payer()) + ", " + why.getMessage()
                                    + ". It is safe to repeat the command");
                }
            };
            session.outbox().collect(acting.signersAccount(), acting.key().secret(), payments, tally);
            session.keepPosition();
            acting.home()
                    .say(String.format(
                            Locale.ROOT,
                            "%,d of %,d payments are made, for %s. Their receipts are verified, and 'commons outcome' gives any of them again.",
                            tally.made.getCount(),
                            payments.size(),
                            unit.format(tally.made.getSum())));
            return tally.made.getCount() == payments.size();
        }
    }

    private Owed readOwed() throws IOException {
        long signer = acting.signersAccount();
        var dues = new ArrayList<Due>();
        var withoutMandate = new ArrayList<Long>();
        try (Session session = acting.open()) {
            // It also tells which version the network runs. No later answer is older.
            session.read(new Query.OfAccount(signer));
            long asOfMillis = session.lastReadMillis();
            Dues all = session.duesOf(signer);
            var named = new LinkedHashSet<>(
                    payers.stream().map(acting.wallet()::account).toList());
            Dues.Receivables unnamed =
                    named.isEmpty() || takesNew ? all.receivables() : new Dues.Receivables(List.of(), List.of());
            if (takesNew) {
                dues.addAll(unnamed.promised());
            }
            if (named.isEmpty()) {
                dues.addAll(unnamed.owed());
            } else if (named.size() > FEW
                    && !Version1Forms.isInVersion1(session.client().verifier())) {
                var listed = new HashSet<>(all.tenants().keySet());
                listed.retainAll(named);
                named.removeAll(listed);
                all.receivables().all().stream()
                        .filter(due -> listed.contains(due.debtor()))
                        .forEach(dues::add);
            }
            for (long payer : named) {
                dues.addAll(payer == signer ? all.owedBy() : all.with(payer).owedTo());
                if ((payer == signer ? all.landlords() : all.with(payer).tenants()).isEmpty()) {
                    withoutMandate.add(payer);
                }
            }
            List<Operation.Collect> payments = dues.stream()
                    .flatMap(due -> due.collection().stream())
                    .map(rent -> (Operation.Collect)
                            Version1Forms.ifNeeded(rent, session.client().verifier()))
                    .distinct()
                    .toList();
            long uncovered = dues.stream()
                    .filter(due -> due.key().isOfRent()
                            && !due.isAhead()
                            && due.collection().isEmpty())
                    .count();
            return new Owed(payments, withoutMandate, uncovered, takesNew ? List.of() : unnamed.promised(), asOfMillis);
        }
    }

    /**
     * @param withoutMandate the payers who have set up no monthly payment to the signer, or have ended it
     * @param uncovered how many months are owed that only their payers can pay
     * @param leftOut the rents of those who are not yet accepted
     */
    private record Owed(
            List<Operation.Collect> payments,
            List<Long> withoutMandate,
            long uncovered,
            List<Due> leftOut,
            long asOfMillis) {
        String others() {
            return (uncovered == 0
                            ? "."
                            : ", but for " + uncovered + " that no mandate covers any more: see 'commons claim list'.")
                    + ClaimWords.ofNewTenants(leftOut);
        }

        void requireMandates() {
            if (gap().isPresent()) {
                throw new CommandException(gap().get() + ". Nothing else is due" + others());
            }
        }

        Optional<String> gap() {
            return withoutMandate.stream()
                    .map(AccountName::of)
                    .reduce((some, next) -> some + ", " + next)
                    .map(names -> "there is no monthly payment to collect from " + names
                            + ": none was set up, or it has ended");
        }

        /** An old answer is good for finding what is due, but does not show that nothing is. */
        void requireCurrent() {
            if (System.currentTimeMillis() - asOfMillis > LedgerClock.MAX_AGE.toMillis()) {
                throw unknown();
            }
        }

        /** An answer that passes for current may still be from the month before. */
        void requireOfThisMonth() {
            long latestMillis = Math.max(System.currentTimeMillis(), asOfMillis + LedgerClock.MAX_AGE.toMillis());
            if (MandateCommands.monthOf(latestMillis) > MandateCommands.monthOf(asOfMillis)) {
                throw unknown();
            }
        }

        private CommandException unknown() {
            return new CommandException("nothing is left of what was due at " + Words.time(asOfMillis)
                    + ", but no node has proved what is due now. It is safe to repeat the command.");
        }
    }
}

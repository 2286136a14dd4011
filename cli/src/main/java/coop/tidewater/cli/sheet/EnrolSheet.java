package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Fate;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/** Enrols each row of a {@link Sheet} once, however often it is killed and started again. {@link RunPlan} says why. */
public record EnrolSheet(Home home, Session session, Wallet.Key key, Sheet sheet, RunWish wish) {
    /** It throws unless every row is done, and this very command has brought the run to its end. */
    public void perform() throws IOException, InterruptedException {
        RunFolder folder = RunFolder.of(home.wallet(), wish.name());
        var subject =
                new RunSubject(session.client().verifier().network(), session.accountOf(key), sheet.fingerprint());
        try (var _ = folder.lock()) {
            Optional<RunSubject> earlier = folder.subject();
            if (earlier.isEmpty()) {
                begin(folder, subject);
            } else if (!earlier.get().equals(subject)) {
                throw new CommandException(folder.title()
                        + " was made with other rows or for another account. To finish it, put the file back as it was. "
                        + RunWish.HOW_TO_BEGIN);
            }
            // Any answer tells of the rescues that there have been.
            session.read(new Query.OfAccount(subject.account()));
            folder.forgetGivenUp(session.client());
            RunPlan plan = folder.plan();
            Optional<Long> finishedMillis = folder.finishedMillis();
            RunResults results = resultsSoFar(folder, plan);
            if (earlier.isPresent()) {
                home.say("This run was begun before, and has " + results.summary() + ".");
            }
            try (var log = new ReceiptLog(folder.receiptsFile(), session)) {
                var sender = new RunSender(session.client(), results, log, home::say);
                while (true) {
                    RunPlan current = plan;
                    IntFunction<Action> actionOf = row -> current.sign(
                            row,
                            sheet.rows().get(row).operation(),
                            key.secret(),
                            session.client().clock().history());
                    sender.send(sheet.rows().size(), actionOf);
                    List<Integer> displaced = lookUpUnknown(results, current, actionOf, log);
                    if (displaced.isEmpty()) {
                        break;
                    }
                    plan = plan.moving(displaced, session.reserveNumbers(subject.account(), key, displaced.size()));
                    folder.begin(plan.text());
                    finishedMillis = Optional.empty();
                    displaced.forEach(results::reopen);
                }
            }
            results.write(folder.resultsFile());
            String ending = results.summary() + ". Each row's result is in " + folder.resultsFile();
            if (finishedMillis.isPresent()) {
                throw new CommandException(
                        "nothing new was done, because " + folder.title() + " was finished already by "
                                + Words.time(finishedMillis.get()) + ", with " + ending + "\n" + RunWish.HOW_TO_BEGIN);
            }
            if (!results.areAllDone()) {
                throw new CommandException(ending);
            }
            home.say(ending + ", and 'commons receipt' gives its receipt.");
        }
    }

    /** Gives the rows that are proved not to be done, as when the steward's other device has used their numbers. */
    private List<Integer> lookUpUnknown(RunResults results, RunPlan plan, IntFunction<Action> actionOf, ReceiptLog log)
            throws IOException {
        var displaced = new ArrayList<Integer>();
        for (int row : results.unknownRows()) {
            Action action = actionOf.apply(row);
            Fate fate;
            try {
                fate = Fate.of(session.client(), action);
            } catch (CompletionException e) {
                home.warn("no node shows what became of line "
                        + sheet.rows().get(row).line() + ": " + Words.explain(e));
                break;
            }
            switch (fate) {
                case Fate.Applied(Receipt receipt) -> {
                    log.append(new ReceiptLog.Entry(row, action, receipt));
                    results.receipted(row, receipt);
                }
                // This very row, as it was signed before the steward changed keys.
                case Fate.Displaced(Action earlier, Receipt receipt)
                when plan.made(earlier, row) && Intention.asksFor(earlier, action.operation()) -> {
                    log.append(new ReceiptLog.Entry(row, earlier, receipt));
                    results.receipted(row, receipt);
                }
                case Fate.Displaced(Action rival, Receipt _) -> {
                    // The same file is being run from another folder, which would enrol this row too.
                    if (isOfThisSheet(rival)) {
                        return List.of();
                    }
                    displaced.add(row);
                }
                case Fate.Lapsed _ -> displaced.add(row);
                case Fate.Open _ -> {}
            }
        }
        return displaced;
    }

    private boolean isOfThisSheet(Action action) {
        return action.operation() instanceof Operation.Enrol(NewKey enrolled)
                && sheet.rows().stream()
                        .anyMatch(row -> row.operation() instanceof Operation.Enrol(NewKey its)
                                && its.key().equals(enrolled.key()));
    }

    private void begin(RunFolder folder, RunSubject subject) throws IOException {
        long account = subject.account();
        folder.refuseLookalikes(subject, wish);
        if (!session.find(new Query.OfAccount(account), "account " + AccountName.of(account))
                .steward()) {
            throw new CommandException("nothing was sent, because " + Verdict.NOT_A_STEWARD.reason());
        }
        int count = sheet.rows().size();
        long highestNumber = session.reserveNumbers(account, key, count) + count - 1;
        long expiryMillis = session.client().clock().expiryAfter(RunPlan.LIFETIME);
        folder.begin(new RunPlan(subject, highestNumber, expiryMillis, Map.of()).text());
    }

    /** The ledger would refuse these too, but a list that has grown would use up the steward's allowance for refusals. */
    private Map<PublicKey, Long> enrolledByOtherRuns(RunFolder folder, RunSubject subject) throws IOException {
        var accounts = new HashMap<PublicKey, Long>();
        for (RunFolder other : folder.otherEnrolmentsBy(subject)) {
            other.forgetGivenUp(session.client());
            ReceiptLog.read(other.receiptsFile(), entry -> {
                if (entry.action().operation() instanceof Operation.Enrol(NewKey member)) {
                    entry.receipt().outcome().created().ifPresent(account -> accounts.put(member.key(), account));
                }
            });
        }
        return accounts;
    }

    private RunResults resultsSoFar(RunFolder folder, RunPlan plan) throws IOException {
        var results = new RunResults(sheet);
        Map<PublicKey, Long> known = enrolledByOtherRuns(folder, plan.subject());
        for (int row = 0; row < sheet.rows().size(); row++) {
            if (sheet.rows().get(row).operation() instanceof Operation.Enrol(NewKey member)
                    && known.get(member.key()) instanceof Long account) {
                results.enrolledBefore(row, account);
            }
        }
        ReceiptLog.read(folder.receiptsFile(), entry -> {
            if (entry.row() < sheet.rows().size() && plan.made(entry.action(), entry.row())) {
                results.receipted(entry.row(), entry.receipt());
            }
        });
        return results;
    }
}

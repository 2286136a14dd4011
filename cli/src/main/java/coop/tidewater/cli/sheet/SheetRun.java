package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Does each row of a {@link Sheet} once, however often it is killed and started again. {@link RunPlan} says why. */
public record SheetRun(Home home, Session session, Wallet.Key key, Sheet sheet) {
    static final String HOW_TO_BEGIN = "To make a new run, give it a new name with --run";

    /**
     * @param name tells a new run from one that is resumed. The rows cannot, since next month's may be the same.
     * @param isNamed the user chose the name, and did not leave it to the file's
     * @param asWell the user's word that the sheet is not an unfinished one over again
     */
    public record Wish(String name, boolean isNamed, boolean asWell) {}

    /** It throws unless every row is done, and this very command has brought the run to its end. */
    public void perform(Wish wish) throws IOException, InterruptedException {
        RunFolder folder = RunFolder.of(home.wallet(), wish.name());
        try (var _ = folder.lock()) {
            Optional<RunPlan> earlier = folder.plan();
            RunPlan plan = earlier.isPresent() ? resume(folder, earlier.get()) : begin(folder, wish);
            Optional<Long> finishedMillis = folder.finishedMillis();
            RunResults results = resultsSoFar(folder, plan);
            if (earlier.isPresent()) {
                home.say("This run was begun before, and has " + results.summary() + ".");
            }
            try (var log = new ReceiptLog(folder.receiptsFile())) {
                new RunSender(session.client(), results, log, home::say)
                        .send(sheet.rows().size(), row -> plan.sign(row, operationOf(row), key.secret()));
            }
            results.write(folder.resultsFile());
            String ending = results.summary() + ". Each row's result is in " + folder.resultsFile();
            if (finishedMillis.isPresent()) {
                throw new CommandException(
                        "nothing new was done, because " + folder.title() + " was finished already by "
                                + Words.time(finishedMillis.get()) + ", with " + ending + "\n" + HOW_TO_BEGIN);
            }
            if (!results.areAllDone()) {
                throw new CommandException(ending);
            }
            home.say(ending + ", and 'commons receipt' gives its receipt.");
        }
    }

    private RunPlan begin(RunFolder folder, Wish wish) throws IOException {
        long account = session.accountOf(key);
        Hash fingerprint = sheet.fingerprint();
        folder.refuseLookalikes(account, fingerprint, wish);
        checkRecipients();
        checkMeans(signer(account), _ -> true);
        int count = sheet.rows().size();
        long highestNumber = session.reserveNumbers(account, key, count) + count - 1;
        long expiryMillis = session.client().clock().expiryAfter(RunPlan.LIFETIME);
        var plan = new RunPlan(network(), account, fingerprint, highestNumber, expiryMillis);
        plan.write(folder.planFile());
        return plan;
    }

    private RunPlan resume(RunFolder folder, RunPlan plan) {
        if (!plan.network().equals(network())
                || plan.account() != session.accountOf(key)
                || !plan.sheet().equals(sheet.fingerprint())) {
            throw new CommandException(folder.title()
                    + " was made with other rows or for another account. To finish it, put the file back as it was. "
                    + HOW_TO_BEGIN);
        }
        // One reading gives both the balance and the numbers used, so a row that is paid and has no receipt yet is not
        // counted.
        Account signer = signer(plan.account());
        checkMeans(signer, row -> signer.used().showsFree(plan.numberOf(row)));
        return plan;
    }

    private RunResults resultsSoFar(RunFolder folder, RunPlan plan) throws IOException {
        var results = new RunResults(sheet);
        ReceiptLog.read(folder.receiptsFile(), entry -> {
            if (entry.row() < sheet.rows().size() && plan.made(entry.action(), entry.row())) {
                results.receipted(entry.row(), entry.receipt());
            }
        });
        return results;
    }

    /** Accounts are numbered without gaps, so only the highest recipients need looking up. */
    private void checkRecipients() {
        var linesByRecipient = new TreeMap<Long, Long>();
        for (Sheet.Row row : sheet.rows()) {
            if (row.operation() instanceof Operation.Transfer transfer) {
                linesByRecipient.putIfAbsent(transfer.recipient(), row.line());
            }
        }
        sheet.refuseFor(linesByRecipient.reversed().entrySet().stream()
                .limit(Sheet.MAX_COMPLAINTS)
                .takeWhile(named -> session.read(new Query.OfAccount(named.getKey()))
                        .value()
                        .isEmpty())
                .map(named ->
                        new Sheet.Complaint(named.getValue(), "there is no account " + AccountName.of(named.getKey())))
                .toList());
    }

    private void checkMeans(Account signer, IntPredicate isStillToDo) {
        long left = signer.balance();
        for (int row :
                IntStream.range(0, sheet.rows().size()).filter(isStillToDo).toArray()) {
            Operation operation = operationOf(row);
            if (operation instanceof Operation.Enrol && !signer.steward()) {
                throw new CommandException("nothing was sent, because " + Verdict.NOT_A_STEWARD.reason());
            }
            left -= operation instanceof Operation.Transfer transfer ? transfer.amount() : 0;
            if (left < 0) {
                sheet.refuseFor(List.of(new Sheet.Complaint(
                        sheet.rows().get(row).line(),
                        "the " + Words.credits(signer.balance()) + " of " + key.name() + " run out here")));
            }
        }
    }

    private Account signer(long account) {
        return session.find(new Query.OfAccount(account), "account " + AccountName.of(account));
    }

    private Operation operationOf(int row) {
        return sheet.rows().get(row).operation();
    }

    private Hash network() {
        return session.client().verifier().network();
    }
}

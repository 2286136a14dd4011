package coop.tidewater.cli;

import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.crypto.PublicKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mandate", description = "Set up and collect monthly payments, and approve a treasury's runs.")
final class MandateCommands {
    @Command(name = "monthly", description = "Let an account collect a fixed amount once in each month.")
    void monthly(
            @Mixin Voting voting,
            @Parameters(paramLabel = "NAME", description = "Such as Rent.") String name,
            @Parameters(paramLabel = "ACCOUNT") String recipient,
            @Parameters(paramLabel = "CREDITS") long amount,
            @Option(names = "--from", paramLabel = "YYYY-MM", description = "The first month (default: this one).")
                    @Nullable
                    YearMonth from)
            throws IOException {
        voting.vote(session -> new Motion.Grant(new Mandate.Monthly(
                senderOf(voting, session),
                PaymentRun.normalised(name),
                voting.acting().wallet().account(recipient),
                amount,
                from == null
                        ? Mandate.Monthly.monthOf(session.client().clock().newestBlockMillis())
                        : Mandate.Monthly.number(from))));
    }

    @Command(
            name = "run",
            description = "As an officer, approve a file of payments. The treasury then sends it with 'commons pay'.")
    void run(@Mixin Voting voting, @Parameters(paramLabel = "FILE.csv") Path file, @Mixin RunOptions options)
            throws IOException {
        Sheet sheet = Sheet.ofPayments(file);
        PaymentRun run = sheet.asRun(options.wishFor(sheet).name());
        long credits = run.rows().stream().mapToLong(Operation.Transfer::amount).reduce(0, Math::addExact);
        voting.vote(session -> new Motion.Grant(new Mandate.ForRun(senderOf(voting, session), run.id(), credits)));
    }

    @Command(name = "cancel", description = "End a mandate. One officer is enough.")
    void cancel(@Mixin Voting voting, @Parameters(paramLabel = "NAME") String name) throws IOException {
        voting.vote(_ -> new Motion.Cancel(PaymentRun.normalised(name)));
    }

    @Command(
            name = "collect",
            description =
                    "Make the monthly payments that are due from these accounts to you, or from you. It is safe to repeat.")
    void collect(@Mixin Acting acting, @Parameters(paramLabel = "PAYER", arity = "1..*") List<String> payers)
            throws IOException {
        var due = new ArrayList<Operation.Collect>();
        try (Session session = acting.open()) {
            payers.forEach(
                    payer -> due.addAll(dueFrom(acting.wallet().account(payer), acting.signersAccount(), session)));
        }
        int failures = 0;
        for (Operation.Collect payment : due) {
            try {
                acting.perform(payment);
            } catch (CommandException e) {
                // One tenant who is short must not keep the others' rent from being paid.
                acting.home().warn(Words.explain(e));
                failures++;
            }
        }
        if (failures > 0) {
            throw new CommandException(failures + " of " + due.size() + " payments were not made");
        }
        acting.home().say(due.isEmpty() ? "Nothing is due." : "All that was due is paid.");
    }

    private static List<Operation.Collect> dueFrom(long payer, long signer, Session session) {
        return session.access(payer).mandates().stream()
                .flatMap(mandate -> mandate instanceof Mandate.Monthly monthly ? Stream.of(monthly) : Stream.empty())
                .filter(monthly -> (signer == payer || signer == monthly.recipient())
                        && monthly.isDueAt(session.client().clock().newestBlockMillis()))
                .map(monthly -> new Operation.Collect(payer, monthly.name(), monthly.recipient(), monthly.amount()))
                .toList();
    }

    /** A treasury's mandates name its first key, and a member's the one that signs. */
    private static PublicKey senderOf(Voting voting, Session session) {
        Access access = session.access(voting.ward());
        return access.board().areOfficers()
                ? access.keys().getFirst()
                : voting.acting().key().secret().publicKey();
    }
}

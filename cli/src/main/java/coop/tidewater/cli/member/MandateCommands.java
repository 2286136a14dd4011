package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.sheet.RunReview;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.RentWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.Reading;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.RunRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mandate", description = "Set up and collect monthly payments, and approve a treasury's runs.")
public final class MandateCommands {
    @Command(name = "monthly", description = "Let an account collect a fixed amount once in each month.")
    void monthly(
            @Mixin Voting voting,
            @Parameters(paramLabel = "NAME", description = "Such as Rent. Operators can read it.") String name,
            @Parameters(paramLabel = "ACCOUNT") String recipient,
            @Parameters(paramLabel = "AMOUNT") String amount,
            @Option(names = "--from", paramLabel = "YYYY-MM", description = "The first month (default: this one).")
                    @Nullable
                    YearMonth from)
            throws IOException {
        long payee = voting.acting().wallet().account(recipient);
        String normal = PaymentRun.normalised(name);
        voting.vote(session -> new Motion.Grant(new Mandate.Monthly(
                senderOf(voting, session),
                normal,
                payee,
                session.unit().parse(amount),
                Months.number(firstMonth(voting, Optional.ofNullable(from), normal, payee, session)))));
    }

    /** Whoever votes on a mandate may read the whole account, which takes a round trip less than its card. */
    private static Access accessOfPayer(Voting voting, Session session) {
        return session.find(new Query.OfAccount(voting.ward()), "account " + AccountName.of(voting.ward()))
                .accessAt(session.lastReadMillis());
    }

    /** The ledger refuses a mandate for a month that an ended one has paid. This finds that out before a vote, and says why. */
    private static YearMonth firstMonth(
            Voting voting, Optional<YearMonth> from, String name, long payee, Session session) {
        long payer = voting.ward();
        Reading<Account> present = session.read(new Query.OfAccount(payer));
        YearMonth month = Months.named(monthOf(present.block().timeMillis()));
        YearMonth first = from.filter(named -> named.isAfter(month)).orElse(month);
        boolean stands = present.value()
                .flatMap(found -> found.accessAt(present.block().timeMillis()).mandate(name))
                .filter(found -> !found.held())
                .isPresent();
        if (stands) {
            if (first.equals(month)) {
                // This may be the repeat of the command that granted it. A new vote could arrive after it is collected
                // and has ended.
                voting.acting()
                        .signNothing(
                                "nothing was sent, because as of " + session.asOf() + " there is a mandate called \""
                                        + Words.harmless(name) + "\" already. 'commons mandate cancel' ends it");
            }
        } else if (!voting.acting().isBesideRent()) {
            new FirstMonth(session, payer, present, name, payee, first).requireUnpaid();
        }
        return from.orElse(month);
    }

    @Command(
            name = "run",
            description = "As an officer, approve a file of payments. The treasury then sends it with 'commons pay'.")
    void run(
            @Mixin Voting voting,
            @Parameters(paramLabel = "FILE.csv") Path file,
            @Mixin RunOptions options,
            @Mixin PaymentSheetOptions saved)
            throws IOException {
        Sheet sheet = saved.read(file, voting.acting().unit());
        PaymentRun asked = sheet.asRun(options.wishFor(sheet).name());
        long credits =
                asked.rows().stream().mapToLong(Operation.Transfer::amount).reduce(0, Math::addExact);
        voting.vote(session -> {
            Optional<RunRecord> begun = session.read(
                            new Query.OfRun(voting.ward(), asked.id().name()))
                    .value();
            PaymentRun run = Version1Forms.ifNeeded(asked, session.client().verifier())
                    .asKnown(Stream.concat(
                            begun.stream().map(RunRecord::id),
                            session.access(voting.ward()).runs()));
            if (!run.id().equals(asked.id())) {
                voting.acting()
                        .home()
                        .warn(
                                "this run goes without the sheet's references, as in version 1, so its rows will show its name instead");
            }
            begun.filter(known -> known.unpaid().isEmpty() || !known.id().isSameAs(run.id()))
                    .ifPresent(known -> {
                        throw new CommandException(String.format(
                                Locale.ROOT,
                                "nothing was sent, because a run of that name has paid %,d of its %,d rows, and a name is paid once."
                                        + " To approve a new run, give it a new name with --run",
                                known.paidRows(),
                                known.id().rows()));
                    });
            if (begun.isEmpty()) {
                var review = new RunReview(session, voting.ward(), sheet, run);
                review.requireNoneOfVersion1();
                review.requireNoRepeats(options.wishFor(sheet).asWell());
                review.requireNoDebts(voting.acting().isBesideRent());
            }
            return new Motion.Grant(new Mandate.ForRun(senderOf(voting, session), run.id(), credits));
        });
    }

    @Command(
            name = "allowance",
            description = "As an officer, let a bookkeeper pay up to so much in each month, with 'commons pay --from'.")
    void allowance(
            @Mixin Voting voting,
            @Parameters(paramLabel = "NAME", description = "Such as Supplies.") String name,
            @Parameters(paramLabel = "ACCOUNT") String bookkeeper,
            @Parameters(paramLabel = "AMOUNT") String amount)
            throws IOException {
        long account = voting.acting().wallet().account(bookkeeper);
        voting.vote(session -> new Motion.Grant(new Mandate.Allowance(
                senderOf(voting, session),
                PaymentRun.normalised(name),
                account,
                session.unit().parse(amount))));
    }

    @Command(
            name = "confirm",
            description =
                    "Let a monthly payment go on that has been held since the key that set it up left your account.")
    void confirm(@Mixin Voting voting, @Parameters(paramLabel = "NAME") String name) throws IOException {
        voting.vote(session -> {
            if (!(accessOfPayer(voting, session)
                                    .mandate(PaymentRun.normalised(name))
                                    .orElse(null)
                            instanceof Mandate.Monthly monthly)
                    || !monthly.held()) {
                throw new CommandException("nothing was sent, because as of " + session.asOf()
                        + " no monthly payment called \"" + Words.harmless(name) + "\" is held");
            }
            return new Motion.Grant(monthly.confirmedBy(senderOf(voting, session)));
        });
    }

    @Command(
            name = "cancel",
            description =
                    "End a mandate. A rent's months that have begun stay owed, and a rent that you have accepted goes on. One officer is enough.")
    void cancel(@Mixin Voting voting, @Parameters(paramLabel = "NAME") String name) throws IOException {
        String normal = PaymentRun.normalised(name);
        voting.vote(_ -> new Motion.Cancel(normal));
        if (voting.acting().sends() && !voting.isDryRun()) {
            try (Session session = voting.acting().open()) {
                session.duesOf(voting.ward()).rents().byIt().stream()
                        .filter(each -> each.rent().isStated()
                                && PaymentName.same(each.rent().name(), normal))
                        .forEach(each -> voting.acting()
                                .home()
                                .say("The rent goes on, until 'commons rent leave' ends it: "
                                        + RentWords.of(each, session.unit())));
                List<Due> owed = session.duesOf(voting.ward()).owedBy().stream()
                        .filter(due -> due.key().isOfRent() && due.mandate().isEmpty() && due.isCalled(normal))
                        .toList();
                if (!owed.isEmpty()) {
                    voting.acting().home().say("This stays owed:" + ClaimWords.ofOffers(owed, session.unit()));
                }
            } catch (CompletionException | CommandException e) {
                voting.acting().home().warn("it has ended, but no node has shown what stays owed: " + Words.explain(e));
            }
        }
    }

    @Command(
            name = "collect",
            description =
                    "Make the monthly payments that are due from these accounts to you, or from you, for the month that it is here and all that are owed from before. It is safe to repeat.")
    void collect(
            @Mixin Acting acting,
            @Parameters(
                            paramLabel = "PAYER",
                            arity = "0..*",
                            description =
                                    "Without any, all who have accepted a rent of yours, or from whom you have collected before.")
                    @Nullable
                    List<String> named,
            @Option(
                            names = "--new",
                            description =
                                    "Also collect from all others who have set one up to you, and so accept them as tenants.")
                    boolean takesNew)
            throws IOException {
        new RentCollection(acting, named == null ? List.of() : named, takesNew).perform();
    }

    static long monthOf(long timeMillis) {
        return Months.at(timeMillis, ZoneId.systemDefault());
    }

    /** A treasury's mandates name any key, and a member's the one that signs. */
    static PublicKey senderOf(Voting voting, Session session) {
        Access access = accessOfPayer(voting, session);
        return access.board().areOfficers()
                ? access.keys().getFirst()
                : voting.acting().key().secret().publicKey();
    }
}

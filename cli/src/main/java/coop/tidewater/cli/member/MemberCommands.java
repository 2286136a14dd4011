package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Sending;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.AccessWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PollWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerException;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What a member does with an account. */
public final class MemberCommands {
    static final String ACCOUNT_HELP = "An account with its check digits, or the name of a key of yours.";
    public static final String KEY_HELP = "A key's code, or the name of a key of yours.";

    private static final String RERUN_HELP =
            "A file is checked whole before any row is sent. If its run is cut short, repeat the command: no row is done twice.";

    private MemberCommands() {}

    @Command(
            name = "account",
            aliases = "balance",
            description = "Show an account's balance, keys, guardians, mandates and roles.")
    public static final class Show implements Task {
        @Mixin
        private Online online;

        @Parameters(paramLabel = "ACCOUNT", description = ACCOUNT_HELP)
        private String account;

        @Override
        public void perform() throws IOException {
            long number = online.home().wallet().account(account);
            try (Session session = online.open()) {
                try {
                    showAll(session, number);
                } catch (CompletionException failure) {
                    if (LedgerException.isDenial(failure)) {
                        showCard(session, number);
                    }
                    throw failure;
                }
            }
        }

        private void showCard(Session session, long number) {
            AccountCard card = session.card(number);
            online.home()
                    .tell(json -> json.put("account", AccountName.of(number))
                            .setAll(Json.ofRecord(card, session.lastReadMillis())));
            online.home()
                    .say(AccountName.of(number) + " is a " + (card.steward() ? "steward" : "member") + " of co-op "
                            + card.coop() + " (proved at " + session.asOf() + ").");
            try {
                AccessWords.linesOf(session.access(number), session)
                        .forEach(line -> online.home().say("  " + line));
            } catch (CompletionException noGuardian) {
                card.accessAt(session.lastReadMillis())
                        .keys()
                        .forEach(key -> online.home().say("  key " + key));
            }
        }

        private void showAll(Session session, long number) {
            Home home = online.home();
            Account found = session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
            home.tell(json -> {
                json.put("account", AccountName.of(number)).setAll(Json.ofRecord(found, session.lastReadMillis()));
                Facts.put(
                        found.accessAt(session.lastReadMillis()),
                        json.put("decimals", session.unit().decimals()));
            });
            home.say(AccountName.of(number) + " has " + session.unit().format(found.balance()) + " (proved at "
                    + session.asOf() + ").");
            home.say("  " + (found.steward() ? "steward" : "member") + " of co-op " + found.coop());
            AccessWords.linesOf(found.accessAt(session.client().clock().newestBlockMillis()), session)
                    .forEach(line -> home.say("  " + line));
            if (found.creditLine().isPresent()) {
                home.say("  has a credit limit of " + session.unit().format(found.creditLimit()));
            }
            if (found.isClosed()) {
                home.say("  closed: it can pay out what it has, and is paid only what it is owed");
            }
            if (found.frozen()) {
                home.say("  frozen: it can be paid, but cannot act");
            }
            found.wards().forEach(ward -> home.say("  has voted as a guardian of " + AccountName.of(ward)));
            found.roles().bySpace().forEach((space, role) -> home.say("  " + Words.of(role) + " in space " + space));
            if (found.tree().isPresent()) {
                session.read(new Query.OfEntry<>(Sorts.CONSTITUTION, number, true)).value().stream()
                        .flatMap(constitution -> PollWords.linesOf(constitution, session.lastReadMillis()).stream())
                        .forEach(line -> home.say("  " + line));
                List<PublicKey> keys = found.accessAt(session.lastReadMillis()).keys();
                session.list(
                        Sorts.READERS,
                        number,
                        "such account",
                        (reader, key) -> home.say("  "
                                + (keys.contains(key)
                                        ? "may be read by "
                                        : "since the key that named it has left, may no longer be read by ")
                                + AccountName.of(reader)));
            }
        }
    }

    @Command(
            name = "pay",
            description = {"Transfer credits, to one account or to each row of a sheet.", RERUN_HELP})
    public static final class Pay implements Task {
        @Mixin
        private Acting acting;

        @Parameters(
                index = "0",
                paramLabel = "ACCOUNT|FILE.csv",
                description = {
                    ACCOUNT_HELP,
                    "Or a .csv or .xlsx file with the columns account and credits, and perhaps reference."
                })
        private String recipient;

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "AMOUNT",
                description = "Such as 25, or 1801.50 if the network has decimals.")
        private @Nullable String amount;

        @Option(
                names = "--reference",
                paramLabel = "TEXT",
                description = {
                    "What the payment is for, in at most 64 bytes. It is sealed for you and the payee.",
                    "Operators can read it, for ever, if it names a rent or an invoice, and with --from."
                })
        private String reference = "";

        // Lets a payee's program match the reference without a key. It is off because operators then read it for ever.
        // Turn it
        // on if the payee asks for that. Journal 862.
        @Option(names = "--public", description = "Do not seal the reference.")
        private boolean isPublic;

        @Mixin
        private RunOptions run;

        @Mixin
        private TreasuryOption treasury;

        @Mixin
        private PaymentSheetOptions saved;

        @Override
        public void perform() throws IOException, InterruptedException {
            if (amount == null && treasury.isGiven()) {
                throw new CommandException(
                        "--from is for a single payment. Officers approve a file with 'commons mandate run'");
            }
            if (Sheet.isNamedBy(recipient) != (amount == null)) {
                throw new CommandException("name either an account and an amount, or only a .csv or .xlsx file");
            }
            if (amount == null) {
                if (!reference.isEmpty()) {
                    throw new CommandException(
                            "a row's reference is in the file's column of that name, or else is the run's name");
                }
                acting.perform(saved.read(Path.of(recipient), acting.unit()), run);
            } else {
                run.requireNone();
                saved.requireNoTotal();
                long payee = acting.wallet().account(recipient);
                String written = amount;
                if (!isPublic) {
                    acting.sealReference();
                }
                acting.perform(session -> treasury.applyTo(
                        new Operation.Transfer(payee, session.unit().parse(written), reference),
                        acting.wallet(),
                        session));
            }
        }
    }

    @Command(
            name = "enrol",
            description = {
                "As a steward, open an account for a member of your co-op, or for each row of a sheet.",
                RERUN_HELP
            })
    public static final class Enrol implements Task {
        @Mixin
        private Acting acting;

        @Parameters(
                paramLabel = "KEY|FILE.csv",
                description = {KEY_HELP, "Or a .csv or .xlsx file with the column code."})
        private String key;

        @Mixin
        private RunOptions run;

        @Override
        public void perform() throws IOException, InterruptedException {
            if (Sheet.isNamedBy(key)) {
                acting.perform(Sheet.ofEnrolments(Path.of(key)), run);
            } else {
                run.requireNone();
                acting.openAccount(key, Operation.Enrol::new);
            }
        }
    }

    @Command(
            name = "send",
            description = "Send a signed action, for the first time or again. It is applied at most once.")
    public static final class Send implements Task {
        @Mixin
        private Sending sending;

        @Parameters(paramLabel = "FILE", description = "The action, in hexadecimal.")
        private Path file;

        @Override
        public void perform() throws IOException {
            Action action = Sending.read(file);
            if (!action.verifies(sending.online().home().wallet().network().id())) {
                throw new CommandException("the action in " + file + " is not signed for this network");
            }
            try (Session session = sending.online().open()) {
                Outcome outcome = sending.send(session, action);
                if (!outcome.succeeded()) {
                    throw new CommandException(outcome.verdict().reason());
                }
            }
        }
    }
}

package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.sheet.ProgressBar;
import coop.tidewater.cli.sheet.RegisterSheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Member;
import coop.tidewater.client.MemberRegister;
import coop.tidewater.client.RegisterInviter;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of {@code link invite} for a whole register. */
final class RegisterOptions {
    @Mixin
    private SheetOptions saved;

    @Option(
            names = "--out",
            converter = OutputFile.OfLinks.class,
            paramLabel = "FILE.csv",
            description = "Where to save a register's rows with their links (default: beside it, as NAME-links.csv).")
    private @Nullable Path out;

    @Option(
            names = "--register",
            paramLabel = "NAME",
            defaultValue = MemberRegister.USUAL_NAME,
            description = "Tells a separate list of people from the first (default: ${DEFAULT-VALUE}).")
    private String name;

    @Option(names = "--renew", description = "Replace all of a register's links that nobody has used.")
    private boolean renews;

    @Option(names = "--dry-run", description = "Only show how the register is read.")
    private boolean isDryRun;

    void requireNone() {
        if (out != null || renews || isDryRun || !name.equals(MemberRegister.USUAL_NAME)) {
            throw new CommandException(
                    "--out, --register, --renew and --dry-run are for a .csv or .xlsx file of names");
        }
    }

    void invite(Acting acting, Path file, Duration life, List<String> nodes, String page) throws IOException {
        Home home = acting.home();
        Path links = linksFileFor(file);
        try (Session session = acting.openForMany()) {
            Unit unit = session.unit();
            var sheet = RegisterSheet.read(file, saved.in(unit));
            var register = new MemberRegister(name, sheet.rows());
            if (isDryRun) {
                sheet.rows()
                        .forEach(row -> home.say(row.name() + ": " + unit.format(row.balance())
                                + ", with a credit limit of " + unit.format(row.creditLimit())));
                home.say("Nothing was sent.");
                return;
            }
            Member steward =
                    session.member(acting.key(), (renews ? 2 : 1) * sheet.rows().size());
            var inviter = new RegisterInviter(session.client(), steward, secretOf(steward, home.wallet()), nodes, life);
            List<RegisterInviter.Invited> invited;
            try (var bar = new ProgressBar(home, sheet.rows().size())) {
                invited = inviter.invite(register, bar::show);
                invited = renews ? inviter.renew(register, invited) : invited;
            } catch (CompletionException e) {
                throw new CommandException(
                        "it has stopped. " + Words.explain(e)
                                + "\nThe same command goes on from here, and opens no account twice.",
                        e);
            }
            session.keepPosition();
            sheet.writeWithLinks(links, invited, page);
            home.say(summaryOf(invited) + "\nThe rows and their links are in " + links
                    + ". Whoever opens a link first gets its account, so keep that file to yourself.");
            if (sheet.rows().stream().anyMatch(row -> row.creditLimit() > 0)) {
                home.say("An account that was opened earlier keeps its credit limit, whatever the file says now.");
            }
        }
    }

    private Path linksFileFor(Path file) throws IOException {
        // Renewed links cannot be made again, so a later run must not write over them.
        String ending = renews ? "-renewed-links.csv" : "-links.csv";
        Path links = out != null
                ? out
                : file.resolveSibling(String.valueOf(file.getFileName()).replaceFirst("\\.\\w+$", ending));
        if (!links.toString().matches("(?is).*\\.(csv|txt)")
                || (Files.exists(links) && Files.isSameFile(links, file))) {
            throw new CommandException("the links are saved in a .csv file of their own, and " + links + " is none");
        }
        return links;
    }

    /** The first is kept, so that the register is still known once the steward's key has changed. */
    private static Hash secretOf(Member steward, Wallet wallet) throws IOException {
        Path file =
                wallet.path().resolve("registers").resolve(wallet.network().id() + "-" + steward.account() + ".secret");
        if (Files.notExists(file)) {
            WholeFile.write(file, steward.registerSecret().bytes());
        }
        return Hash.fromBytes(Files.readAllBytes(file));
    }

    private static String summaryOf(List<RegisterInviter.Invited> invited) {
        Map<RegisterInviter.Status, Long> counts = invited.stream()
                .collect(Collectors.groupingBy(RegisterInviter.Invited::status, TreeMap::new, Collectors.counting()));
        return counts.entrySet().stream()
                        .map(count -> String.format(Locale.ROOT, "%,d %s", count.getValue(), Words.of(count.getKey())))
                        .collect(Collectors.joining(", ", "Every row has its account. Invitations: ", "."))
                + (counts.containsKey(RegisterInviter.Status.LAPSED) ? " For new links, add --renew." : "");
    }
}

package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.user.ClaimWords;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountExport;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "member",
        description = "Move to another co-op, close an account, or save all that the ledger holds of it.")
public final class MembershipCommands {
    private static final String TAKING_BACK =
            "'commons access withdraw' takes the wish back during the delay, and 'commons mandate cancel "
                    + Mandate.Departure.NAME + "' afterwards.";

    @Command(
            name = "move",
            description = {
                "Let a steward of another co-op admit your account, after its delay. This opens a closed one again, too.",
                TAKING_BACK
            })
    void move(@Mixin Voting voting, @Parameters(paramLabel = "COOP") int coop) throws IOException {
        voting.vote(session -> {
            if (session.governance().operatorAccount(coop).isEmpty()) {
                throw new CommandException(
                        "nothing was sent, because as of " + session.asOf() + " co-op " + coop + " has no seat");
            }
            return wish(voting, OptionalInt.of(coop), session);
        });
        if (voting.acting().sends()) {
            voting.acting()
                    .home()
                    .say("It has not moved yet. Once it may, a steward there runs 'commons member admit "
                            + AccountName.of(voting.ward()) + "'.");
        }
    }

    @Command(
            name = "admit",
            description =
                    "As a steward, take in an account that has asked to move to your co-op. It keeps its number, and loses any credit limit.")
    void admit(@Mixin Acting acting, @Parameters(paramLabel = "ACCOUNT") String account) throws IOException {
        long number = acting.wallet().account(account);
        acting.perform(session -> new Depart(
                        number,
                        OptionalInt.of(session.card(acting.signersAccount()).coop())))
                .ifPresent(_ -> acting.home().say("Vouch for its name anew with 'commons link name'."));
    }

    @Command(
            name = "close",
            description = {
                "Ask to close your account, and see what is still open. After its delay, --now closes it.",
                TAKING_BACK
            })
    void close(
            @Mixin Voting voting,
            @Option(names = "--now", description = "Close it, as was asked before.") boolean isNow)
            throws IOException {
        Acting acting = voting.acting();
        if (!isNow) {
            voting.vote(session -> wish(voting, OptionalInt.empty(), session));
        } else if (!voting.isDryRun()) {
            acting.perform(session -> {
                if (session.access(voting.ward())
                        .departure()
                        .filter(wish -> wish.coop().isEmpty())
                        .isEmpty()) {
                    acting.signNothing(
                            "nothing was sent, because it is closed already, or has not asked to be, or its delay is not over. See 'commons account'");
                }
                return new Depart(voting.ward(), OptionalInt.empty());
            });
        }
        if (acting.sends()) {
            try (Session session = acting.open()) {
                affairsOf(voting.ward(), session).forEach(acting.home()::say);
            }
        }
    }

    private static Motion wish(Voting voting, OptionalInt coop, Session session) {
        return new Motion.Grant(new Mandate.Departure(MandateCommands.senderOf(voting, session), coop));
    }

    private static List<String> affairsOf(long number, Session session) {
        Account account = session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
        Unit unit = session.unit();
        var lines = new ArrayList<>(
                List.of(
                        account.isClosed()
                                ? "It is closed."
                                : "It is NOT closed yet. Once it may be, add --now. That ends its mandates and any credit limit."));
        if (account.balance() != 0) {
            lines.add("  it has " + unit.format(account.balance())
                    + (account.balance() > 0
                            ? ", which 'commons pay' pays out, then too"
                            : ", and cannot close below zero"));
        }
        session.duesOf(number).owedBy().forEach(due -> lines.add("  it still owes " + ClaimWords.of(due, unit)));
        session.duesOf(number).owedTo().forEach(due -> lines.add("  it is still owed by " + ClaimWords.of(due, unit)));
        session.list(
                Sorts.WARDS,
                number,
                "such account",
                (ward, _) -> lines.add("  it has a vote on " + AccountName.of(ward) + ", until that names another"));
        account.roles()
                .bySpace()
                .keySet()
                .forEach(space ->
                        lines.add("  it stays in space " + space + ", without posting, until it leaves or is removed"));
        return lines;
    }

    @Command(
            name = "export",
            description =
                    "Save all that the ledger holds of an account: its record, statement, claims, posts and other actions.")
    void export(
            @Mixin Online online,
            @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP) String account,
            @Parameters(paramLabel = "FILE.zip", converter = OutputFile.OfExport.class) Path file)
            throws IOException {
        if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".zip")) {
            throw new CommandException("an export is a ZIP file, so its name must end in .zip");
        }
        long number = online.home().wallet().account(account);
        try (Session session = online.open()) {
            session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
            new ExportFile(session.client(), AccountExport.of(session.client(), number), session.unit()).write(file);
            online.home().tell("All of it is proved, and saved in " + file, json -> json.put("file", file.toString()));
        }
    }
}

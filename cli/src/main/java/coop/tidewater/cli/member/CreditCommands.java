package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountName;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.CoopCredit;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "credit", description = "Let accounts go below zero, within their co-op's ceiling.")
public final class CreditCommands {
    @Command(
            name = "limit",
            description = "As a steward, set how far below zero an account of your co-op may go. 0 ends that.")
    void limit(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP) String account,
            @Parameters(paramLabel = "AMOUNT") String amount)
            throws IOException {
        acting.perform(session -> new SetCreditLimit(
                acting.wallet().account(account), session.unit().parse(amount)));
    }

    @Command(name = "show", description = "Show the limits that a steward has set, and their co-op's ceiling.")
    void show(
            @Mixin Online online,
            @Parameters(paramLabel = "STEWARD", description = MemberCommands.ACCOUNT_HELP) String name)
            throws IOException {
        Home home = online.home();
        long steward = home.wallet().account(name);
        try (Session session = online.open()) {
            int coop = session.card(steward).coop();
            Unit unit = session.unit();
            home.beginList("limits");
            session.list(
                    Sorts.CREDIT_LINES,
                    steward,
                    "such account",
                    (account, line) -> home.item(
                            AccountName.of(account) + " has a limit of " + unit.format(line.limit())
                                    + (line.backed() > line.limit()
                                            ? ", and owed " + unit.format(line.backed()) + " when that was set"
                                            : ""),
                            json -> json.setAll(Json.ofEntry(account, line))));
            CoopCredit backing =
                    session.find(new Query.OfCoop(coop), "co-op " + coop).backing();
            home.tell(json ->
                    json.put("coop", coop).put("backed", backing.backed()).put("ceiling", backing.ceiling()));
            home.say("Co-op %d backs %s, of a ceiling of %s (proved at %s)."
                    .formatted(coop, unit.format(backing.backed()), unit.format(backing.ceiling()), session.asOf()));
        }
    }
}

package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Rents;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Show a list of accounts, proved complete.")
public final class ListCommands {
    private static final String SPACE = "SPACE";
    private static final String ACCOUNT = "ACCOUNT";

    @Command(name = "accounts", description = "A co-op's accounts.")
    void accounts(@Mixin Online online, @Parameters(paramLabel = "COOP") long coop) throws IOException {
        show(online, Sorts.ACCOUNTS, coop, _ -> "");
    }

    @Command(name = "members", description = "A space's members, with their roles.")
    void members(@Mixin Online online, @Parameters(paramLabel = SPACE) long space) throws IOException {
        show(online, Sorts.MEMBERS, space, role -> " " + Words.of(role));
    }

    @Command(name = "moderators", description = "A space's moderators and admins.")
    void moderators(@Mixin Online online, @Parameters(paramLabel = SPACE) long space) throws IOException {
        show(online, Sorts.MODERATORS, space, role -> " " + Words.of(role));
    }

    @Command(name = "bans", description = "A space's bans, and all who are invited to it.")
    void bans(@Mixin Online online, @Parameters(paramLabel = SPACE) long space) throws IOException {
        Home home = online.home();
        String name = "space " + space;
        try (Session session = online.open()) {
            home.beginList("entries");
            long count = session.list(
                    Sorts.LISTINGS,
                    space,
                    name,
                    (account, listing) -> home.item(
                            AccountName.of(account) + (listing.isBan() ? " is banned" : " is invited"),
                            json -> json.setAll(Json.ofEntry(account, listing))));
            if (session.governance().roster().version() >= Version.FOURTH) {
                count += session.list(
                        Sorts.INVITED,
                        space,
                        name,
                        (account, _) -> home.item(
                                AccountName.of(account) + " is invited",
                                json -> json.put("account", AccountName.of(account))
                                        .put("role", "invited")));
            } else {
                home.warn("until the network has voted for version 4, invitations within a co-op are not listed");
            }
            sayThatIsAll(count, name, home, session);
        }
    }

    @Command(name = "tenants", description = "The monthly payments to an account.")
    void tenants(
            @Mixin Online online,
            @Parameters(paramLabel = ACCOUNT, description = MemberCommands.ACCOUNT_HELP) String account)
            throws IOException {
        Unit unit = online.unit();
        long landlord = online.home().wallet().account(account);
        String name = "account " + AccountName.of(landlord);
        try (Session session = online.open()) {
            session.find(new Query.OfAccount(landlord), name);
            online.home().beginList("entries");
            var all = new TreeMap<Long, String>();
            var rents = new HashMap<Long, List<Rents.Running>>();
            for (Rents.Running each : session.duesOf(landlord).rents().toIt()) {
                each.mandate().ifPresent(mandate -> {
                    boolean isExact = each.rent().steps().stream().allMatch(step -> step.amount() == mandate.amount());
                    rents.computeIfAbsent(each.party(), _ -> new ArrayList<>()).add(each);
                    all.merge(
                            each.party(),
                            describe(mandate, isExact ? "" : "up to ", unit),
                            (some, next) -> some + ";" + next);
                });
            }
            all.forEach((payer, words) -> online.home().item(AccountName.of(payer) + words, json -> {
                var ofPayer = json.put("account", AccountName.of(payer)).putArray("rents");
                rents.getOrDefault(payer, List.of()).forEach(rent -> Facts.put(rent, ofPayer.addObject()));
            }));
            sayThatIsAll(all.size(), name, online.home(), session);
        }
    }

    @Command(
            name = "wards",
            description = "The accounts that name an account as guardian or officer, as of their last actions.")
    void wards(
            @Mixin Online online,
            @Parameters(paramLabel = ACCOUNT, description = MemberCommands.ACCOUNT_HELP) String account)
            throws IOException {
        show(
                online,
                Sorts.WARDS,
                online.home().wallet().account(account),
                office -> " " + office.name().toLowerCase(Locale.ROOT));
    }

    static String describe(Tenancy rent, String beforeAmount, Unit unit) {
        return " \"%s\", %s a month, next for %s%s"
                .formatted(
                        Words.harmless(rent.name()),
                        beforeAmount + unit.format(rent.amount()),
                        Months.named(rent.nextMonth()),
                        rent.held() ? ", held" : "");
    }

    private static <V> void show(Online online, Sort<Long, V> sort, long owner, Function<V, String> words)
            throws IOException {
        String name = switch (sort.ownerKind()) {
            case ACCOUNT -> "account " + AccountName.of(owner);
            case SPACE -> "space " + owner;
            case COOP -> "co-op " + owner;
        };
        Home home = online.home();
        try (Session session = online.open()) {
            home.beginList("entries");
            long count = session.list(
                    sort,
                    owner,
                    name,
                    (account, value) -> home.item(
                            AccountName.of(account) + words.apply(value),
                            json -> json.setAll(Json.ofEntry(account, value))));
            sayThatIsAll(count, name, home, session);
        }
    }

    private static void sayThatIsAll(long count, String name, Home home, Session session) {
        home.say(String.format(Locale.ROOT, "That is all %,d of %s (proved at %s).", count, name, session.asOf()));
    }
}

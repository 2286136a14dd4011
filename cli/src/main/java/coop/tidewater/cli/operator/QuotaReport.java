package coop.tidewater.cli.operator;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Who uses what, from proved reads, as lines of text. */
record QuotaReport(Session session, Home home, SeatNames names) {
    private static final int READS_AT_ONCE = 128;

    /** The co-ops that are nearest to a limit come first. */
    List<String> ofCoops(int maxCount) {
        SortedMap<Integer, Coop> coops = readCoops();
        tell(coops);
        long usedBytes = coops.values().stream()
                .mapToLong(coop -> coop.usage().of(Quota.MEMORY))
                .sum();
        long budgetBytes = coops.values().stream()
                .mapToLong(coop -> coop.budget().memory().bytes())
                .sum();
        var lines = new ArrayList<String>();
        lines.add("%d co-ops use %s of the %s of memory in their budgets (proved at %s). The nearest to a limit:"
                .formatted(coops.size(), Words.bytes(usedBytes), Words.bytes(budgetBytes), session.asOf()));
        coops.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> -highestPercent(entry.getValue())))
                .limit(maxCount)
                .forEach(entry -> lines.add("  co-op " + names.of(entry.getKey()) + ": " + describe(entry.getValue())));
        return lines;
    }

    List<String> ofCoop(int id) {
        Coop coop = session.find(new Query.OfCoop(id), "co-op " + id);
        if (!coop.exists()) {
            throw new CommandException("co-op " + id + " has no account, as of " + session.asOf());
        }
        tell(Map.of(id, coop));
        return List.of(
                "Co-op " + names.withContact(id) + " has " + Words.of(coop.budget()) + " (proved at " + session.asOf()
                        + ").",
                "  It backs " + session.unit().format(coop.backing().backed()) + " of credit, of a ceiling of "
                        + session.unit().format(coop.backing().ceiling()) + ".",
                "  It uses " + describe(coop));
    }

    List<String> ofAccount(long number) {
        Account account = session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
        Coop coop = session.find(new Query.OfCoop(account.coop()), "co-op " + account.coop());
        home.tell(json -> json.set("account", Json.ofRecord(account, nowMillis())));
        tell(Map.of(account.coop(), coop));
        Usage usage = account.usage().at(nowMillis(), coop.budget()::ofAccount);
        return List.of("Account " + AccountName.of(number) + ", of co-op " + names.of(account.coop()) + ", uses "
                + describe(Quota.OF_ACCOUNT, usage::of, coop.budget()::ofAccount) + " (proved at " + session.asOf()
                + ").");
    }

    private void tell(Map<Integer, Coop> coops) {
        home.tell(json -> {
            var all = json.putArray("coops");
            coops.forEach((id, coop) -> all.addObject().put("id", id).setAll(Json.ofRecord(coop, nowMillis())));
        });
    }

    private SortedMap<Integer, Coop> readCoops() {
        var coops = new TreeMap<Integer, Coop>();
        for (int first = 0; ; first += READS_AT_ONCE) {
            var readings = IntStream.range(first, first + READS_AT_ONCE)
                    .mapToObj(id -> session.client().readNewest(new Query.OfCoop(id)))
                    .toList();
            for (int i = 0; i < READS_AT_ONCE; i++) {
                Optional<Coop> coop = session.dating(readings.get(i).join()).value();
                if (coop.isEmpty()) {
                    return coops;
                }
                if (coop.get().exists()) {
                    coops.put(first + i, coop.get());
                }
            }
        }
    }

    private long highestPercent(Coop coop) {
        return Quota.OF_COOP.stream()
                .mapToLong(quota -> coop.budget().ofCoop(quota).percentUsedBy(coop.used(quota, nowMillis())))
                .reduce(coop.heaviest().percent(), Math::max);
    }

    private String describe(Coop coop) {
        String used = describe(Quota.OF_COOP, quota -> coop.used(quota, nowMillis()), coop.budget()::ofCoop);
        Coop.Heaviest heaviest = coop.heaviest();
        return heaviest.percent() == 0
                ? used
                : "%s; account %s had used %d%% of its own %s at %s"
                        .formatted(
                                used,
                                AccountName.of(heaviest.account()),
                                heaviest.percent(),
                                heaviest.quota().title(),
                                Words.time(heaviest.timeMillis()));
    }

    private static String describe(List<Quota> quotas, ToLongFunction<Quota> used, Function<Quota, Limit> limits) {
        return String.join(
                ", ",
                quotas.stream()
                        .map(quota -> "%s %s (%d%%)"
                                .formatted(
                                        quota.slug(),
                                        Words.bytes(used.applyAsLong(quota)),
                                        limits.apply(quota).percentUsedBy(used.applyAsLong(quota))))
                        .toList());
    }

    private long nowMillis() {
        return session.client().clock().newestBlockMillis();
    }
}

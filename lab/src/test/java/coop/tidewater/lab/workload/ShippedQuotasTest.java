package coop.tidewater.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.workload.Traffic.Kind;
import coop.tidewater.ledger.rules.quotas.Charge;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The founding budgets against what each workload can be expected to ask, at twice its rate and with no refill at all.
 * The number of nodes plays no part in a quota.
 */
class ShippedQuotasTest {
    private static final Path WORKLOADS = Path.of("../workloads");
    private static final Path TEN_MILLION = WORKLOADS.resolve("ten-million.json");
    /** A signed action with a small operation, at its longest. */
    private static final int ACTION_BYTES = 125;

    private static final long HOURS_A_YEAR = 365 * 24;
    private static final Map<List<Number>, Double> ZIPF_SUMS = new HashMap<>();

    static Stream<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(WORKLOADS)) {
            return files
                    .filter(file -> file.toString().endsWith(".json") && !file.equals(TEN_MILLION))
                    .sorted()
                    .toList()
                    .stream();
        }
    }

    @ParameterizedTest
    @MethodSource("files")
    void carryEveryWorkload(Path file) {
        check(Workload.read(file));
    }

    @Test
    void carryTenMillionMembers() {
        check(Workload.read(TEN_MILLION));
    }

    /** Each replaces a field wherever the peak has it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "'mix': {'from_treasury': 1}",
                "'mix': {'transfer': 1}",
                "'mix': {'post': 1}",
                "'mix': {'join': 1}",
                "'mix': {'role': 0.5, 'transfer': 0.5}",
                "'zipf': {'senders': 1.4, 'recipients': 1, 'spaces': 2, 'entry_nodes': 0}",
                "'post_bytes': {'median': 4000, 'p99': 16384}",
                "'coop_skew': 0",
                "'coop_skew': 2",
                "'coops': 2",
                "'coops': 2000"
            })
    void carryOtherShapesOfThePeak(String field) throws IOException {
        String name = field.substring(1, field.indexOf("':"));
        String peak = Files.readString(WORKLOADS.resolve("peak.json"));
        String other = peak.replaceAll('"' + name + "\": *(\\{[^}]*}|[0-9.]+)", field.replace('\'', '"'));
        assertThat(other).isNotEqualTo(peak);
        check(Workload.parse(other));
    }

    private static void check(Workload unscaled) {
        for (double memberFactor : new double[] {1, 0.1, 0.01}) {
            Workload workload = new Scaling(2, memberFactor, 1, OptionalDouble.empty()).apply(unscaled);
            IntStream.of(1, workload.coops() / 2, workload.coops()).forEach(rank -> check(workload, rank));
        }
    }

    /** The hottest sender and the busiest space's admin may be in any co-op, so each co-op is taken to have both. */
    private static void check(Workload workload, int coopRank) {
        double share = zipf(coopRank, workload.coops(), workload.coopSkew());
        double members = share * workload.members();
        Budget budget = budgetOf(workload, coopRank);
        double treasury =
                share * count(workload, Kind.FROM_TREASURY) + workload.batches().size() * members;
        double hotSender = sum(
                workload,
                traffic -> traffic.share(Kind.TRANSFER)
                        * zipf(
                                1,
                                Math.min(traffic.senders(), workload.members()),
                                traffic.zipf().senders()));
        double admin = sum(
                workload,
                traffic -> traffic.share(Kind.ROLE)
                        * zipf(1, workload.spaces(), traffic.zipf().spaces()));
        double others = share
                * (count(workload, Kind.TRANSFER) + count(workload, Kind.TO_TREASURY) + count(workload, Kind.ROLE));
        double joins = count(workload, Kind.JOIN);
        double personalBytes =
                joins * ACTION_BYTES + sum(workload, traffic -> traffic.share(Kind.POST) * meanPostBytes(traffic));
        double heldBytes =
                members * (Prices.ACCOUNT_BYTES + 3 * Prices.of(Role.MEMBER)) + share * joins * Prices.of(Role.MEMBER);

        String where = "%s with %d members, co-op %d: ".formatted(workload.name(), workload.members(), coopRank);
        fits(where + "the treasury", treasury * ACTION_BYTES, budget.ofAccount(Quota.BUSINESS));
        fits(where + "the hottest sender", hotSender * ACTION_BYTES, budget.ofAccount(Quota.BUSINESS));
        fits(where + "the busiest admin", admin * ACTION_BYTES, budget.ofAccount(Quota.BUSINESS));
        fits(
                where + "ten times a mean member",
                10 * personalBytes / workload.members(),
                budget.ofAccount(Quota.PERSONAL));
        fits(
                where + "a member whose joins all fail",
                10 * joins * ACTION_BYTES / workload.members(),
                budget.ofAccount(Quota.FAILURES));
        fits(where + "business", (treasury + hotSender + admin + others) * ACTION_BYTES, unkept(budget.business()));
        fits(where + "posts and joins", share * personalBytes, budget.personal());
        fits(where + "posts, with no archive", 2 * share * personalBytes, budget.posts());
        fits(
                where + "history, with no archive",
                (treasury + hotSender + admin + others + share * joins) * ACTION_BYTES,
                unkept(budget.history()));
        fits(where + "failures, if all joins fail", share * joins * ACTION_BYTES, budget.ofCoop(Quota.FAILURES));
        fits(
                where + "memory, with three accounts' pages",
                heldBytes + 3 * Charge.maxPages(budget) * Prices.NUMBER_PAGE_BYTES,
                unkept(budget.memory()));
    }

    /** If a random half of a backlog is ordered, every fourth number begins a range. Half a page holds a quarter as many as bytes. */
    @Test
    void holdTheGapsOfAnOverloadedTreasuryAndSender() {
        Workload workload = Workload.read(WORKLOADS.resolve("overload.json"));
        assertThat(Charge.maxPages(budgetOf(workload, 1)) * NumberPage.FULL_BYTES)
                .isGreaterThan(100_000);
        assertThat(Charge.maxPages(budgetOf(workload, workload.coops())) * NumberPage.FULL_BYTES)
                .isGreaterThan(40_000);
    }

    @Test
    void refillFasterThanNormalLoadInEveryCoop() {
        Workload workload = Workload.read(WORKLOADS.resolve("steady.json"));
        Traffic traffic = workload.traffic();
        double actionsPerHour = 3600 * workload.phases().getFirst().rate();
        for (int rank = 1; rank <= workload.coops(); rank++) {
            double coops = actionsPerHour * zipf(rank, workload.coops(), workload.coopSkew());
            Budget budget = budgetOf(workload, rank);
            assertThat(coops * ACTION_BYTES).isLessThan(budget.business().refillBytesPerHour());
            assertThat(coops * (traffic.share(Kind.POST) + traffic.share(Kind.JOIN)) * meanPostBytes(traffic))
                    .isLessThan(budget.personal().refillBytesPerHour());
        }
    }

    @Test
    void holdAbusersToLittleInAYearAndAllBudgetsToAThirdOfTheHeap() {
        Workload workload = Workload.read(WORKLOADS.resolve("abuse.json"));
        Budget largest = budgetOf(workload, 1);
        Budget median = budgetOf(workload, workload.coops() / 2);

        assertThat(inAYear(largest.ofAccount(Quota.PERSONAL))).isLessThan(1_200_000_000L);
        assertThat(inAYear(largest.ofAccount(Quota.FAILURES))).isLessThan(300_000_000L);
        assertThat(median.memory().bytes() / Prices.MEMORY_WEIGHT).isLessThan(6_000_000);
        assertThat(residentIfAllAreAccounts(median.memory().bytes())).isLessThan(2_000_000);
        double normalBytesAYear =
                3600.0 * HOURS_A_YEAR * workload.phases().getFirst().rate() * ACTION_BYTES;
        assertThat((inAYear(median.business()) + inAYear(median.personal())) / normalBytesAYear)
                .isLessThan(0.006);
        long allBudgets = IntStream.rangeClosed(1, workload.coops())
                .mapToLong(rank -> budgetOf(workload, rank).memory().bytes())
                .sum();
        assertThat(allBudgets).isLessThan(3_500_000_000L * Prices.MEMORY_WEIGHT);
        assertThat(residentIfAllAreAccounts(allBudgets) + MemoryBudget.SECONDARY_BYTES)
                .isLessThan((4L << 30) / 3);
    }

    @Test
    void tenMillionAccountsStayInMemoryBesideAHeapOfThreeGigabytes() {
        long members = Workload.read(TEN_MILLION).members();
        assertThat(residentIfAllAreAccounts(members * Prices.ACCOUNT_BYTES))
                .isLessThan(new MemoryBudget(8_000_000_000L, 3L << 30).primaryBytes());
    }

    /** {@code MemoryLimitTest} measures an account's bytes, and that all else stays within the secondary memory. */
    private static long residentIfAllAreAccounts(long budgetBytes) {
        return budgetBytes / Prices.ACCOUNT_BYTES * 276;
    }

    @Test
    void fitTheDiskBesideTheFoundingStateAndStopPostsLongBeforePayments() {
        Workload workload = Workload.read(WORKLOADS.resolve("steady.json"));
        double postBytes = workload.traffic().share(Kind.POST) * (meanPostBytes(workload.traffic()) + ACTION_BYTES);
        double otherBytes = (1 - workload.traffic().share(Kind.POST)) * ACTION_BYTES;
        long allBytes = 0;
        for (int rank = 1; rank <= workload.coops(); rank++) {
            Budget budget = budgetOf(workload, rank);
            allBytes += budget.posts().bytes() + budget.history().bytes();
            assertThat(budget.history().bytes() / otherBytes)
                    .isGreaterThan(3 * budget.posts().bytes() / postBytes);
        }
        assertThat(allBytes).isLessThan(360_000_000_000L);
    }

    /** What the treasury and other busy accounts can count on. */
    private static Limit unkept(Limit limit) {
        return new Limit(limit.bytes() - limit.keptBytes(), 0);
    }

    private static void fits(String what, double bytes, Limit limit) {
        assertThat(bytes).as(what).isLessThan(limit.bytes());
    }

    private static long inAYear(Limit limit) {
        return Math.min(limit.bytes(), 16 << 20) + limit.bytes() + HOURS_A_YEAR * limit.refillBytesPerHour();
    }

    private static Budget budgetOf(Workload workload, int coopRank) {
        int members = (int) (zipf(coopRank, workload.coops(), workload.coopSkew()) * workload.members());
        return Budget.founding(members, workload.members());
    }

    private static double count(Workload workload, Kind kind) {
        return sum(workload, traffic -> traffic.share(kind));
    }

    private static double sum(Workload workload, ToDoubleFunction<Traffic> perAction) {
        return workload.phases().stream()
                .mapToDouble(phase -> phase.seconds() * phase.rate() * perAction.applyAsDouble(phase.traffic()))
                .sum();
    }

    private static double meanPostBytes(Traffic traffic) {
        var random = new SplittableRandom(1);
        return ACTION_BYTES
                + IntStream.range(0, 2000)
                        .map(_ -> traffic.postBytes().draw(random))
                        .average()
                        .orElseThrow();
    }

    private static double zipf(int rank, int ranks, double exponent) {
        return Math.pow(rank, -exponent)
                / ZIPF_SUMS.computeIfAbsent(
                        List.of(ranks, exponent),
                        _ -> IntStream.rangeClosed(1, ranks)
                                .mapToDouble(k -> Math.pow(k, -exponent))
                                .sum());
    }
}

package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Lists;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.mirror.sql.Database;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.mirror.sql.DatabaseException;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Encoder;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Mirrors the largest co-op of a private bench run, in SQLite and PostgreSQL side by side. The mirrors start empty. During a minute of the
 * peak their first node is killed, then they are, and then a node is paused. At the end, every account's rows must hash to its proved chain.
 *
 * <p>From the project's folder: MirrorBenchmark FOLDER SECONDS_BEFORE_THE_PEAK [BENCH OPTIONS]
 */
final class MirrorBenchmark {
    private static final int NODES = 4;
    private static final int PEAK_SECONDS = 60;
    private static final int MIRRORS_KILLED_SECOND = 30;

    private MirrorBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createTempDirectory(Path.of(arguments[0]), "mirror");
        int lead = Integer.parseInt(arguments[1]);
        ObjectNode workload = workload(lead);
        var command = new ArrayList<>(List.of(
                "./commons",
                "bench",
                Files.writeString(folder.resolve("workload.json"), workload.toString())
                        .toString(),
                "--private",
                "--client=library",
                "--nodes=" + NODES,
                "--dir=" + folder.resolve("bench")));
        command.addAll(List.of(arguments).subList(2, arguments.length));
        Process bench = new ProcessBuilder(command).inheritIO().start();
        try (var server = new PostgresServer()) {
            Wallet wallet = walletOnceFounded(folder, workload.get("seed").longValue(), bench);
            try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
                while (Cards.of(client, 0).join().position() == 0) {
                    Thread.sleep(100);
                }
                List<String> databases = List.of(folder.resolve("mirror.db").toString(), server.address());
                watch(wallet, client, databases, lead);
                databases.parallelStream().forEach(database -> compare(client, database));
            }
        } finally {
            bench.destroy();
            bench.waitFor();
            Folders.delete(folder);
        }
    }

    private static ObjectNode workload(int lead) {
        var workload = (ObjectNode) JsonMapper.shared().readTree(Path.of("workloads/peak.json"));
        ArrayNode phases = workload.withArray("phases");
        ((ObjectNode) phases.get(0)).put("seconds", lead);
        ((ObjectNode) phases.get(1)).put("seconds", PEAK_SECONDS);
        ((ObjectNode) phases.get(2)).put("seconds", 300).put("rate", 1_000);
        ArrayNode faults = workload.putArray("faults");
        faults.addObject()
                .put("at", lead + 10)
                .put("for", 8)
                .put("do", "kill")
                .put("share", 0.25)
                .put("pick", "busiest");
        faults.addObject()
                .put("at", lead + 48)
                .put("for", 6)
                .put("do", "pause")
                .put("share", 0.25)
                .put("pick", "busiest");
        return workload;
    }

    private static Wallet walletOnceFounded(Path folder, long seed, Process bench) throws Exception {
        File[] runs;
        while ((runs = folder.resolve("bench").toFile().listFiles()) == null
                || runs.length == 0
                || Files.notExists(
                        new NetworkFolder(runs[0].toPath()).node(NODES - 1).configFile())) {
            assertThat(bench.waitFor(Duration.ofMillis(200))).isFalse();
        }
        var network = new NetworkFolder(runs[0].toPath());
        List<NodeConfig> nodes = IntStream.range(0, NODES)
                .mapToObj(id -> NodeConfig.read(network.node(id).configFile()))
                .toList();
        var wallet = new Wallet(folder.resolve("wallet"));
        wallet.save(Wallet.Network.plain(
                nodes.getFirst().readGenesis().hash(),
                nodes.stream().map(NodeConfig::api).toList()));
        SigningKey operator = SigningKey.fromSeed(
                Hash.of(new Encoder().text("operator").fixed64(seed).varint(0)).bytes());
        wallet.link(new Wallet.Key("operator", operator, Optional.empty()), 0);
        return wallet;
    }

    private static void watch(Wallet wallet, LedgerClient client, List<String> databases, int lead) throws Exception {
        var mirrors = new ArrayList<Process>();
        long startMillis = System.currentTimeMillis();
        try {
            boolean isLoading = true;
            for (int second = 0; second < lead + PEAK_SECONDS + 4 || isLoading; second += 2) {
                if (second == 0 || second == (lead + MIRRORS_KILLED_SECOND) / 2 * 2) {
                    mirrors.forEach(Process::destroyForcibly);
                    for (String database : databases) {
                        mirrors.add(new ProcessBuilder(
                                        "./commons",
                                        "mirror",
                                        "--coop=0",
                                        "--as=operator",
                                        "--dir=" + wallet.path(),
                                        "--to=" + database)
                                .inheritIO()
                                .start());
                    }
                }
                long before = client.position();
                Thread.sleep(Math.max(0, startMillis + 1_000L * (second + 2) - System.currentTimeMillis()));
                List<Progress> all = databases.stream().map(Progress::of).toList();
                System.out.printf(
                        "%4d s %6d/s %s%n",
                        second + 2 - lead, (Cards.of(client, 0).join().position() - before) / 2, all);
                isLoading = all.stream().anyMatch(progress -> progress.loading > 0);
            }
            mirrors.forEach(mirror -> mirror.info()
                    .totalCpuDuration()
                    .ifPresent(time -> System.out.println("processor seconds since the kill: " + time.toSeconds())));
        } finally {
            mirrors.forEach(mirror -> mirror.destroyForcibly().onExit().join());
        }
    }

    private record Progress(long lagMillis, long loading, long pending) {
        @Override
        public String toString() {
            return "%5d ms behind, %6d to load, %6d pending".formatted(lagMillis, loading, pending);
        }

        static Progress of(String address) {
            try (var database = new Database(DatabaseAddress.parse(address))) {
                return database.select(
                                """
                        select time, (select count(*) from pending), (select count(*) from pending left join accounts on account = subject
                          where kind in ('roll', 'lines') or (kind = 'account' and balance is null))
                        from mirror where time is not null""",
                                row -> new Progress(
                                        System.currentTimeMillis() - millisOf(row.getString(1)),
                                        row.getLong(3),
                                        row.getLong(2)))
                        .getFirst();
            } catch (DatabaseException | NoSuchElementException notYet) {
                return new Progress(-1, 1, 1);
            }
        }
    }

    private static long millisOf(String time) {
        return OffsetDateTime.parse(time.replace(' ', 'T')).toInstant().toEpochMilli();
    }

    private static void compare(LedgerClient client, String address) {
        try (var database = new Database(DatabaseAddress.parse(address))) {
            long position = database.select("select position from mirror", row -> row.getLong(1))
                    .getFirst();
            var chains = new HashMap<Long, LineChain>();
            int lines = database.select("select * from lines order by position", row -> {
                        var line = new StatementLine(
                                row.getLong("position"),
                                millisOf(row.getString("time")),
                                row.getObject("number") == null ? StatementLine.NOT_SIGNED : row.getLong("number"),
                                Verdict.valueOf(row.getString("verdict")
                                        .toUpperCase(Locale.ROOT)
                                        .replace('-', '_')),
                                StatementLine.Flow.valueOf(row.getString("flow").toUpperCase(Locale.ROOT)),
                                row.getLong("counterparty"),
                                row.getLong("amount"),
                                row.getString("reference"));
                        long account = row.getLong("account");
                        return chains.put(
                                        account,
                                        chains.getOrDefault(account, LineChain.EMPTY)
                                                .extend(line, new Encoder()))
                                == null;
                    })
                    .size();
            var balances = new HashMap<Long, Long>();
            database.select(
                    "select account, balance from accounts", row -> balances.put(row.getLong(1), row.getLong(2)));
            client.haveSeen(position);
            Map<Boolean, Long> agreeing = Lists.of(client, Sorts.ACCOUNTS, 0)
                    .map(Map.Entry::getKey)
                    .gather(Gatherers.mapConcurrent(256, account -> {
                        Account later = client.read(new Query.OfAccount(account))
                                .join()
                                .value()
                                .orElseThrow();
                        return Statement.pointAt(client, account, later, position)
                                .equals(new Statement.Point(
                                        chains.getOrDefault(account, LineChain.EMPTY),
                                        balances.getOrDefault(account, Long.MIN_VALUE)));
                    }))
                    .collect(Collectors.partitioningBy(isEqual -> isEqual, Collectors.counting()));
            System.out.printf(
                    "%s: %d lines, %s posts; %d accounts equal their proved statements, %d differ%n",
                    address.contains("://") ? "PostgreSQL" : "SQLite",
                    lines,
                    database.select("select count(*) from posts", row -> row.getLong(1))
                            .getFirst(),
                    agreeing.get(true),
                    agreeing.get(false));
        }
    }
}

package coop.tidewater.cli;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.node.Node;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The network of {@code commons up} inside the test's own process, and the commands to use it. */
final class SmallNetwork implements AutoCloseable {
    static final String WALLET = "net";

    final Path folder;
    /** Those of node 0, which tests may stop and change. */
    final NodeFolder files;

    private final Terminal terminal;
    private final boolean isPrivate;
    private final List<Node> nodes = new ArrayList<>();

    SmallNetwork(Path folder) throws IOException {
        this(folder, false);
    }

    SmallNetwork(Path folder, boolean isPrivate) throws IOException {
        this(folder, isPrivate, Unit.CREDITS);
    }

    SmallNetwork(Path folder, boolean isPrivate, Unit unit) throws IOException {
        this.isPrivate = isPrivate;
        this.folder = folder;
        this.terminal = new Terminal(folder);
        List<NodeFolder> all = new DemoNetwork(wallet(), Duration.ZERO, isPrivate)
                .found(Terminal.freePorts(4), Optional.empty(), unit);
        this.files = all.getFirst();
        all.forEach(each -> nodes.add(Node.start(NodeConfig.read(each.configFile()), false)));
        succeeds("balance bob --timeout 120 --node " + config().api());
    }

    Wallet wallet() {
        return new Wallet(folder.resolve(WALLET));
    }

    NodeConfig config() {
        return NodeConfig.read(files.configFile());
    }

    void stopFirst() {
        nodes.getFirst().close();
    }

    void startFirst() {
        nodes.set(0, Node.start(config(), false));
    }

    /** In a command line, {@code @} stands for the folder. */
    List<String> arguments(String line) {
        return terminal.arguments(WALLET, line);
    }

    String succeeds(String line) {
        return terminal.succeeds(WALLET, line);
    }

    String fails(String line) {
        return terminal.fails(WALLET, line);
    }

    /** The frames with which node 0 answers, for a {@link FalseNode} to pass on. */
    byte[] ask(Request.Tagged request) throws IOException, InterruptedException {
        var body = new Encoder();
        request.encode(body);
        var post = HttpRequest.newBuilder(URI.create("http://" + config().api() + "/v1/batch"))
                .header("content-type", "application/octet-stream")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.toBytes()));
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(post.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .body();
        }
    }

    /** The options that have a command ask this address first, and then the real nodes. */
    String after(String address) {
        return " --node " + address
                + wallet().network().nodes().stream()
                        .map(node -> " --node " + node)
                        .collect(Collectors.joining());
    }

    /** A command in a process of its own. */
    ProcessBuilder process(String line, String... javaOptions) {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of(javaOptions));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Commons.class.getName()));
        command.addAll(arguments(line));
        return new ProcessBuilder(command).redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD);
    }

    /** After {@link #close}. */
    void startAll(Duration clockOffset) throws IOException {
        var demo = new DemoNetwork(wallet(), clockOffset, isPrivate);
        nodes.clear();
        demo.resume(demo.genesis().orElseThrow(), Terminal.freePorts(4))
                .forEach(each -> nodes.add(Node.start(NodeConfig.read(each.configFile()), false)));
    }

    /** Starts all nodes again, with their clocks in the next month. */
    void skipToNextMonth() throws IOException {
        skipTo(YearMonth.now(ZoneOffset.UTC).plusMonths(1).atDay(15));
    }

    void skipTo(LocalDate day) throws IOException {
        long days = ChronoUnit.DAYS.between(LocalDate.now(ZoneOffset.UTC), day);
        close();
        startAll(Duration.ofDays(days));
        // A pass that is signed just before block time leaps has expired when it arrives.
        long leaptMillis =
                System.currentTimeMillis() + Duration.ofDays(days).minusHours(1).toMillis();
        while (nodes.stream()
                .anyMatch(node -> node.ledger().certified().header().timeMillis() < leaptMillis)) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        Pattern ahead = Pattern.compile("(%d|%d) days ahead".formatted(days - 1, days));
        while (!ahead.matcher(succeeds("roster show --timeout 120 --accept-old"))
                .find()) {
            Thread.onSpinWait();
        }
    }

    @Override
    public void close() {
        nodes.forEach(Node::close);
    }
}

package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.NodeProbe;
import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.CouncilState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Ask each node how it is, which is only their word, and show the open proposals and who uses what. Fails if none is serving.")
public final class StatusCommand implements Task {
    @Mixin
    private Online online;

    @Option(names = "--top", paramLabel = "N", description = "How many co-ops' usage to show (default: 5).")
    private int top = 5;

    @Option(names = "--coop", paramLabel = "ID", description = "Show this co-op's budget and usage instead.")
    private @Nullable Integer coop;

    @Option(names = "--account", paramLabel = "ACCOUNT", description = "Show this account's usage instead.")
    private @Nullable String account;

    @Override
    public void perform() throws IOException {
        try (Session session = online.open()) {
            Hash network = session.client().verifier().network();
            List<NodeClient> nodes = session.client().nodes();
            List<CompletableFuture<Response.Status>> statuses = NodeProbe.ask(nodes, online.timeout());
            boolean isServed = statuses.stream().anyMatch(asked -> isServing(asked, network));
            SeatNames names = isServed ? SeatNames.askedOf(session.client()) : SeatNames.UNKNOWN;
            online.home().tell("Network " + network, json -> json.put("network", network.toString()));
            online.home().beginList("nodes");
            for (int index = 0; index < nodes.size(); index++) {
                String address = nodes.get(index).endpoint().toString();
                CompletableFuture<Response.Status> status = statuses.get(index);
                online.home()
                        .item(
                                "  " + address + "  " + reportOn(status, network, names),
                                json -> json.put("address", address)
                                        .put("serving", isServing(status, network))
                                        .set(
                                                "status",
                                                status.isCompletedExceptionally() ? null : Json.of(status.join())));
            }
            if (!isServed) {
                throw new CommandException("no node is serving");
            }
            CouncilState council = session.council();
            new Agenda(session, council).lines().forEach(online.home()::say);
            online.home().tell(json -> json.set("governance", Json.ofRecord(council, session.lastReadMillis())));
            online.home().say(Words.of(council.governance().archives()));
            usage(new QuotaReport(session, online.home(), names)).forEach(online.home()::say);
        }
    }

    private static boolean isServing(CompletableFuture<Response.Status> asked, Hash network) {
        return asked.thenApply(status ->
                        status.network().equals(network) && status.node().isServing())
                .exceptionally(_ -> false)
                .join();
    }

    private List<String> usage(QuotaReport report) throws IOException {
        if (account != null) {
            return report.ofAccount(online.home().wallet().account(account));
        }
        return coop == null ? report.ofCoops(Math.max(0, top)) : report.ofCoop(coop);
    }

    private static String reportOn(CompletableFuture<Response.Status> asked, Hash network, SeatNames names) {
        return asked.thenApply(
                        status -> status.network().equals(network) ? describe(status, names) : "is in another network")
                .exceptionally(failure -> "does not answer" + reasonIn(failure))
                .join();
    }

    private static String reasonIn(Throwable failure) {
        return failure.getCause() instanceof LedgerException known
                ? " (" + Words.harmless(known.problem().detail()) + ")"
                : "";
    }

    private static String describe(Response.Status status, SeatNames names) {
        NodeStatus node = status.node();
        return "node %s is %s: position %d, block %d, epoch %d, %d peers%s"
                .formatted(
                        names.of(node.id()),
                        Words.of(node.phase()),
                        status.position(),
                        status.height(),
                        status.epoch(),
                        node.peers(),
                        node.reason().isEmpty() ? "" : " (" + Words.harmless(node.reason()) + ")");
    }
}

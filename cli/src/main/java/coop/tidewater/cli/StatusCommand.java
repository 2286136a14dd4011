package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Ask each node how it is. This is only their word. Fails if none is serving.")
final class StatusCommand implements Task {
    private static final int TIMEOUT_SECONDS = 3;

    private record Report(boolean serving, String text) {}

    @Mixin
    private Online online;

    @Override
    public void perform() throws IOException {
        try (Session session = online.open()) {
            Hash network = session.client().verifier().network();
            List<CompletableFuture<Report>> asked = session.client().nodes().stream()
                    .map(node -> ask(node, network))
                    .toList();
            online.home().say("Network " + network);
            asked.forEach(report -> online.home().say("  " + report.join().text()));
            if (asked.stream().noneMatch(report -> report.join().serving())) {
                throw new CommandException("no node is serving");
            }
        }
    }

    private static CompletableFuture<Report> ask(NodeClient node, Hash network) {
        String address = node.endpoint() + "  ";
        return node.status()
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenApply(status -> status.network().equals(network)
                        ? new Report(status.node().isServing(), address + describe(status))
                        : new Report(false, address + "is in another network"))
                .exceptionally(failure -> new Report(false, address + "does not answer" + reasonIn(failure)));
    }

    private static String reasonIn(Throwable failure) {
        return failure.getCause() instanceof LedgerException known
                ? " (" + Words.harmless(known.problem().detail()) + ")"
                : "";
    }

    private static String describe(Response.Status status) {
        NodeStatus node = status.node();
        return "node %d is %s: position %d, block %d, epoch %d, %d peers%s"
                .formatted(
                        node.id(),
                        Words.of(node.phase()),
                        status.position(),
                        status.height(),
                        status.epoch(),
                        node.peers(),
                        node.reason().isEmpty() ? "" : " (" + Words.harmless(node.reason()) + ")");
    }
}

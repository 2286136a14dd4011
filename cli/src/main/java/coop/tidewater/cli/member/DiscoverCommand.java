package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.Discovery;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "discover",
        description =
                "Draw a few nodes from the public addresses that operators have signed, and use them from now on.")
public final class DiscoverCommand implements Task {
    @Mixin
    private Online online;

    @Override
    public void perform() throws IOException {
        try (Session session = online.open()) {
            List<Discovery.Found> found = session.client().discover().join();
            online.home().wallet().saveDiscovered(found);
            online.home().beginList("nodes");
            found.forEach(node -> online.home()
                    .item(
                            "  " + node.endpoint() + "  " + node.roundTripMillis() + " ms",
                            json -> json.put("address", node.endpoint().toString())
                                    .put("roundTripMillis", node.roundTripMillis())));
            online.home()
                    .say(
                            found.isEmpty()
                                    ? "No node was found at a public address, so only those that you listed are used."
                                    : "Commands now spread over the nearer of these, unless you name one with --node.");
        }
    }
}

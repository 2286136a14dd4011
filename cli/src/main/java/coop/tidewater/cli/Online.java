package coop.tidewater.cli;

import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that asks the network. */
final class Online {
    @Mixin
    private Home home;

    @Option(
            names = "--node",
            paramLabel = "ADDRESS",
            description = "Ask only this node: HOST:PORT or https://HOST:PORT. May be repeated.")
    private List<String> nodes = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "When to give up (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    Home home() {
        return home;
    }

    Session open() throws IOException {
        Wallet.Network known = home.wallet().network();
        var network = nodes.isEmpty()
                ? known
                : new Wallet.Network(known.id(), home.wallet().endpoints(nodes));
        return new Session(home.wallet(), network, Duration.ofSeconds(timeoutSeconds));
    }
}

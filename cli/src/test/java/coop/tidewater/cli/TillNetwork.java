package coop.tidewater.cli;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;

/** Private nodes, each in a process of its own, with tills that take turns among the co-ops. It is for benchmarks. */
final class TillNetwork implements AutoCloseable {
    static final long FUNDS = 1_000_000;

    final Path folder = Files.createTempDirectory("tills");
    final Wallet wallet = new Wallet(folder);
    final List<Wallet.Key> tills = new ArrayList<>();
    final List<Process> processes = new ArrayList<>();

    /** @param frozen how many of the tills, the last ones, can take no action */
    TillNetwork(int nodes, int tillCount, int frozen) throws IOException {
        List<NodeFolder> folders = new DemoNetwork(wallet, Duration.ZERO, true)
                .found(Terminal.freePorts(nodes), Optional.empty(), Unit.CREDITS, founding -> {
                    for (int till = 0; till < tillCount; till++) {
                        try {
                            Wallet.Key key = wallet.newKey("till" + till);
                            Account account = Account.member(key.secret().publicKey(), till % nodes, FUNDS);
                            wallet.link(key, founding.addAccount(account.withFrozen(till >= tillCount - frozen)));
                            tills.add(wallet.key(key.name()));
                        } catch (IOException e) {
                            throw new AssertionError(e);
                        }
                    }
                });
        for (NodeFolder node : folders) {
            processes.add(node.start(768, 2));
        }
        balances();
    }

    List<Long> balances() {
        try (LedgerClient client = wallet.clientOf(wallet.network(), Patience.STANDARD)) {
            return tills.stream()
                    .map(till -> client.read(new Query.OfAccount(till.account().orElseThrow()))
                            .join())
                    .map(reading -> reading.value().orElseThrow().balance())
                    .toList();
        }
    }

    void signal(int node, String signal) throws IOException, InterruptedException {
        new ProcessBuilder(
                        "sh",
                        "-c",
                        "kill -" + signal + " " + processes.get(node).pid())
                .start()
                .waitFor();
    }

    @Override
    public void close() throws IOException {
        processes.forEach(node -> node.destroyForcibly().onExit().join());
        PathUtils.deleteDirectory(folder);
    }
}

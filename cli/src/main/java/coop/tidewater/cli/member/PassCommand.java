package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.api.Pass;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pass",
        description = {
            "Print a pass, with which curl can read at one node of a private network:",
            "  curl -H \"Authorization: Bearer $(commons pass URL --as alice)\" URL/v1/accounts/0-98"
        })
public final class PassCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(
            paramLabel = "URL",
            description = "The node, as you will dial it. The pass opens nothing at any other address.")
    private String node;

    @Option(names = "--as", required = true, paramLabel = "KEY", description = "The name of the key that reads.")
    private String reader;

    @Option(
            names = "--minutes",
            paramLabel = "N",
            defaultValue = "60",
            description = "How long it holds (default: ${DEFAULT-VALUE}).")
    private int minutes;

    @Override
    public void perform() throws IOException {
        if (minutes < 1) {
            throw new CommandException("--minutes is at least 1");
        }
        String address = Endpoint.parse(node).authority();
        Wallet.Key key = online.home().wallet().key(reader);
        try (Session session = online.openToSign(Patience.STANDARD)) {
            session.governance(); // Any answer tells the ledger's time.
            LedgerClient client = session.client();
            long expiryMillis =
                    Math.max(System.currentTimeMillis(), client.clock().newestBlockMillis())
                            + TimeUnit.MINUTES.toMillis(minutes);
            String token = Pass.sign(
                            client.verifier().network(), address, key.account().orElse(0L), key.secret(), expiryMillis)
                    .token();
            online.home().tell(token, json -> json.put("pass", token));
        }
    }
}

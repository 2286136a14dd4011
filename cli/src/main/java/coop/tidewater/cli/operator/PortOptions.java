package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Patience;
import coop.tidewater.mirror.port.PortServer;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import picocli.CommandLine.Option;

/** The mirror's options for payments by JSON. */
final class PortOptions {
    private static final int HIGHEST_PORT = 65_535;

    // Lets programs in any language pay, with verified receipts. It is off because whoever can read the token can then
    // spend from that account. Turn it on for a till or a shop on this machine. Journal v4-a-port-for-any-language.
    @Option(
            names = "--pay-as",
            paramLabel = "KEY",
            description =
                    "Take payments by JSON from programs on this machine, and sign them with this key. May be repeated.")
    private List<String> payers = new ArrayList<>();

    @Option(
            names = "--pay-port",
            paramLabel = "PORT",
            defaultValue = "8901",
            description = "Where on 127.0.0.1 it takes them (default: ${DEFAULT-VALUE}).")
    private int port;

    @Option(
            names = "--accept-gap",
            paramLabel = "RUN",
            description =
                    "Take unknown keys for new again, though that run found that port.db may lack some. Give it only once no program will repeat those.")
    private List<String> acceptedGaps = new ArrayList<>();

    /** It has a client of its own, so that no payment waits behind the mirror's blocks. */
    Closeable open(Online nodes, boolean isOnce) throws IOException {
        if (payers.isEmpty()) {
            return () -> {};
        }
        if (isOnce || port > HIGHEST_PORT) {
            throw new CommandException(
                    isOnce ? "--pay-as is for a mirror that keeps running" : "there is no port " + port);
        }
        Wallet wallet = nodes.home().wallet();
        var signers = new HashMap<Long, SigningKey>();
        for (String name : payers) {
            SigningKey key = wallet.key(name).secret();
            if (signers.put(wallet.account(name), key) != null) {
                throw new CommandException("--pay-as names two keys of the account of " + name);
            }
        }
        Session session = nodes.openToSign(Patience.STANDARD);
        try {
            var server =
                    new PortServer(port, session.client(), session.outbox(), signers, acceptedGaps, nodes.home()::warn);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> endInOrder(server)));
            nodes.home()
                    .say("Taking payments at http://127.0.0.1:" + server.port() + ", with the token in "
                            + wallet.path().resolve(PortServer.TOKEN_FILE) + ". See /openapi.json.");
            return () -> {
                try (session) {
                    server.close();
                }
            };
        } catch (IOException e) {
            session.close();
            throw e;
        }
    }

    private static void endInOrder(PortServer server) {
        try {
            server.close();
        } catch (IOException _) {
            // The next start checks the store against the ledger, as it does after a kill.
        }
    }
}

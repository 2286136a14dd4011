package coop.tidewater.cli.options;

import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Patience;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that asks the network. */
public final class Online {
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

    // Gives an answer while the network stands still; there is no gain to measure. It is off because an old balance
    // looks like a present one. Turn it on in a stall, or on a device whose clock is ahead. Journal 300.
    @Option(names = "--accept-old", description = "If no node proves a current answer, show the newest, with its age.")
    private boolean acceptsOld;

    @Option(
            names = "--trust-restart",
            paramLabel = "HASH",
            description =
                    "Follow the rescue that an error has named. Confirm its hash with your co-op first. Once is enough.")
    private List<String> trustedRestarts = new ArrayList<>();

    public Home home() {
        return home;
    }

    public Duration timeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    public Session open() throws IOException {
        return open(Patience.STANDARD, acceptsOld);
    }

    /** An old answer can make an action fail, but not do harm, and a wrong clock must not keep a member from paying. */
    public Session openToSign(Patience patience) throws IOException {
        return open(patience, true);
    }

    /** A rescue may have undone that key's enrolment, which any answer shows. */
    public void unlinkIfUndone(String key) throws IOException {
        if (home().wallet().hasKey(key) && home().wallet().key(key).account().isPresent()) {
            try (Session session = openToSign(Patience.STANDARD)) {
                session.governance();
            }
        }
    }

    /** It keeps to the listed nodes, the first by choice, and leaves those that were discovered alone. */
    public Session openForBulkReads() throws IOException {
        return openListed(Patience.BULK, acceptsOld);
    }

    /** The wallet knows it once any command has had an answer. */
    public Unit unit() throws IOException {
        try (Session session = open()) {
            return session.unit();
        }
    }

    public Wallet.Network network() throws IOException {
        Wallet.Network known = home.wallet().network();
        return nodes.isEmpty()
                ? known
                : new Wallet.Network(known.id(), home.wallet().endpoints(nodes));
    }

    private Session openListed(Patience patience, boolean mayBeOld) throws IOException {
        List<Hash> restarts = trustedRestarts.stream().map(Hash::fromHex).toList();
        var session = new Session(home, network(), patience.givingUpAfter(timeout()), mayBeOld);
        restarts.forEach(session.client().verifier()::trustRestart);
        return session;
    }

    private Session open(Patience patience, boolean mayBeOld) throws IOException {
        Session session = openListed(patience, mayBeOld);
        if (nodes.isEmpty()) {
            session.client().alsoUse(home.wallet().discovered());
        }
        return session;
    }
}

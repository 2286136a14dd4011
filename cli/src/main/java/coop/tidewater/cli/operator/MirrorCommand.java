package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.mirror.Mirror;
import coop.tidewater.mirror.MirrorScope;
import coop.tidewater.mirror.notify.Notifier;
import coop.tidewater.mirror.notify.PushServices;
import coop.tidewater.mirror.sql.DatabaseAddress;
import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mirror",
        description = "Keep a co-op's accounts, lines, claims and spaces in SQL, and send webhooks and Web Push.")
public final class MirrorCommand implements Task {
    private static final Duration QUIET_BETWEEN_NOTES = Duration.ofSeconds(10);

    private static final class What {
        @Option(names = "--coop", paramLabel = "NUMBER", description = "All of this co-op.")
        private int coop;

        @Option(
                names = "--account",
                paramLabel = "ACCOUNT",
                description = "Or only this account's books. May be repeated.")
        private List<String> accounts = new ArrayList<>();
    }

    @Mixin
    private Online nodes;

    @Mixin
    private PortOptions port;

    @ArgGroup(multiplicity = "1")
    private What what;

    @Option(
            names = "--to",
            paramLabel = "DATABASE",
            description = "An SQLite file (default: DIR/mirror.db), or postgresql://USER@HOST:PORT/DATABASE.")
    private @Nullable String destination;

    @Option(
            names = "--as",
            paramLabel = "KEY",
            description =
                    "The key that reads a private network. For a co-op, one in your node's trusted-readers, or an operator's.")
    private @Nullable String reader;

    // Lets SQL search posts in PostgreSQL. It is off because the server's write-ahead log keeps a text after its
    // author has erased it. Turn it on if your members accept that. Journal bug-k-94.
    @Option(
            names = "--texts",
            negatable = true,
            description =
                    "Store posts' texts in PostgreSQL, whose log can keep them after an erasure, or clear them (default: only if it has some). SQLite always has them.")
    private @Nullable Boolean wantsTexts;

    // Pays wages and collects rents on their day while nobody is there. It is off because the mirror then holds a key
    // that
    // signs. Turn it on with a treasury's own key, which can pay only what officers have approved. Journal
    // v4-schedules.
    @Option(
            names = "--send-as",
            paramLabel = "KEY",
            description =
                    "With this key, send the mirrored accounts' schedules that are due, and collect the rents to its own account.")
    private @Nullable String sender;

    @Option(names = "--once", description = "Catch up, and exit.")
    private boolean isOnce;

    @Option(
            names = "--webhook",
            paramLabel = "URL",
            description = "Post payments and changes of keys there. May be repeated.")
    private List<String> webhooks = new ArrayList<>();

    @Option(names = "--forget-webhooks", description = "Drop the waiting calls of webhooks that are no longer given.")
    private boolean forgetsWebhooks;

    // Lets members hear of payments and recoveries with the page closed. It is off because it opens a port, and needs a
    // contact. Turn it on behind the co-op's HTTPS proxy. Journal 861.
    @Option(
            names = "--push",
            paramLabel = "CONTACT",
            description = "Send Web Push. Push services reach you at this mailto: or https: address.")
    private @Nullable String contact;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:8900",
            description = "Where members' pages subscribe (default: ${DEFAULT-VALUE}).")
    private String listen;

    @Option(
            names = "--push-service",
            paramLabel = "ORIGIN",
            description =
                    "Call only this push service, and not those of Chrome, Firefox, Safari and Edge. May be repeated.")
    private List<String> pushServices = new ArrayList<>();

    /** When each kind of trouble was last told of. */
    private final Map<Class<?>, Instant> noted = new HashMap<>();

    @Override
    public void perform() throws IOException, InterruptedException {
        Home home = nodes.home();
        if (!isOnce) {
            home.refuseJson();
        }
        Wallet wallet = home.wallet();
        MirrorScope scope = what.accounts.isEmpty()
                ? new MirrorScope.OfCoop(what.coop)
                : new MirrorScope.OfAccounts(
                        what.accounts.stream().map(wallet::account).collect(Collectors.toSet()));
        DatabaseAddress database = destination == null
                ? new DatabaseAddress.Sqlite(wallet.path().resolve("mirror.db"))
                : DatabaseAddress.parse(destination);
        InetSocketAddress door = Address.parse(listen).resolve();
        Optional<Notifier.Push> push = Optional.ofNullable(contact)
                .map(given -> new Notifier.Push(
                        door,
                        new PushServices(pushServices.isEmpty() ? PushServices.OF_BROWSERS : pushServices),
                        given));
        try (var _ = port.open(nodes, isOnce);
                Session session = nodes.openForBulkReads();
                var notifier = new Notifier(session.client(), wallet.path(), webhooks, push, this::note)) {
            if (reader != null) {
                readWith(wallet.key(reader), scope, session.client());
            }
            if (isOnce) {
                session.card(0); // Fails if the nodes prove only old answers.
            }
            var setup = new Mirror.Setup(
                    session.client(), scope, database, Optional.ofNullable(wantsTexts), notifier, this::note);
            var mirror = new Mirror(setup, forgetsWebhooks);
            Optional<Wallet.Key> sendersKey = Optional.ofNullable(sender).map(wallet::key);
            mirror.absentWebhooks()
                    .forEach(name -> home.warn("the calls of the webhook " + name
                            + " are kept until it is given again. To drop them, add --forget-webhooks"));
            if (isOnce) {
                if (sendersKey.isPresent()) {
                    mirror.catchUp();
                    new DueReport(home, session, this::note)
                            .senderFor(setup, sendersKey.get())
                            .sendDue();
                }
                home.say(database + " has " + scope + " as of position " + mirror.catchUp() + ".");
            } else {
                home.say("Mirroring " + scope + " to " + database + ". Ctrl-C stops it; the same command resumes it.");
                Optional<Thread> sending = sendersKey.map(key -> new DueReport(home, session, this::note)
                        .senderFor(setup, key)
                        .start());
                try {
                    mirror.follow();
                } finally {
                    sending.ifPresent(Thread::interrupt);
                }
            }
        } catch (RuntimeException failure) {
            throw LedgerException.isDenial(failure) ? new CommandException(explain(failure)) : failure;
        }
    }

    private String explain(Exception trouble) {
        String remedy = what.accounts.isEmpty()
                ? ". Give --as an operator's key, or one that was in the node's trusted-readers when the node started"
                : ". Give --as a key of that account, or of a reader whom it has named with 'commons access reader'";
        return Words.explain(trouble) + (LedgerException.isDenial(trouble) ? remedy : "");
    }

    private static void readWith(Wallet.Key key, MirrorScope scope, LedgerClient client) {
        if (scope instanceof MirrorScope.OfAccounts && key.account().isPresent()) {
            client.readAs(key.account().get(), key.secret());
        } else {
            client.readingKeys().addTrusted(key.secret());
        }
    }

    private synchronized void note(Exception trouble) {
        Instant now = Instant.now();
        if (now.isAfter(noted.getOrDefault(trouble.getClass(), Instant.EPOCH).plus(QUIET_BETWEEN_NOTES))) {
            noted.put(trouble.getClass(), now);
            nodes.home().warn(explain(trouble) + "; it will be tried again");
        }
    }
}

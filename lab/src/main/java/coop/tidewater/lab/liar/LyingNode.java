package coop.tidewater.lab.liar;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.NodeProcess;
import coop.tidewater.node.Tap;
import coop.tidewater.node.api.GraphSnapshot;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A real node in a process of its own, which behaves until it is given an {@link Order}, a {@link FalseClock}, {@link FalseAnswers} or {@link FalseForecasts}. */
public final class LyingNode implements Tap, Insider {
    private static final int POLL_MILLIS = 50;

    private final SigningKey key;
    private final RandomGenerator random = new SplittableRandom();
    private volatile Middleman middleman = Middleman.NONE;
    private volatile Optional<Order> obeyed = Optional.empty();
    private final FalseClock clock = new FalseClock();
    private final FalseAnswers answers = new FalseAnswers();
    private final FalseForecasts forecasts = new FalseForecasts();
    private volatile @Nullable Parts parts;
    private @Nullable Committee committee;
    private boolean hasLied;
    private long withheldMark;

    public LyingNode(NodeConfig config) {
        key = NodeKeys.read(config.keyFile()).nodeKey();
    }

    /** Turns {@link NodeFolder#command} into the command for a node that can lie. */
    public static List<String> command(List<String> honest) {
        return honest.stream()
                .map(word -> word.equals(NodeProcess.class.getName()) ? LyingNode.class.getName() : word)
                .toList();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path configFile = Path.of(arguments[0]).toAbsolutePath();
        var folder = new NodeFolder(Objects.requireNonNull(configFile.getParent()));
        NodeConfig config = NodeConfig.read(configFile);
        var liar = new LyingNode(config);
        NodeProcess.endWithParent();
        Thread.ofPlatform()
                .name("node")
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> {
                    System.err.println("error: " + failure.getMessage());
                    System.exit(1);
                })
                .start(() -> NodeProcess.run(configFile, false, liar));
        while (true) {
            liar.clock.follow(folder);
            liar.answers.follow(folder);
            liar.forecasts.follow(folder);
            Optional<Order> order = Order.of(folder);
            if (liar.parts != null && !order.equals(liar.obeyed)) {
                liar.obey(order);
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    public void obey(Optional<Order> order) {
        obeyed = order;
        parts().post().accept(_ -> {
            hasLied |= order.isPresent();
            middleman = order.map(given -> Middleman.of(given.lie(), given.gang(), this))
                    .orElse(Middleman.NONE);
            if (withheldMark > 0 && !middleman.gagsReplica()) {
                parts().effects().sync(withheldMark);
                withheldMark = 0;
            }
        });
    }

    @Override
    public Clock clock(Clock real) {
        return clock.over(real);
    }

    @Override
    public Effects effects(Parts real) {
        parts = real;
        committee = real.start().lineage().newest();
        return (Effects) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Effects.class},
                (_, method, arguments) ->
                        intercepts(method.getName(), arguments) ? null : method.invoke(real.effects(), arguments));
    }

    /** False for an effect that is to be carried out as it is. */
    private boolean intercepts(String effect, Object[] arguments) {
        switch (effect) {
            case "send" -> middleman.outgoing((int) arguments[0], (Message) arguments[1], this::send);
            case "broadcast" -> {
                for (int peer : (int[]) arguments[0]) {
                    middleman.outgoing(peer, (Message) arguments[1], this::send);
                }
            }
            case "prepare" -> arguments[1] = forecasts.inPlaceOf((OrderedRound) arguments[1], random);
            case "log" -> middleman.logged((Event) arguments[0]);
            case "enter" -> committee = (Committee) arguments[0];
            case "sync" -> withheldMark = middleman.gagsReplica() ? (long) arguments[0] : 0;
            default -> {}
        }
        return switch (effect) {
            case "send", "broadcast" -> true;
            case "sync" -> middleman.gagsReplica();
            // The replica comes to see the forks that were made in its name, and would stop.
            case "halt" -> hasLied;
            // Its ledger would apply its own forgeries unchecked, differ from the network's, and stop.
            case "trust" -> hasLied && isOwn(((Event) arguments[0]).ref());
            default -> false;
        };
    }

    @Override
    public void receive(Replica replica, int peer, Message message) {
        middleman.incoming(peer, message, replica::receive);
    }

    @Override
    public Host host(Host real) {
        return new Host() {
            @Override
            public NodeStatus status() {
                return real.status();
            }

            @Override
            public ArchivePasses archivePasses() {
                return real.archivePasses();
            }

            @Override
            public ArchiveSource oldHistory(ArchiveSource archives, LongConsumer onRead) {
                return real.oldHistory(archives, onRead);
            }

            @Override
            public AdmissionPolicy admission() {
                return real.admission();
            }

            @Override
            public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {
                if (!middleman.ignoresClients()) {
                    real.submit(actions, refused);
                }
            }

            @Override
            public void tell(int peer, byte[] message) {
                real.tell(peer, message);
            }

            @Override
            public void settle(List<Item> actions) {
                real.settle(actions);
            }

            @Override
            public Optional<Response> release(Response response) {
                return obeyed.map(order -> Swindle.of(order.lie(), response, ThreadLocalRandom.current()))
                        .orElse(Optional.of(response));
            }

            @Override
            public CompletableFuture<GraphSnapshot> graphSnapshot() {
                return real.graphSnapshot();
            }

            @Override
            public List<String> otherNodes() {
                return real.otherNodes();
            }
        };
    }

    private Parts parts() {
        return Objects.requireNonNull(parts);
    }

    @Override
    public Hash network() {
        return parts().start().network();
    }

    @Override
    public int self() {
        return parts().start().self();
    }

    @Override
    public Committee committee() {
        return Objects.requireNonNull(committee);
    }

    @Override
    public ReplicaSettings settings() {
        return parts().settings();
    }

    @Override
    public Clock clock() {
        return parts().clock();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Signature sign(Hash event) {
        return key.sign(event.bytes());
    }

    @Override
    public void send(int peer, Message message) {
        parts().effects().send(peer, answers.inPlaceOf(message, random));
    }

    @Override
    public void smuggle(List<Item> items) {
        parts().post().accept(replica -> replica.screened(new Message.ForwardBatch(0, List.of(), true), items));
    }
}

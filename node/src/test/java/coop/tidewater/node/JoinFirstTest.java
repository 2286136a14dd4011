package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 of four real ones is killed and started again, and the test decides when its state is loaded. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JoinFirstTest {
    private static final int ROUNDS = 3;

    private final Semaphore loadsBegun = new Semaphore(0);
    private final CompletableFuture<Void> mayLoad = new CompletableFuture<>();
    private final CompletableFuture<Void> hasSigned = new CompletableFuture<>();
    private final AtomicBoolean hasAskedForABlock = new AtomicBoolean();
    private TestNetwork network;
    private NodeConfig config;
    private CompletableFuture<Node> started;

    @BeforeEach
    void runAndKill(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        network = new TestNetwork(folder, 4);
        network.start(0, 1, 2, 3);
        payThrough(2);
        network.kill(2);
        config = NodeConfig.read(network.node(2).configFile());
    }

    @AfterEach
    void stop() {
        mayLoad.complete(null);
        try (TestNetwork _ = network) {
            started.join().close();
        }
    }

    @Test
    void itVotesWhileItsStateLoadsAndAnswersNoClientUntilThen() throws Exception {
        start();
        hasSigned.join();
        network.kill(3);
        Action waiting = network.nextPayment();
        var receipt = network.insist(0, node -> node.submit(waiting));
        awaitRounds();
        assertThatThrownBy(() -> network.pageOf(2, "/ready")).isInstanceOf(ConnectException.class);

        mayLoad.complete(null);
        assertThat(network.insist(2, node -> node.submit(waiting)).join().inclusion())
                .isEqualTo(receipt.join().inclusion());
    }

    @Test
    void itAsksForTheBlocksThatItMissedOnlyOnceItsStateIsLoaded() throws Exception {
        for (int payment = 0; payment < 5 * ROUNDS; payment++) {
            payThrough(0);
        }
        start();
        hasSigned.join();
        awaitRounds();
        assertThat(hasAskedForABlock).isFalse();

        mayLoad.complete(null);
        payThrough(2);
        assertThat(hasAskedForABlock).isTrue();
    }

    @Test
    void withoutItsEventLogItCallsNobodyUntilItsStateIsLoaded() throws Exception {
        Files.move(config.dataFolder().resolve("events"), config.dataFolder().resolveSibling("lost"));
        start();
        for (int payment = 0; payment < 5 * ROUNDS; payment++) {
            payThrough(0);
            assertThat(network.client(0).status().join().node().peers()).isLessThan(3);
        }

        mayLoad.complete(null);
        payThrough(2);
    }

    @Test
    void aStateThatIsNotTheCertifiedOneIsReplacedThoughTheNodeHasVotedMeanwhile() throws Exception {
        try (RocksStore store = RocksStore.open(DataFolder.ledgerIn(config.dataFolder()))) {
            store.write(List.of(Run.deleting(Table.SPACES, new long[] {0})));
            store.sync();
        }
        start();
        hasSigned.join();

        mayLoad.complete(null);
        while (!started.join().ledger().hasState()) {
            payThrough(2);
        }
        assertThat(loadsBegun.availablePermits()).as("it has started again").isOne();
        assertThat(started.join().ledger().space(0)).isPresent();
    }

    private void payThrough(int id) {
        Action payment = network.nextPayment();
        assertThat(network.insist(id, node -> node.submit(payment))
                        .join()
                        .outcome()
                        .succeeded())
                .isTrue();
    }

    /** More than a node that was killed can have left. */
    private void awaitRounds() throws InterruptedException {
        long first = network.client(0).status().join().node().round();
        while (network.client(0).status().join().node().round() < first + ROUNDS) {
            Thread.sleep(50);
        }
    }

    private Ledger slowToLoad(Genesis genesis, Store store) {
        var isFirstLoad = new AtomicBoolean(true);
        var slow = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("scan")
                            && arguments[0] == Table.SPACES
                            && isFirstLoad.getAndSet(false)) {
                        loadsBegun.release();
                        mayLoad.join();
                    }
                    return method.invoke(store, arguments);
                });
        return Ledger.unloaded(genesis, slow, Runnable::run, Cadence.STANDARD, Ledger.KEEP_ALL_HISTORY);
    }

    private void start() throws InterruptedException {
        Platform real = Platform.system(config);
        var slow = (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) -> method.getName().equals("openLedger")
                        ? slowToLoad((Genesis) arguments[1], RocksStore.open((Path) arguments[3]))
                        : method.invoke(real, arguments));
        var watching = new Tap() {
            @Override
            public Effects effects(Parts parts) {
                return (Effects) Proxy.newProxyInstance(
                        Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, method, arguments) -> {
                            if (method.getName().equals("log") && ((Event) arguments[0]).creator() == 2) {
                                hasSigned.complete(null);
                            }
                            if (method.getName().equals("send") && arguments[1] instanceof Message.AskBlock) {
                                hasAskedForABlock.set(true);
                            }
                            return method.invoke(parts.effects(), arguments);
                        });
            }
        };
        started = CompletableFuture.supplyAsync(
                () -> Node.start(config, false, watching, slow), task -> new Thread(task).start());
        loadsBegun.acquire();
    }
}

package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Beyond the fault bound, on real nodes: of four, one forges signatures and another vouches for them. */
@Timeout(120)
class CollusionTest {
    private static final int HONEST = 1;
    private static final int FORGER = 2;
    private static final int ACCOMPLICE = 3;

    /** So many that a node which samples them cannot miss them all. */
    private static final int FORGERIES = 3_000;

    private final CompletableFuture<Tap.Parts> forger = new CompletableFuture<>();

    @Test
    void aNodeThatFindsAForgeryAmongWhatItTrustsHaltsAndSaysWhy(@TempDir Path folder) throws Exception {
        try (var network = new TestNetwork(folder, 4, Map.of("checking", "shared"));
                var unsuspecting = start(network, FORGER, forger());
                var _ = start(network, ACCOMPLICE, accomplice())) {
            network.start(0, HONEST);
            network.insist(HONEST, node -> node.submit(network.nextPayment())).join();
            while (metric(network, "commons_replica_total{what=\"items_trusted\"}") == 0) {
                carry(network, 10, bytes -> bytes);
                Thread.sleep(100);
            }
            assertThat(metric(network, "commons_spot_check_forgeries_total")).isZero();

            carry(network, FORGERIES, CollusionTest::withBadSignature);
            while (!network.outputOf(HONEST).contains("HALTED")) {
                Thread.sleep(100);
            }
            assertThat(network.outputOf(HONEST))
                    .contains("HALTED: a third of the nodes vouched for a forged signature");
            assertThat(metric(network, "commons_spot_check_forgeries_total")).isPositive();
            assertThat(metric(network, "commons_halted")).isOne();

            // The forger samples none of its own events, so only the alarm can halt it.
            while (unsuspecting.threads().haltReason().isEmpty()) {
                Thread.sleep(100);
            }
            assertThat(unsuspecting.status().reason()).contains("vouched for a forged signature");
        }
    }

    @Test
    void byDefaultANodeTakesNobodysWordForASignature(@TempDir Path folder) throws Exception {
        try (var network = new TestNetwork(folder, 4);
                var _ = start(network, FORGER, forger())) {
            network.start(0, HONEST, ACCOMPLICE);
            for (int turn = 0; turn < 20; turn++) {
                network.insist(HONEST, node -> node.submit(network.nextPayment()))
                        .join();
                carry(network, 10, bytes -> bytes);
            }
            assertThat(metric(network, "commons_replica_total{what=\"items_trusted\"}"))
                    .isZero();
        }
    }

    private static Node start(TestNetwork network, int id, Tap tap) throws IOException {
        return Node.start(NodeConfig.read(network.node(id).configFile()), false, tap);
    }

    private Tap forger() {
        return new Tap() {
            @Override
            public Effects effects(Parts real) {
                forger.complete(real);
                return real.effects();
            }
        };
    }

    /** Finds every event good at once, and makes no spot checks of its own. */
    private static Tap accomplice() {
        return new Tap() {
            @Override
            public Effects effects(Parts real) {
                return (Effects) Proxy.newProxyInstance(
                        Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, method, arguments) -> {
                            if (method.getName().equals("check")) {
                                real.post().accept(replica -> replica.foundGood(((Event) arguments[0]).ref()));
                            }
                            return method.getName().equals("trust") ? null : method.invoke(real.effects(), arguments);
                        });
            }
        };
    }

    /** Has the forger put payments in its next events, unchecked. */
    private void carry(TestNetwork network, int count, UnaryOperator<byte[]> tamper) {
        List<Item> items = Stream.generate(network::nextPayment)
                .limit(count)
                .map(Action::bytes)
                .map(tamper.andThen(Item::new))
                .toList();
        forger.join().post().accept(replica -> replica.screened(new Message.ForwardBatch(0, List.of(), true), items));
    }

    private static byte[] withBadSignature(byte[] action) {
        byte[] forged = action.clone();
        forged[forged.length - 10] ^= 1;
        return forged;
    }

    private static double metric(TestNetwork network, String name) throws IOException {
        return Pattern.compile("(?m)^" + Pattern.quote(name) + " (\\S+)")
                .matcher(network.metricsOf(HONEST))
                .results()
                .mapToDouble(found -> Double.parseDouble(found.group(1)))
                .sum();
    }
}

package coop.tidewater.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.statement.StatementLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tills pay in every way, through kills at each step, stalls, a rescue, other devices, new signing keys, and stores that are lost, older or torn.
 * Every definite answer must agree with the payee's statement, and a sound store must go on paying. {@code -Dseed=N} moves the seeds.
 */
@Tag("long")
@Timeout(900)
class PortLivesTest {
    private static final int FIRST_SEED = Integer.getInteger("seed", 1);
    private static final int LIVES = 4;

    private interface Step {
        void take(PortLife life) throws IOException, InterruptedException;
    }

    @Test
    void noKeyPaysTwiceOrAfterA402(@TempDir Path folder) throws Exception {
        Set<Enum<?>> seen = ConcurrentHashMap.newKeySet();
        try (var network = new SmallNetwork(folder, false, Unit.named("EUR", 2))) {
            List.of(
                            "key new shop",
                            "enrol shop --as steward",
                            "pay shop 500 --as carol",
                            "access officers alice steward --quorum 2 --as shop")
                    .forEach(network::succeeds);
            List<PortLife> lives = IntStream.range(FIRST_SEED, FIRST_SEED + LIVES)
                    .mapToObj(seed -> new PortLife(network, seed, seen))
                    .toList();

            all(lives, life -> life.live(5));
            all(lives, life -> life.visit(false));
            network.succeeds("pay carol 1 --as alice --node " + network.config().api());
            network.stopFirst();
            all(lives, life -> life.visit(true));
            FolderAfterARescueTest.rescueFromTheFirstDisk(network);
            all(lives, life -> life.live(3));
            all(lives, life -> life.visit(false));

            try (LedgerClient client =
                    network.wallet().clientOf(network.wallet().network(), Patience.STANDARD)) {
                client.haveSeen(lives.stream()
                        .mapToLong(life -> life.orders
                                .getLast()
                                .answers()
                                .getLast()
                                .path("position")
                                .asLong())
                        .max()
                        .orElseThrow());
                Map<Long, List<Long>> paid = Statement.unopened(client, PortLife.PAYEE)
                        .filter(line -> line.change() > 0)
                        .collect(groupingBy(StatementLine::amount, mapping(StatementLine::position, toList())));
                lives.forEach(life -> life.judge(paid));
            }
            assertThat(seen)
                    .contains(PortLife.Way.values())
                    .contains(PortLife.End.values())
                    .contains(PortLife.Store.values());
            assertThat(lives.stream()
                            .flatMap(life -> life.orders.stream())
                            .flatMap(order -> order.answers().stream())
                            .map(answer -> answer.path("status").asInt()))
                    .contains(200, 402, 409);
        }
    }

    private static void all(List<PortLife> lives, Step step) throws InterruptedException, ExecutionException {
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<PortLife> lived : threads.invokeAll(lives.stream()
                    .<Callable<PortLife>>map(life -> () -> {
                        step.take(life);
                        return life;
                    })
                    .toList())) {
                lived.get();
            }
        }
    }
}

package coop.tidewater.node.api;

import static coop.tidewater.node.api.ScriptedNode.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Query;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What clients without a key can try. No test here can fail because the machine is slow. */
@Timeout(120)
class HostileClientsTest {
    private final Transport transport = new Transport(1);
    private final List<RawClient> hostile = new ArrayList<>();
    private ScriptedNode node;
    private NodeClient honest;

    @BeforeEach
    void start() throws IOException {
        node = new ScriptedNode();
        honest = transport.connect(node.api.address(), new Verifier(node.network));
    }

    @AfterEach
    void stop() throws IOException {
        for (RawClient client : hostile) {
            client.close();
        }
        transport.close();
        node.close();
    }

    @Test
    void clientsThatNeverReadHoldNoMoreThanTheBudget() throws Exception {
        var read = new Request.Read(new Query.OfGovernance(), 0);
        byte[] batch = RawClient.batch(
                Collections.nCopies(Request.MAX_MESSAGE_BYTES / RawClient.batch(List.of(read)).length, read));
        long bytesBefore = memoryInUse();

        for (int client = 0; client < 200; client++) {
            hostile(client).post(batch);
        }
        hostile.forEach(RawClient::status);

        assertThat(memoryInUse() - bytesBefore).isLessThan(2 * ScriptedNode.MEMORY_BYTES);
        assertThatAMemberCanPay();
    }

    @Test
    void halfSentBodiesHoldNoMoreThanTheBudget() throws Exception {
        String half = "POST /v1/batch HTTP/1.1\r\nContent-Length: 262144\r\n\r\n" + "x".repeat(250_000);
        long bytesBefore = memoryInUse();

        for (int client = 0; client < 440; client++) {
            hostile(client).send(half);
        }

        assertThatAMemberCanPay();
        assertThat(memoryInUse() - bytesBefore).isLessThan(2 * ScriptedNode.MEMORY_BYTES);
    }

    @Test
    void aPaymentOvertakesForgeriesFromManyAddresses() throws Exception {
        int forgers = 120;
        var turns = new LinkedBlockingQueue<Runnable>();
        node.signatures = turns::add;
        Action forged = Action.create(
                node.network, 0, KEY.publicKey(), 0, 0, new Operation.Transfer(1, 1), _ -> KEY.sign(new byte[1]));
        byte[] batch = RawClient.batch(Collections.nCopies(400, new Request.Submit(forged.toItem())));
        for (int client = 0; client < forgers; client++) {
            hostile(client).post(batch).status();
        }
        for (int turn = 0; turn < forgers; turn++) {
            turns.take().run();
        }

        var payment = honest.submit(node.payment(2));
        honest.status().join();
        // After these no turn is run. So a payment that has not had its own never comes, and one that has may take its
        // time.
        int turnsLeft = Runtime.getRuntime().availableProcessors() + forgers / 4 - 1;
        while (node.submitted.poll(5, TimeUnit.MILLISECONDS) == null) {
            assertThat(payment).as("refused").isNotDone();
            Runnable turn = turnsLeft > 0 ? turns.poll() : null;
            if (turn != null) {
                turn.run();
                turnsLeft--;
            }
        }
    }

    @Test
    void downloadsGetOnlyPartOfTheUplink() {
        var post = Operation.Publish.unsalted(ScriptedNode.SQUARE, new byte[16_000]);
        node.order(Stream.generate(() -> node.sign(0, post)).limit(64).toList());
        long startNanos = System.nanoTime();

        List<CompletableFuture<List<Block>>> asked =
                Stream.generate(() -> honest.blocks(1)).limit(24).toList();
        long bytes = asked.stream()
                .mapToLong(blocks -> blocks.join().getFirst().body().length)
                .sum();

        double seconds = (System.nanoTime() - startNanos) / 1e9;
        assertThat(bytes / seconds).isLessThan(ScriptedNode.UPLINK_BYTES_PER_SECOND);
    }

    @Test
    void readsThatTheUplinkCannotCarryDoNotHoldUpAProxysActions() throws Exception {
        node.close();
        node = new ScriptedNode(
                8, Optional.empty(), new ApiBudget(ScriptedNode.MEMORY_BYTES, 8, 2_000_000, () -> 0, () -> false));
        honest = transport.connect(node.api.address(), new Verifier(node.network));
        node.order(List.of(node.sign(0, Operation.Publish.unsalted(ScriptedNode.SQUARE, new byte[16_000]))));
        assertThatAMemberCanPay();

        var reads = new ArrayList<CompletableFuture<?>>();
        for (int payment = 0; payment < 20; payment++) {
            var _ = honest.submit(node.payment(2));
            IntStream.range(0, 500).forEach(_ -> reads.add(honest.read(new Query.OfPost(1), 0)));
        }
        node.orderSubmitted(20);

        assertThat(reads)
                .filteredOn(read -> read.handle((value, _) -> value == null).join())
                .hasSizeGreaterThan(5_000);
    }

    @Test
    void idleConnectionsFromManyAddressesKeepNobodyOutAndCutOffNoReceipt() throws Exception {
        var waiting = honest.submit(node.payment(0));
        Action taken = Action.of(node.submitted.take().bytes());

        for (int client = 0; client < 4_200; client++) {
            hostile(client % 1_000);
        }

        assertThat(hostile(2_000).get("/v1/status").status()).isEqualTo(200);
        node.order(List.of(taken));
        assertThat(waiting.join().position()).isEqualTo(1);
    }

    @Test
    void aConnectionThatMustMakeRoomGetsItsReceiptFirst() throws Exception {
        Action payment = node.payment(0);
        RawClient payer = hostile(0).post(RawClient.batch(List.of(new Request.Submit(payment.toItem()))));
        node.submitted.take();

        for (int client = 0; client < ScriptedNode.CONNECTIONS; client++) {
            hostile(0);
        }
        assertThat(hostile(1).get("/v1/status").status()).isEqualTo(200);
        node.order(List.of(payment));

        assertThat(payer.status()).isEqualTo(200);
        assertThat(payer.socket().getInputStream().readAllBytes()).endsWith('0', '\r', '\n', '\r', '\n');
    }

    @Test
    void connectionsWhoseForgeriesWaitToBeCheckedKeepNobodyElseOut() throws Exception {
        node.signatures = _ -> {};
        Action forged = Action.create(
                node.network, 0, KEY.publicKey(), 0, 0, new Operation.Transfer(1, 1), _ -> KEY.sign(new byte[1]));
        byte[] batch = RawClient.batch(List.of(new Request.Submit(forged.toItem())));
        for (int client = 0; client < ScriptedNode.CONNECTIONS; client++) {
            hostile(0).post(batch).status();
        }

        for (int prefix = 1; prefix < 10; prefix++) {
            assertThat(hostile(prefix).get("/v1/status").status()).isEqualTo(200);
        }
    }

    @Test
    void onlookersFromOneAddressKeepNobodyElseFromStatementsOrFeeds() throws Exception {
        for (int block = 0; block < 50; block++) {
            node.order(Stream.generate(() -> node.payment(0)).limit(20).toList());
        }
        for (int client = 0; client < 64; client++) {
            hostile(0).get("/v1/feed").status();
        }
        for (int client = 0; client < 64; client++) {
            hostile(0).get("/v1/accounts/5/statement");
        }

        assertThat(hostile(1).get("/v1/accounts/0/statement").status()).isEqualTo(200);
        assertThat(hostile(1).get("/v1/feed").status()).isEqualTo(200);
    }

    private RawClient hostile(int prefix) throws IOException {
        hostile.add(RawClient.from(prefix, 0, node.api.address()));
        return hostile.getLast();
    }

    private void assertThatAMemberCanPay() throws InterruptedException {
        var receipt = honest.submit(node.payment(2));
        node.orderSubmitted(1);
        assertThat(receipt.join().outcome().succeeded()).isTrue();
    }

    private static long memoryInUse() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()
                + PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory()
                + ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT)
                        .metric()
                        .usedDirectMemory();
    }
}

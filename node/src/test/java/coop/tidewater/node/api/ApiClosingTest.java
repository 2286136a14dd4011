package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class ApiClosingTest {
    private static final int CALLERS = 3;

    /** Every start closes the API of its rehearsal, perhaps while that is being called. */
    @Test
    void anApiThatClosesAmidCallsLogsNothing() throws Exception {
        List<String> logged = new CopyOnWriteArrayList<>();
        Logger acceptor = Logger.getLogger(ServerBootstrap.class.getName());
        acceptor.setFilter(record -> logged.add(record.getMessage()));
        try {
            for (int time = 0; time < 20; time++) {
                closeAmidCalls();
            }
        } finally {
            acceptor.setFilter(null);
        }

        assertThat(logged).isEmpty();
    }

    private static void closeAmidCalls() throws Exception {
        var calls = new CountDownLatch(50);
        try (var callers = Executors.newFixedThreadPool(CALLERS);
                var node = new ScriptedNode(10)) {
            InetSocketAddress address = node.api.address();
            for (int caller = 0; caller < CALLERS; caller++) {
                callers.execute(() -> callUntilRefused(address, calls));
            }
            calls.await();
        }
    }

    private static void callUntilRefused(InetSocketAddress address, CountDownLatch calls) {
        while (true) {
            try (var _ = new Socket(address.getAddress(), address.getPort())) {
                calls.countDown();
            } catch (IOException refused) {
                return;
            }
        }
    }
}

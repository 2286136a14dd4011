package coop.tidewater.node;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.Effects;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HaltTest {
    /** The supervisor closes a halted node before it starts it again. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNodeWhoseLogHasStoppedWithAFullBacklogCanBeClosedAndStartedAgain(@TempDir Path folder) throws IOException {
        try (var network = new TestNetwork(folder, 4)) {
            NodeConfig config = NodeConfig.read(network.node(0).configFile());
            var parts = new CompletableFuture<Tap.Parts>();
            Node node = Node.start(config, false, new Tap() {
                @Override
                public Effects effects(Tap.Parts real) {
                    parts.complete(real);
                    return real.effects();
                }
            });
            Event large = Event.create(
                    network.genesis.hash(),
                    EpochId.first(network.genesis.hash()),
                    new Slot(1, 0, 0),
                    List.of(),
                    0,
                    Payload.of(Collections.nCopies(60, new Item(new byte[Item.MAX_BYTES]))),
                    hash -> SigningKey.generate().sign(hash.bytes()));
            var halted = new CompletableFuture<Void>();
            parts.join().post().accept(_ -> {
                node.halt("the disk has failed");
                halted.complete(null);
                Collections.nCopies(1_000, large).forEach(parts.join().effects()::log);
            });
            halted.join();

            node.close();
            Node.start(config, false).close();
        }
    }
}

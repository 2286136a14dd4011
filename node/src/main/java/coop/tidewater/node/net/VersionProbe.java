package coop.tidewater.node.net;

import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node's peers for the changes of roster, until those prove that the network has left the versions which are retired. It reads
 * and writes no file, and signs nothing but its handshakes.
 */
public final class VersionProbe implements Mesh.Listener, AutoCloseable {
    private static final int MAX_SLICES = Link.MAX_FRAME_BYTES / Message.Slice.MAX_BYTES;

    private final Mesh mesh;
    private final CountDownLatch proof = new CountDownLatch(1);

    private final Lineage known;

    /** For the mesh's thread alone. */
    private final Map<Integer, Inquiry> inquiries = new HashMap<>();

    /** Each peer proves a history of its own. One that a rescue gave up leads nowhere, be it a liar's or this node's. */
    private final class Inquiry {
        private final int peer;
        private Lineage proved = known;
        private boolean isFromTheGenesis;

        /** As far as it has come, while one is owed. */
        private @Nullable List<Message.Slice> answer;

        Inquiry(int peer) {
            this.peer = peer;
        }

        void ask() {
            if (answer == null) {
                answer = new ArrayList<>();
                mesh.send(new int[] {peer}, new Message.AskEpochs(proved.id().number()));
                mesh.flush();
            }
        }

        void take(Message.Slice slice) {
            List<Message.Slice> slices = answer;
            if (slices != null && slices.size() < MAX_SLICES && slices.add(slice) && slice.isLast()) {
                answer = null;
                learn(extendedBy(Message.Slice.join(slices)));
            }
        }

        private Lineage extendedBy(byte[] changes) {
            try {
                return proved.then(Decoder.whole(changes, Message.AskEpochs::decodeAnswer));
            } catch (MalformedException | UnprovedException useless) {
                return proved;
            }
        }

        private void learn(Lineage longer) {
            if (!Version.isRetired(longer.newest().roster().version())) {
                proof.countDown();
            } else if (!longer.equals(proved)) {
                proved = longer;
                mesh.follow(proved.newest());
                ask();
            } else if (!isFromTheGenesis) {
                isFromTheGenesis = true;
                proved = known.upTo(0);
                ask();
            }
        }
    }

    public VersionProbe(NodeConfig config, Lineage known, Optional<Governance> governance) {
        this.known = known;
        this.mesh = new Mesh(
                config,
                NodeKeys.read(config.keyFile()).nodeKey(),
                known.newest(),
                seat -> governance.map(record -> record.addressOf(seat)).orElse(seat.address()),
                this);
    }

    /** Takes the node's place on its port. */
    public void start() {
        mesh.start();
    }

    /** Beside a node that still runs. */
    public void startCalling() {
        mesh.startCalling();
    }

    /** Asks every peer again, and waits so long for the proof. */
    public boolean provesTheMoveWithin(Duration patience) throws InterruptedException {
        mesh.execute(() -> inquiries.values().forEach(Inquiry::ask));
        return proof.await(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void connected(int peer, PublicKey key) {
        inquiries.computeIfAbsent(peer, Inquiry::new).ask();
    }

    @Override
    public void disconnected(int peer) {
        inquiries.remove(peer);
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        Inquiry inquiry = inquiries.get(peer);
        if (inquiry != null && message instanceof Message.Slice slice) {
            inquiry.take(slice);
        }
        handled.run();
    }

    @Override
    public void close() {
        mesh.close();
    }
}

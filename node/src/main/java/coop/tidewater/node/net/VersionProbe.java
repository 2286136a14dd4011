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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Asks a node's peers for the changes of roster, until those prove that the network has left the versions which are retired. It reads
 * and writes no file, and signs nothing but its handshakes.
 */
public final class VersionProbe implements Mesh.Listener, AutoCloseable {
    private static final int MAX_SLICES = Link.MAX_FRAME_BYTES / Message.Slice.MAX_BYTES;

    private final Mesh mesh;
    private final CountDownLatch proof = new CountDownLatch(1);

    // The rest is for the mesh's thread alone.
    private final Set<Integer> peers = new HashSet<>();

    /** As far as they have come, by the peers that owe one. */
    private final Map<Integer, List<Message.Slice>> answers = new HashMap<>();

    private Lineage proved;

    public VersionProbe(NodeConfig config, Lineage known, Optional<Governance> governance) {
        this.proved = known;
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
        mesh.execute(() -> peers.forEach(this::ask));
        return proof.await(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void ask(int peer) {
        if (answers.putIfAbsent(peer, new ArrayList<>()) == null) {
            mesh.send(new int[] {peer}, new Message.AskEpochs(proved.id().number()));
            mesh.flush();
        }
    }

    @Override
    public void connected(int peer, PublicKey key) {
        peers.add(peer);
        ask(peer);
    }

    @Override
    public void disconnected(int peer) {
        peers.remove(peer);
        answers.remove(peer);
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        List<Message.Slice> answer = answers.get(peer);
        if (message instanceof Message.Slice slice && answer != null && answer.size() < MAX_SLICES) {
            answer.add(slice);
            if (slice.isLast()) {
                answers.remove(peer);
                learn(peer, Message.Slice.join(answer));
            }
        }
        handled.run();
    }

    private void learn(int peer, byte[] answer) {
        long known = proved.id().number();
        try {
            proved = proved.then(Decoder.whole(answer, Message.AskEpochs::decodeAnswer).stream()
                    .filter(change -> change.next().epoch() > known)
                    .toList());
        } catch (MalformedException | UnprovedException useless) {
            return;
        }
        if (!Version.isRetired(proved.newest().roster().version())) {
            proof.countDown();
        } else if (proved.id().number() > known) {
            mesh.follow(proved.newest());
            ask(peer);
        }
    }

    @Override
    public void close() {
        mesh.close();
    }
}

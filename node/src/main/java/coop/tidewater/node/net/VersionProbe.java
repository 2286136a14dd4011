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
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node's peers for the changes of roster, until those prove that the network has left the versions which are retired. It reads
 * and writes no file, and signs nothing but its handshakes.
 */
public final class VersionProbe implements Mesh.Listener, AutoCloseable {
    private static final int MAX_SLICES = Link.MAX_FRAME_BYTES / Message.Slice.MAX_BYTES;

    private static final int MAX_SLICES_OF_A_BLOCK = (64 << 20) / Message.Slice.MAX_BYTES;
    private static final Duration SLICE_PATIENCE = Duration.ofSeconds(2);
    private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(60);

    private final Mesh mesh;
    private final CountDownLatch isProved = new CountDownLatch(1);
    private volatile @Nullable Lineage proof;

    private final Lineage known;

    /** The connected peers that have given the proof. The first is the one that is asked for more. */
    private final Deque<Inquiry> provers = new ConcurrentLinkedDeque<>();

    /** For the mesh's thread alone. */
    private final Map<Integer, Inquiry> inquiries = new HashMap<>();

    /** Each peer proves a history of its own. One that a rescue gave up leads nowhere, be it a liar's or this node's. */
    private final class Inquiry {
        private final int peer;
        private Lineage proved = known;
        private boolean isFromTheGenesis;
        private final BlockingQueue<Message.Slice> otherSlices = new LinkedBlockingQueue<>(MAX_SLICES_OF_A_BLOCK);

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
            if (!(slice.request() instanceof Message.AskEpochs)) {
                if (equals(provers.peek())) {
                    otherSlices.offer(slice);
                }
                return;
            }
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
                if (!provers.contains(this)) {
                    provers.add(this);
                }
                proof = longer;
                isProved.countDown();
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
        return isProved.await(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The history that a peer has proved the move with. */
    public Lineage proof() {
        return Objects.requireNonNull(proof);
    }

    /** Asks one peer that has proved the move, and waits. Empty unless a sound answer comes. */
    public <T> Optional<T> ask(Message.Request request, Function<Decoder, T> decode, Predicate<T> isSound)
            throws InterruptedException {
        Inquiry prover = provers.peek();
        if (prover == null) {
            return Optional.empty();
        }
        prover.otherSlices.clear();
        mesh.execute(() -> {
            mesh.send(new int[] {prover.peer}, request);
            mesh.flush();
        });
        var slices = new ArrayList<Message.Slice>();
        long beganNanos = System.nanoTime();
        while (slices.isEmpty() || !slices.getLast().isLast()) {
            Message.Slice slice = prover.otherSlices.poll(SLICE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            if (slice == null
                    || slices.size() == MAX_SLICES_OF_A_BLOCK
                    || System.nanoTime() - beganNanos > ANSWER_PATIENCE.toNanos()) {
                return Optional.empty();
            }
            if (slice.request().equals(request)) {
                slices.add(slice);
            }
        }
        try {
            return Optional.of(Decoder.whole(Message.Slice.join(slices), decode))
                    .filter(isSound);
        } catch (MalformedException refusedOrForged) {
            return Optional.empty();
        }
    }

    /** The next questions go to the next such peer. */
    public void turnToAnother() {
        mesh.execute(() -> Optional.ofNullable(provers.poll()).ifPresent(last -> {
            last.otherSlices.clear();
            provers.add(last);
        }));
    }

    @Override
    public void connected(int peer, PublicKey key) {
        inquiries.computeIfAbsent(peer, Inquiry::new).ask();
    }

    @Override
    public void disconnected(int peer) {
        inquiries.remove(peer);
        provers.removeIf(prover -> prover.peer == peer);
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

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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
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
    private static final Duration FIRST_HEDGE = Duration.ofMillis(500);
    private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(60);

    private final Mesh mesh;
    private final CountDownLatch isProved = new CountDownLatch(1);
    private volatile @Nullable Lineage proof;

    private final Lineage known;
    private volatile List<Message.Share> ownShares = List.of();
    private volatile BiConsumer<Integer, Message.Share> onShare = (_, _) -> {};

    // These are for the mesh's thread alone.
    private final Map<Integer, Inquiry> inquiries = new HashMap<>();

    /** The connected peers that have given the proof, the longest unasked first. */
    private final SequencedSet<Integer> provers = new LinkedHashSet<>();

    private @Nullable Question question;
    private int quickest = -1;

    private record Reply(int peer, byte[] bytes, boolean isLastOwed) {}

    /** Several provers race to answer it, so a slow one holds nothing up. */
    private final class Question {
        private final Message.Request request;
        private final Map<Integer, List<Message.Slice>> owed = new HashMap<>();
        private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        private volatile long heardNanos = System.nanoTime();

        Question(Message.Request request) {
            this.request = request;
        }

        void begin() {
            question = this;
            if (provers.contains(quickest)) {
                putTo(quickest);
            }
            putToAnother();
        }

        void putToAnother() {
            provers.stream().filter(peer -> !owed.containsKey(peer)).findFirst().ifPresent(this::putTo);
        }

        private void putTo(int peer) {
            provers.addLast(peer);
            owed.put(peer, new ArrayList<>());
            mesh.send(new int[] {peer}, request);
            mesh.flush();
        }

        void take(int peer, Message.Slice slice) {
            List<Message.Slice> slices = owed.get(peer);
            if (slices == null
                    || slices.size() == MAX_SLICES_OF_A_BLOCK
                    || !slice.request().equals(request)) {
                return;
            }
            heardNanos = System.nanoTime();
            slices.add(slice);
            if (slice.isLast()) {
                owed.remove(peer);
                replies.add(new Reply(peer, Message.Slice.join(slices), owed.isEmpty()));
            }
        }
    }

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
            if (!(slice.request() instanceof Message.AskEpochs)) {
                if (question != null) {
                    question.take(peer, slice);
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
                provers.add(peer);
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

    /** The same, and it gives those shares to every peer, and passes theirs on. */
    public void start(List<Message.Share> shares, BiConsumer<Integer, Message.Share> listener) {
        ownShares = shares;
        onShare = listener;
        start();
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

    /** Asks peers that have proved the move, and waits. Empty unless a sound answer comes. */
    public <T> Optional<T> ask(Message.Request request, Function<Decoder, T> decode, Predicate<T> isSound)
            throws InterruptedException {
        var asked = new Question(request);
        mesh.execute(asked::begin);
        long beganNanos = System.nanoTime();
        for (long hedgeNanos = FIRST_HEDGE.toNanos(), waitedNanos = 0;
                waitedNanos < ANSWER_PATIENCE.toNanos();
                waitedNanos = System.nanoTime() - beganNanos) {
            Reply reply = asked.replies.poll(FIRST_HEDGE.toNanos(), TimeUnit.NANOSECONDS);
            if (reply != null) {
                Optional<T> answer = decoded(reply.bytes, decode, isSound);
                answer.ifPresent(_ -> mesh.execute(() -> quickest = reply.peer));
                if (answer.isPresent() || reply.isLastOwed) {
                    return answer;
                }
            } else if (System.nanoTime() - asked.heardNanos > SLICE_PATIENCE.toNanos()) {
                break;
            } else if (System.nanoTime() - beganNanos >= hedgeNanos) {
                // Ever more rarely, since it may be this node's own link that is slow.
                hedgeNanos *= 2;
                mesh.execute(asked::putToAnother);
            }
        }
        return Optional.empty();
    }

    private static <T> Optional<T> decoded(byte[] answer, Function<Decoder, T> decode, Predicate<T> isSound) {
        try {
            return Optional.of(Decoder.whole(answer, decode)).filter(isSound);
        } catch (MalformedException refusedOrForged) {
            return Optional.empty();
        }
    }

    @Override
    public void connected(int peer, PublicKey key) {
        inquiries.computeIfAbsent(peer, Inquiry::new).ask();
        ownShares.forEach(share -> mesh.send(new int[] {peer}, share));
        mesh.flush();
    }

    @Override
    public void disconnected(int peer) {
        inquiries.remove(peer);
        provers.remove(peer);
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        Inquiry inquiry = inquiries.get(peer);
        if (inquiry != null && message instanceof Message.Slice slice) {
            inquiry.take(slice);
        } else if (message instanceof Message.Share share) {
            onShare.accept(peer, share);
        }
        handled.run();
    }

    @Override
    public void close() {
        mesh.close();
    }
}

package coop.tidewater.lab.load;

import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.StaleAnswerException;
import coop.tidewater.lab.check.History;
import coop.tidewater.lab.check.Placement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Every request goes through here, and so into the {@link History}, with whatever comes back. */
final class Recorder {
    private static final int RECENT_BLOCKS = 1024;

    /** An action that is in the history. */
    record Sent(Action action, int entry, History.Nature nature) {}

    /** A verified answer, who gave it, and when it had been verified. */
    record Answer<T>(T value, int node, double seconds) {}

    /** All that is checked of a read. Its value is dropped at once: a busy treasury's is kilobytes long, and answers may queue. */
    record Seen(BlockHeader block, boolean isAbsent) {
        static Seen of(Reading<?> reading) {
            return new Seen(reading.block(), reading.value().isEmpty());
        }
    }

    private final Stage stage;
    private final Loop loop;
    private final Tally tally;
    private final History history;
    private final long[] positionSeenBy;
    private final BitSet refusedForQuota = new BitSet();
    private final BlockHeader[] recentBlocks = new BlockHeader[RECENT_BLOCKS];
    private final Map<Problem.Code, String> problemNames = new EnumMap<>(Problem.Code.class);

    Recorder(Stage stage, Loop loop, Tally tally, History history) {
        this.stage = stage;
        this.loop = loop;
        this.tally = tally;
        this.history = history;
        positionSeenBy = new long[stage.cast().accounts()];
    }

    long positionSeenBy(long signer) {
        return positionSeenBy[(int) signer];
    }

    long highestPosition() {
        return history.highestPosition();
    }

    /** Call it just before the action is first submitted. */
    Sent enter(Action action, History.Nature nature) {
        return new Sent(action, history.sent(action.id(), nature, loop.seconds()), nature);
    }

    void raced(Sent sent, Sent rival) {
        history.raced(sent.entry(), rival.entry());
    }

    void submit(Sent sent, int node) {
        submit(sent, node, false, _ -> {}, _ -> {});
    }

    void submit(
            Sent sent,
            int node,
            boolean isRepeat,
            Consumer<Answer<Receipt>> receipted,
            Consumer<LedgerException> failed) {
        await(
                isRepeat ? client(node).repeat(sent.action()) : client(node).submit(sent.action()),
                Function.identity(),
                node,
                answer -> {
                    Receipt receipt = answer.value();
                    history.receipted(
                            sent.entry(), Placement.of(receipt.position(), receipt.outcome()), answer.seconds());
                    saw(
                            sent.action().signer(),
                            receipt.position(),
                            receipt.block().header());
                    noteQuota(sent, receipt.outcome().verdict());
                    receipted.accept(answer);
                },
                failure -> {
                    if (failure instanceof ActionClosedException) {
                        history.refusedAsUsed(sent.entry());
                    }
                    if (stage.faults().isHonest(node)) {
                        noteQuota(sent, failure.code());
                    }
                    failed.accept(failure);
                });
    }

    void read(long signer, Query<?> query, long minPosition, int node, Consumer<Answer<Seen>> answered) {
        await(
                client(node).read(query, minPosition),
                Seen::of,
                node,
                answer -> {
                    BlockHeader block = answer.value().block();
                    history.read(node, minPosition, block.position());
                    saw(signer, block.position(), block);
                    // Clients ask only for what they know to exist, except that a space may have no post yet.
                    if (answer.value().isAbsent() && !(query instanceof Query.OfNewestPost)) {
                        history.wrongAnswer(node, query + " is absent at position " + block.position());
                    }
                    answered.accept(answer);
                },
                failure -> {
                    if (failure instanceof StaleAnswerException stale
                            && stage.faults().isHonest(node)) {
                        history.read(node, minPosition, stale.position());
                    }
                });
    }

    private <R, T> void await(
            CompletableFuture<R> request,
            Function<? super R, T> kept,
            int node,
            Consumer<Answer<T>> answered,
            Consumer<LedgerException> failed) {
        var _ = request.handle((value, failure) -> {
            double seconds = loop.seconds();
            if (failure == null) {
                var answer = new Answer<>(kept.apply(value), node, seconds);
                loop.execute(() -> answered.accept(answer));
            } else {
                loop.execute(() -> failed.accept(note((LedgerException) failure, node)));
            }
            return null;
        });
    }

    private LedgerException note(LedgerException failure, int node) {
        tally.count(problemNames.computeIfAbsent(failure.code(), code -> "problem: " + code.slug()));
        if (failure.code() == Problem.Code.FORGED
                && !(failure instanceof StaleAnswerException)
                && stage.faults().isHonest(node)) {
            history.wrongAnswer(node, failure.problem().detail());
        }
        return failure;
    }

    private void noteQuota(Sent sent, Enum<?> reason) {
        boolean isHonest = sent.nature() != History.Nature.RACER && sent.nature() != History.Nature.FORGED;
        if (isHonest && reason.name().contains("QUOTA") && !refusedForQuota.get(sent.entry())) {
            refusedForQuota.set(sent.entry());
            tally.count(Tally.REFUSED_FOR_QUOTA);
        }
    }

    private void saw(long signer, long position, BlockHeader block) {
        positionSeenBy[(int) signer] = Math.max(positionSeenBy[(int) signer], position);
        int slot = (int) (block.height() % RECENT_BLOCKS);
        if (!block.equals(recentBlocks[slot])) {
            recentBlocks[slot] = block;
            history.sawBlock(block.height(), block.hash(stage.network()));
        }
    }

    private NodeClient client(int node) {
        return stage.connections().to(node);
    }
}

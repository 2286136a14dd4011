package coop.tidewater.client;

import coop.tidewater.client.transport.Call;
import coop.tidewater.client.transport.Connection;
import coop.tidewater.client.transport.Linger;
import coop.tidewater.client.transport.Visit;
import coop.tidewater.client.verify.Checks;
import coop.tidewater.client.verify.Version1Rescues;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Talks to one node, and believes nothing that it does not prove. Any thread may call it, with any number of requests
 * open; they share one connection. It asks again only to show a pass: {@link LedgerClient} does the rest.
 *
 * <p>Every future completes, with a result or a {@link LedgerException}, on a thread of the {@link Transport}: do not
 * block there.
 */
public final class NodeClient implements AutoCloseable {
    /** Any node of any version proves to anybody that there is no such account. */
    static final long NOBODY = 1L << 40;

    private final Endpoint endpoint;
    private final Verifier verifier;
    private final Visit visit;
    private final EventLoop loop;
    private final Linger linger;
    private final int maxOpenCalls;
    private final boolean wantsAcknowledgements;
    private final Queue<Call<?>> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sendPending = new AtomicBoolean();
    private final AtomicLong connectionsOpened = new AtomicLong();
    private @Nullable Connection connection;
    private boolean closed;
    private volatile Consumer<BlockHeader> onProved = _ -> {};

    /** Doubts are settled in turn, since one long answer settles a thousand blocks. */
    private CompletableFuture<Boolean> settling = CompletableFuture.completedFuture(true);

    NodeClient(
            Endpoint endpoint,
            Verifier verifier,
            ReadingKeys keys,
            Linger linger,
            int maxOpenCalls,
            boolean wantsAcknowledgements) {
        this.endpoint = endpoint;
        this.verifier = verifier;
        this.visit = new Visit(verifier.network(), endpoint, keys);
        this.loop = linger.loop;
        this.maxOpenCalls = maxOpenCalls;
        this.linger = linger;
        this.wantsAcknowledgements = wantsAcknowledgements;
    }

    /** It hears of the verified block of every answer, before anybody else does and whatever the answer says. */
    NodeClient showing(Consumer<BlockHeader> listener) {
        onProved = listener;
        return this;
    }

    public Endpoint endpoint() {
        return endpoint;
    }

    /** How many connections the node has accepted from this client so far. */
    public long connectionsOpened() {
        return connectionsOpened.get();
    }

    /** Waits for the action's receipt. It is always safe to submit the same action again, here or elsewhere. */
    public CompletableFuture<Receipt> submit(Action action) {
        return submit(action, false, () -> {});
    }

    /** The same, for an action that other nodes may have too. It lets them merge their copies. */
    public CompletableFuture<Receipt> repeat(Action action) {
        return submit(action, true, () -> {});
    }

    /** @param onTaken hears the node's acknowledgement, if this client was made by {@link Transport#connectAcknowledged} */
    public CompletableFuture<Receipt> submit(Action action, boolean isRepeat, Runnable onTaken) {
        var request = new Request.Submit(action.toItem(), isRepeat);
        return ask(
                request,
                response -> Checks.submitted(
                        action, response, () -> verifier.lineage().orElseThrow()),
                onTaken);
    }

    /** The receipt of an action that was applied lately. */
    public CompletableFuture<Receipt> receipt(Hash actionId) {
        return ask(new Request.FetchReceipt(actionId), response -> Checks.receipt(actionId, response));
    }

    public <T> CompletableFuture<Reading<T>> read(Query<T> query, long minPosition) {
        return askFor(query, minPosition, response -> Checks.reading(query, minPosition, response));
    }

    /** The same as {@link #read}, for a caller that keeps the proof. */
    public CompletableFuture<Answer> answer(Query<?> query, long minPosition) {
        return askFor(query, minPosition, response -> {
            Checks.reading(query, minPosition, response);
            return ((Response.Value) response).answer();
        });
    }

    /** A node that refuses the old proof of a card knows the new one, though this client has yet to hear of the upgrade. */
    private <T> CompletableFuture<T> askFor(Query<?> query, long minPosition, Function<Response, T> check) {
        if (!(query instanceof Query.OfCard(long account))) {
            return ask(new Request.Read(query, minPosition), check);
        }
        Query<?> first = Cards.queryFor(verifier, account);
        return ask(new Request.Read(first, minPosition), check)
                .exceptionallyCompose(failure -> LedgerException.isDenial(failure) && first instanceof Query.OfCard
                        ? ask(new Request.Read(new Query.OfListedCard(account), minPosition), check)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Some consecutive blocks, or none if the node has none that high. The first block after the genesis is 1. */
    public CompletableFuture<List<Block>> blocks(long fromHeight) {
        return ask(new Request.Blocks(fromHeight), response -> Checks.blocks(fromHeight, verifier, response));
    }

    public CompletableFuture<Block> block(long height) {
        return ask(
                new Request.Blocks(height),
                response -> Checks.blocks(height, verifier, response).stream()
                        .findFirst()
                        .orElseThrow(() -> new LedgerException(Code.NOT_FOUND, "it has no block " + height)));
    }

    /** The first from that height on that the node itself keeps. The block is proved, but not that it is the first. */
    public CompletableFuture<Optional<Block>> firstKeptBlock(long fromHeight) {
        return ask(new Request.FirstKeptBlock(fromHeight), response -> {
            List<Block> offered = Checks.expect(Response.Blocks.class, response).blocks();
            return offered.stream()
                    .findFirst()
                    .map(block -> Checks.blocks(
                                    Math.max(fromHeight, block.header().height()), verifier, List.of(block))
                            .getFirst());
        });
    }

    /** Not proved: it is for comparing nodes with each other. */
    public CompletableFuture<Hash> stateHashAt(long position) {
        return ask(
                new Request.StateHashAt(position),
                response -> Checks.expect(Response.StateHash.class, response).hash());
    }

    /** Not proved. */
    public CompletableFuture<Response.Status> status() {
        return ask(new Request.Status(), response -> Checks.expect(Response.Status.class, response));
    }

    <T> CompletableFuture<T> ask(Request request, Function<Response, T> check) {
        return ask(request, check, () -> {});
    }

    private <T> CompletableFuture<T> ask(Request request, Function<Response, T> check, Runnable onTaken) {
        Function<Response, T> shown = response -> {
            if (response instanceof Response.Proved proved
                    && !verifier.isInDoubt(proved.anchor().header())) {
                onProved.accept(proved.anchor().header());
            }
            return check.apply(response);
        };
        return start(new Call<>(request, shown, onTaken));
    }

    private <T> CompletableFuture<T> start(Call<T> call) {
        calls.add(call);
        if (!sendPending.get() && !sendPending.getAndSet(true)) {
            try {
                linger.execute(this::send);
            } catch (RejectedExecutionException e) {
                failUnsent();
            }
        }
        return call.result();
    }

    /** Whether it goes on with the call by another request. */
    private boolean triesAgain(Call<?> call, Response response) {
        return switch (response) {
            case Problem problem -> triesAnotherPass(call, problem);
            case Response.Proved proved
            when verifier.isInDoubt(proved.anchor().header()) ->
                !(call.request() instanceof Request.HeadersAround)
                        && settlesFirst(List.of(proved.anchor().header()), call, response);
            case Response.Blocks(List<Block> blocks) ->
                settlesFirst(blocks.stream().map(Block::header).toList(), call, response);
            default -> false;
        };
    }

    /** If any of the response's blocks is in doubt, it holds the response back until this node has settled them all. */
    private boolean settlesFirst(List<BlockHeader> blocks, Call<?> call, Response response) {
        List<BlockHeader> doubtful = blocks.stream().filter(verifier::isInDoubt).toList();
        if (doubtful.isEmpty()) {
            return false;
        }
        settling = settling.thenCompose(_ -> settle(doubtful.getFirst())).handle((_, failure) -> {
            if (failure != null) {
                call.fail(new Problem(
                        Code.OUTCOME_UNKNOWN,
                        "it does not show that no rescue gave up its block: " + failure.getMessage()));
            } else if (!settlesFirst(doubtful.subList(1, doubtful.size()), call, response)) {
                call.answer(response);
            }
            return failure == null;
        });
        return true;
    }

    /** It fails unless this node shows that no rescue under version 1 has abandoned that block. */
    public CompletableFuture<Boolean> settle(BlockHeader block) {
        return verifier.isInDoubt(block)
                ? settle(new Version1Rescues.Doubt(block))
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<Boolean> settle(Version1Rescues.Doubt doubt) {
        return ask(new Request.HeadersAround(doubt.toAskAbout().height()), answer -> verifier.settle(doubt, answer))
                .thenCompose(left -> left.map(this::settle).orElseGet(() -> CompletableFuture.completedFuture(true)));
    }

    private boolean triesAnotherPass(Call<?> call, Problem problem) {
        if (Visit.mayPassHaveExpired(call, problem) && !call.knowsTheTime()) {
            // This device's clock may be behind the ledger's.
            var ofTheTime = new Call<>(new Request.Read(new Query.OfCard(NOBODY), 0), response -> response, () -> {});
            start(ofTheTime.knowingTheTime()).whenComplete((_, _) -> start(call.knowingTheTime()));
            return true;
        }
        return visit.after(call, problem).map(this::start).isPresent();
    }

    private void send() {
        if (closed) {
            failUnsent();
            return;
        }
        sendPending.set(false);
        if (connection == null || connection.needsReplacing()) {
            connection = new Connection(
                    endpoint,
                    verifier,
                    visit,
                    this::triesAgain,
                    loop,
                    wantsAcknowledgements,
                    connectionsOpened::incrementAndGet);
        }
        // Only those that are here now: a failed call's owner may ask again at once, and must not keep this thread.
        for (int count = calls.size(); count > 0; count--) {
            connection.add(visit.begin(calls.remove()), maxOpenCalls);
        }
        connection.flush();
    }

    private void failUnsent() {
        sendPending.set(false);
        for (Call<?> call; (call = calls.poll()) != null; ) {
            call.fail(new Problem(Code.UNREACHABLE, "the client is closed"));
        }
    }

    /** Drops the connection for good, and fails the requests that are open on it. */
    @Override
    public void close() {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> {
                closed = true;
                failUnsent();
                if (connection != null) {
                    connection.drop(Code.OUTCOME_UNKNOWN, "the client was closed");
                }
            });
        }
    }
}

package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Governance;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A client of a whole network. It trusts only the genesis hash: it verifies every answer, turns to another node when
 * one is silent, refuses or lies, and never lets a read go backward. It is thread-safe.
 *
 * {@snippet :
 * try (var client = new LedgerClient(network, addresses)) {
 *     Member alice = client.member(account, key).join();
 *     Receipt receipt = client.submit(alice.sign(new Operation.Transfer(bob, 25))).join();
 * }
 * }
 *
 * <p>Futures fail with a {@link LedgerException}, and complete on the client's own thread: do not block there.
 */
public final class LedgerClient implements AutoCloseable {
    private final Transport transport = new Transport(1);
    private final Verifier verifier;
    private final List<NodeClient> nodes;
    private final Patience patience;
    private final AtomicLong position = new AtomicLong();
    private final Set<CompletableFuture<?>> open = ConcurrentHashMap.newKeySet();
    private volatile int lastGoodNode;

    /** @param addresses of nodes' APIs, without TLS, the preferred one first */
    public LedgerClient(Hash network, List<InetSocketAddress> addresses) {
        this(network, addresses, Patience.STANDARD);
    }

    public LedgerClient(Hash network, List<InetSocketAddress> addresses, Patience patience) {
        this(network, patience, addresses.stream().map(Endpoint::plain).toList());
    }

    /** For nodes with or without TLS, the preferred one first. */
    public static LedgerClient of(Hash network, List<Endpoint> endpoints, Patience patience) {
        return new LedgerClient(network, patience, endpoints);
    }

    private LedgerClient(Hash network, Patience patience, List<Endpoint> endpoints) {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("a client needs the address of at least one node");
        }
        this.verifier = new Verifier(network);
        this.nodes = endpoints.stream()
                .distinct()
                .map(endpoint -> transport.connect(endpoint, verifier))
                .toList();
        this.patience = patience;
    }

    /** The highest position that this client has seen. No read that starts from now on reflects a lower one. */
    public long position() {
        return position.get();
    }

    /** Carries the promise over from an earlier run, or from another device. */
    public void haveSeen(long seenPosition) {
        position.accumulateAndGet(seenPosition, Math::max);
    }

    /**
     * Waits for the action's receipt. After {@link Code#OUTCOME_UNKNOWN} submit the same action again; a new one might be
     * applied as well.
     */
    public CompletableFuture<Receipt> submit(Action action) {
        var wasSent = new AtomicBoolean();
        return attempt(
                node -> wasSent.getAndSet(true) ? node.repeat(action) : node.submit(action), true, Receipt::position);
    }

    public CompletableFuture<Receipt> receipt(Hash actionId) {
        return attempt(node -> node.receipt(actionId), false, Receipt::position);
    }

    public <T> CompletableFuture<Reading<T>> read(Query<T> query) {
        return attempt(node -> node.read(query, position()), false, Reading::position);
    }

    /** Reads the account, to see that the key speaks for it and which numbers are free. */
    public CompletableFuture<Member> member(long account, SigningKey key) {
        return read(new Query.OfAccount(account)).thenApply(reading -> {
            Account found = reading.value()
                    .filter(candidate -> candidate.key().equals(key.publicKey()))
                    .orElseThrow(() -> new LedgerException(
                            Code.WRONG_KEY,
                            "as of position " + reading.position() + ", account " + AccountName.of(account)
                                    + (reading.value().isEmpty() ? " does not exist" : " has another key")));
            return new Member(verifier.network(), account, key, found.used().next());
        });
    }

    /** All that is needed to check, offline, a receipt that this client has given. */
    public ReceiptFile fileOf(Action action, Receipt receipt) {
        return new ReceiptFile(verifier.lineage(receipt.block().header().epoch()), action, receipt);
    }

    /** All that is needed to check, offline, that the convicted node lied. */
    public CompletableFuture<EvidenceFile> evidenceFor(Governance.Conviction conviction) {
        return attempt(
                        node -> node.block(conviction.height()),
                        false,
                        block -> block.header().position())
                .thenApply(block -> BlockBody.of(block).evidence().stream()
                        .map(evidence -> new EvidenceFile(verifier.lineage(evidence.epoch()), evidence))
                        .filter(file ->
                                file.verify(verifier.network()).nodeKey().equals(conviction.nodeKey()))
                        .findFirst()
                        .orElseThrow());
    }

    public Verifier verifier() {
        return verifier;
    }

    /** For asking a particular node. */
    public List<NodeClient> nodes() {
        return nodes;
    }

    @SuppressWarnings("UndefinedEquals") // A future is equal only to itself, as is wanted.
    private <T> CompletableFuture<T> attempt(
            Function<NodeClient, CompletableFuture<T>> ask, boolean changesState, ToLongFunction<T> positionOf) {
        CompletableFuture<T> result = new Attempts<>(nodes, ask, changesState, patience, transport.timer())
                .startAt(lastGoodNode)
                .thenApply(success -> {
                    lastGoodNode = success.node();
                    haveSeen(positionOf.applyAsLong(success.value()));
                    return success.value();
                });
        open.add(result);
        result.whenComplete((_, _) -> open.remove(result));
        return result;
    }

    /** Requests that are still open fail with an unknown outcome. */
    @Override
    public void close() {
        open.forEach(result ->
                result.completeExceptionally(new LedgerException(Code.OUTCOME_UNKNOWN, "the client was closed")));
        transport.close();
    }
}

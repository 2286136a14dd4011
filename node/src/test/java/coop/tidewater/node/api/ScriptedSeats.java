package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.history.DirectSeats;
import coop.tidewater.ledger.history.SealedHistory;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.archive.ListedArchives;
import coop.tidewater.node.signatures.KeySigner;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.replica.history.HistoryEffects;
import coop.tidewater.replica.history.Reconciler;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The four seats of a {@link ScriptedNode}: each has its own shards and reconciler, and all share the one ledger. */
final class ScriptedSeats implements HistoryEffects, Clock {
    private final ScriptedNode node;
    private final LedgerView state;
    private final List<ShardShelf> shelves =
            Stream.generate(() -> new ShardShelf(new MemoryArchive())).limit(4).toList();
    private final List<Reconciler> reconcilers;
    private final List<Hold> said = new ArrayList<>();
    private long nowMillis = 1;

    /** From now on the node reads from them. */
    ScriptedSeats(ScriptedNode node) {
        this.node = node;
        this.state = new LedgerView(node.ledger);
        var signatures = new SignatureChecks(node.network, new KeySigner(ScriptedNode.keysOf(0)));
        this.reconcilers = IntStream.range(0, shelves.size())
                .mapToObj(seat -> new Reconciler(seat, state, shelves.get(seat), signatures, this, this, seat))
                .toList();
        node.sealed = Optional.of(new SealedHistory(
                new Stripes(
                        0,
                        shelves.getFirst(),
                        seats(),
                        Seats.Urgency.READ,
                        state,
                        Reconciler.certifying(signatures, state)),
                _ -> {}));
    }

    /** Makes blocks, each with a payment of that account, until all that is cut so far is sealed, with shards that exist. */
    void sealAll(long payer) {
        long count = state.periods().sealing().periods();
        for (int left = 500;
                LongStream.range(0, count)
                        .anyMatch(number -> state.periods()
                                .get(number)
                                .seal()
                                .filter(seal -> !seal.digest().equals(Hash.ZERO))
                                .isEmpty());
                left--) {
            assertThat(left)
                    .as(() -> LongStream.range(0, count)
                            .mapToObj(state.periods()::get)
                            .toList()
                            .toString())
                    .isPositive();
            step(payer);
        }
    }

    void step(long payer) {
        nowMillis += Reconciler.TICK_MILLIS;
        node.timeMillis += Reconciler.TICK_MILLIS;
        reconcilers.forEach(reconciler -> reconciler.tick(true, false));
        node.order(new CheckedEvent(
                Hash.ZERO,
                node.ledger.roster().epoch(),
                0,
                List.of(node.payment(payer)),
                List.of(),
                List.copyOf(said)));
        said.clear();
    }

    @Override
    public Seats seats() {
        return new DirectSeats((seat, question) ->
                Optional.of(CompletableFuture.completedFuture(shelves.get(seat).answer(question))));
    }

    @Override
    public void say(Hold hold) {
        said.add(hold);
    }

    @Override
    public <T> CompletableFuture<T> work(boolean readsArchives, Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Runnable::run);
    }

    @Override
    public void rest() {}

    @Override
    public ArchiveSource archives() {
        return node.oldHistory(new ListedArchives(node.ledger, ArchivePasses.NONE), _ -> {});
    }

    @Override
    public void note(Happening what, long period, String detail) {}

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }
}

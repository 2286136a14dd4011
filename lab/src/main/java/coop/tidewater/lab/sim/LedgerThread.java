package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.ThreadPool;
import coop.tidewater.lab.sim.store.StandInLines;
import coop.tidewater.replica.host.Filling;
import coop.tidewater.replica.wire.Message;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the time that the ledger's one writer takes. It works in the order asked, but certificates go first. */
final class LedgerThread {
    private static final long FIRST = -1;
    private static final int BYTES_PER_ACTION = 134;

    private final Costs costs;
    private final SignatureThreads signatures;
    private final ThreadPool writer;
    private final ThreadPool disk;
    private final ThreadPool helpers;
    private final ThreadPool filler;
    private long nextRank;
    private @Nullable OrderedRound prepared;

    /** A snapshot has taken the place of the blocks that were asked for before this. */
    private long restoredRank;

    LedgerThread(Processor processor, Costs costs, SignatureThreads signatures, HostLimits limits) {
        this.costs = costs;
        this.signatures = signatures;
        writer = new ThreadPool(processor, 1, Niceness.LEDGER);
        writer.restAfterEachJob(limits::ledgerRestMicros);
        helpers = new ThreadPool(processor, 1, Niceness.LEDGER);
        filler = new ThreadPool(processor, 1, Niceness.NORMAL);
        disk = new ThreadPool(processor, 1, Niceness.NORMAL);
    }

    void run(double workMicros, Runnable then) {
        writer.run(nextRank++, workMicros, then);
    }

    /** It begins no work until the answer is run. */
    Runnable awaitState() {
        return writer.holdAThread();
    }

    void restore(Runnable then) {
        restoredRank = nextRank;
        run(0, then);
    }

    private void runUnlessSkipped(long rank, long actions, double workMicros, Runnable then) {
        writer.run(rank, new ThreadPool.Job() {
            @Override
            public double begin() {
                if (rank < restoredRank) {
                    return ThreadPool.CANCELLED;
                }
                helpers.run(0, actions * Costs.HELPING_TO_APPLY, () -> {});
                return workMicros;
            }

            @Override
            public void end() {
                then.run();
            }
        });
    }

    void certify(int shares, Runnable then) {
        writer.run(FIRST, Costs.certifying(shares), then);
    }

    /** The rest of a round's work, which is known only once the ledger has said which of its batches it pays. */
    interface Paying {
        void pay(long payments, Runnable then);
    }

    /** Its batches of payments are charged only when it is applied, which a real ledger has done by then too. */
    void prepare(OrderedRound likely, Runnable then) {
        prepared = likely;
        signatures.finish(likely.events(), writer, nextRank++);
        runUnlessSkipped(nextRank++, itemsOf(likely), costs.applying(itemsOf(likely)), then);
    }

    private static long itemsOf(OrderedRound round) {
        return round.events().stream()
                .mapToLong(event -> event.payload().count())
                .sum();
    }

    /** Before it can apply the round, the writer checks those signatures that the pool has not come to. */
    void apply(OrderedRound round, Consumer<Paying> then) {
        signatures.finish(round.events(), writer, nextRank++);
        long rank = nextRank++;
        long items = itemsOf(round);
        long itemsLeft = round.equals(prepared) ? 0 : items;
        Paying paying = (payments, paid) -> {
            if (payments == 0) {
                paid.run();
            } else {
                writer.run(rank, costs.paying(payments), storing(payments, paid));
            }
        };
        runUnlessSkipped(rank, itemsLeft, costs.applying(itemsLeft), storing(items, () -> then.accept(paying)));
    }

    void replay(long actions, long payments, Runnable then) {
        helpers.charge(actions * Costs.ACTION_PARSING);
        runUnlessSkipped(nextRank++, actions, costs.replaying(actions, payments), storing(actions + payments, then));
    }

    /**
     * A skipped block is parsed, hashed and stored, but not run. For each chain a line is made and hashed, and a record is looked up.
     *
     * @param check gives the writer's part
     */
    void keepOfThePast(Filling filling, Supplier<Runnable> check) {
        boolean isChains = filling.request() instanceof Message.AskChains;
        long count = filling.sizeBytes() / (isChains ? StandInLines.CHAIN_BYTES : BYTES_PER_ACTION);
        double checking = isChains ? costs.applying(count) : Costs.BLS_CHECK + count * 2 * Costs.ACTION_PARSING;
        filler.run(0, checking, () -> run(count * Costs.INDEXING, storing(count, check.get())));
    }

    private Runnable storing(long actions, Runnable then) {
        return () -> {
            then.run();
            disk.run(0, actions * Costs.STORING, () -> {});
        };
    }
}

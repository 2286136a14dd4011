package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.ThreadPool;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.history.HistoryEffects;
import coop.tidewater.replica.history.HistoryHealth;
import coop.tidewater.replica.history.PostedSeats;
import coop.tidewater.replica.history.Reconciler;
import coop.tidewater.replica.host.SignatureChecks;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The real {@link Reconciler} of one life of a node, with a schedule in place of its threads. */
final class SimulatedHistory implements HistoryEffects {
    /** Those nodes' shards rot at the start, or none can be written meanwhile. */
    record BadShardDisk(List<Integer> owners, boolean rots) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            for (Machine machine : world.machines(owners)) {
                machine.ledger().shards().setFull(!rots);
                if (rots) {
                    machine.ledger()
                            .shards()
                            .rot(new SplittableRandom(world.plan().seed()));
                }
            }
        }

        @Override
        public void end(World world) {
            world.machines(owners).forEach(machine -> machine.ledger().shards().setFull(false));
        }
    }

    private static final long WORK_MICROS = 5_000;

    private final World world;
    private final Machine machine;
    private final Processor processor;
    private final Consumer<Consumer<Replica>> toReplica;
    private final ThreadPool coder;
    private final Reconciler reconciler;
    private HistoryHealth health = HistoryHealth.UNKNOWN;

    SimulatedHistory(
            World world,
            Machine machine,
            SealingView state,
            Processor processor,
            Consumer<Consumer<Replica>> toReplica) {
        this.world = world;
        this.machine = machine;
        this.processor = processor;
        this.toReplica = toReplica;
        this.coder = new ThreadPool(processor, 1, Niceness.HUMBLE);
        this.reconciler = new Reconciler(
                machine.id(),
                state,
                new ShardShelf(machine.ledger().shards()),
                new SignatureChecks(world.genesis().hash(), new StandInSigner(machine.seat())),
                this,
                machine,
                world.plan().seed() + machine.id() + machine.nowMillis());
        toReplica.accept(this::tick);
    }

    private void tick(Replica replica) {
        health = reconciler.tick(replica.mayKeepHistory(), replica.isFillingIn());
        replica.awaitsShards(health.awaited());
        processor.later(Micros.ofMillis(Reconciler.TICK_MILLIS), () -> toReplica.accept(this::tick));
    }

    HistoryHealth health() {
        return health;
    }

    CompletableFuture<byte[]> answer(ShardQuestion question) {
        return question instanceof ShardQuestion.Rebuilt wanted
                ? reconciler.rebuild(wanted)
                : CompletableFuture.completedFuture(reconciler.answerFromShelf(question));
    }

    @Override
    public Seats seats() {
        return new PostedSeats(
                call -> toReplica.accept(replica -> call.accept(replica.seats())), task -> processor.later(1, task));
    }

    @Override
    public void say(Hold hold) {
        toReplica.accept(replica -> replica.say(hold));
    }

    @Override
    public <T> CompletableFuture<T> work(boolean readsArchives, Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> coder.run(0, WORK_MICROS, task));
    }

    @Override
    public void rest() {}

    @Override
    public ArchiveSource archives() {
        return world.archives();
    }

    @Override
    public void note(Happening what, long period, String detail) {
        machine.count("history_" + what.name().toLowerCase(Locale.ROOT));
    }
}

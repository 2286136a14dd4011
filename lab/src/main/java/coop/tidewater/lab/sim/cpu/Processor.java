package coop.tidewater.lab.sim.cpu;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.ScheduledTask;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The cores of one running process. While more threads want a core than there are, all of them slow down, and the
 * background ones first. A piece of work keeps the speed at which it began, but on a {@link SharedHost} only for a slice.
 */
public final class Processor {
    public static final int CORES = 4;

    /** What Linux leaves a thread that is ten steps nicer than its rivals. */
    private static final double LEAST_BACKGROUND_SHARE = 0.1;

    private static final long LOAD_PERIOD_MICROS = 200_000;
    private static final double SLICE_MICROS = 10_000;
    private static final Niceness[] BY_URGENCY = Niceness.values();

    /**
     * The garbage collector's. Allocation follows work, so an idle process is never stopped.
     *
     * @param workMicros how much work passes between two pauses
     */
    public record Pauses(LongSupplier workMicros, LongSupplier lengthMicros) {
        static final Pauses NONE = new Pauses(() -> Long.MAX_VALUE, () -> 0);
    }

    private final Actor actor;
    private final double slowness;
    private final Pauses pauses;
    private Contention contention = Contention.NONE;
    private LongSupplier wakeUpMicros = () -> 0;
    private DoubleSupplier allowedCores = () -> CORES;
    private double kernelCores;
    private double load;
    private double kernelMicros;
    private boolean isAlive = true;
    private @Nullable SharedHost host;
    private double coldness = 1;
    private final int[] threadsByNiceness = new int[BY_URGENCY.length];
    private int threads;
    private double busyMicros;
    private double workUntilPauseMicros;
    private long pauseEndMicros;

    /** Of all pauses so far. Work that was under way ends later by as much as this has grown. */
    private long pausedMicros;

    /** @param slowness multiplies the time that any work takes */
    public Processor(Actor actor, double slowness, Pauses pauses) {
        this.actor = actor;
        this.slowness = slowness;
        this.pauses = pauses;
        workUntilPauseMicros = (double) pauses.workMicros().getAsLong();
    }

    /** From now on others take that much of it. */
    public void suffer(Contention contention, RandomGenerator random) {
        this.contention = contention;
        if (contention.wakeUpMicros() > 0) {
            wakeUpMicros = () -> contention.drawWakeUpMicros(load, random);
            measureLoad();
        }
        if (contention.stolenShare() > 0) {
            stallAgain(0, contention, random);
        }
    }

    /** In place of {@link #suffer}. */
    public void runOn(SharedHost shared) {
        host = shared;
        wakeUpMicros = shared::drawWakeUpMicros;
        shared.add(this);
    }

    /** Work takes so many times as long, since its code is not yet compiled. */
    public void setColdness(double coldness) {
        this.coldness = coldness;
    }

    int runningThreads() {
        return actor.isFrozen() ? 0 : threads;
    }

    /** Its threads share so many cores evenly, where a real quota would stop and start them. */
    public void holdTo(DoubleSupplier allowedCores) {
        this.allowedCores = allowedCores;
    }

    private double cores() {
        return Math.min(CORES, allowedCores.getAsDouble());
    }

    private void measureLoad() {
        double earlierBusyMicros = busyMicros;
        kernelMicros = 0;
        later(LOAD_PERIOD_MICROS, () -> {
            kernelCores = kernelMicros / LOAD_PERIOD_MICROS;
            load = Math.min(1, (busyMicros - earlierBusyMicros + kernelMicros) / LOAD_PERIOD_MICROS / cores());
            measureLoad();
        });
    }

    public void passPackets(double count) {
        if (host != null) {
            host.passPackets(count);
        }
        kernelMicros += count * contention.packetMicros() * slowness;
    }

    /** How long so many threads wait for a core, if each wakes the next. */
    public long drawWakeUpMicros(int threads) {
        long micros = 0;
        for (int thread = 0; thread < threads; thread++) {
            micros += wakeUpMicros.getAsLong();
        }
        return micros;
    }

    private void stallAgain(long afterMicros, Contention contention, RandomGenerator random) {
        later(afterMicros + contention.drawGapMicros(random), () -> {
            long lengthMicros = contention.drawStallMicros(random);
            pause(lengthMicros);
            stallAgain(lengthMicros, contention, random);
        });
    }

    public long nowMicros() {
        return actor.nowMicros();
    }

    /** A timer, which takes no core. */
    public void later(long delayMicros, Runnable work) {
        actor.at(nowMicros() + delayMicros, () -> {
            if (isAlive) {
                work.run();
            }
        });
    }

    /** One thread works for as long as this would take on the reference processor, and then goes on. */
    public void spend(double workMicros, Niceness niceness, Runnable then) {
        count(niceness, 1);
        if (host == null) {
            work(workMicros, ownShare(niceness == Niceness.HUMBLE), niceness, then);
            return;
        }
        double sliceMicros = Math.min(workMicros, SLICE_MICROS);
        host.worked(sliceMicros * coldness * slowness);
        work(
                sliceMicros * coldness,
                shareOn(host, niceness),
                niceness,
                workMicros > sliceMicros ? () -> spend(workMicros - sliceMicros, niceness, then) : then);
    }

    /** The process's cores go to its threads by their weights, but no more than one to each. */
    private double shareOn(SharedHost shared, Niceness wanted) {
        double cores = Math.min(shared.coresFor(this), cores() < CORES ? cores() : Double.MAX_VALUE);
        double weights = 0;
        for (Niceness niceness : BY_URGENCY) {
            weights += (double) niceness.weight * threadsByNiceness[niceness.ordinal()];
        }
        double share = 1;
        for (int rank = 0; rank <= wanted.ordinal(); rank++) {
            share = Math.min(1, cores * BY_URGENCY[rank].weight / weights);
            cores -= share * threadsByNiceness[rank];
            weights -= (double) BY_URGENCY[rank].weight * threadsByNiceness[rank];
        }
        return Math.min(share, shared.topSpeed());
    }

    private double ownShare(boolean isBackground) {
        int backgroundThreads = threadsByNiceness[Niceness.HUMBLE.ordinal()];
        int foregroundThreads = threads - backgroundThreads;
        double cores = cores();
        double freeCores = Math.max(cores / 2, cores - kernelCores);
        return isBackground
                ? Math.clamp(
                        (freeCores - foregroundThreads) / backgroundThreads, LEAST_BACKGROUND_SHARE * cores / CORES, 1)
                : Math.min(1, freeCores / foregroundThreads);
    }

    private void work(double workMicros, double share, Niceness niceness, Runnable then) {
        account(workMicros);
        long endMicros = Math.max(nowMicros(), pauseEndMicros) + (long) Math.ceil(workMicros * slowness / share);
        actor.at(endMicros, new Work(niceness, then));
    }

    private void count(Niceness niceness, int more) {
        threadsByNiceness[niceness.ordinal()] += more;
        threads += more;
    }

    private void account(double workMicros) {
        busyMicros += workMicros * slowness;
        workUntilPauseMicros -= workMicros;
        if (workUntilPauseMicros <= 0) {
            workUntilPauseMicros = (double) pauses.workMicros().getAsLong();
            // A collection ends with its slowest thread, and a host stalls each by itself.
            double keptShare = host == null ? 1 : 1 - host.contention().stolenShare();
            pause(Math.round(pauses.lengthMicros().getAsLong() * slowness / keptShare));
        }
    }

    void stall(long lengthMicros) {
        if (!actor.isFrozen()) {
            pause(lengthMicros);
        }
    }

    private void pause(long lengthMicros) {
        pausedMicros += lengthMicros;
        pauseEndMicros = Math.max(nowMicros(), pauseEndMicros) + lengthMicros;
    }

    /** Over all cores, counting work that has begun as done. */
    public double busyMicros() {
        return busyMicros;
    }

    /** No timer fires from now on, and no work ends. */
    public void kill() {
        isAlive = false;
        if (host != null) {
            host.remove(this);
        }
    }

    private final class Work extends ScheduledTask {
        private final Niceness niceness;
        private final Runnable then;
        private long knownPausedMicros = pausedMicros;

        Work(Niceness niceness, Runnable then) {
            this.niceness = niceness;
            this.then = then;
        }

        @Override
        protected void run() {
            if (pausedMicros > knownPausedMicros) {
                long delayMicros = pausedMicros - knownPausedMicros;
                knownPausedMicros = pausedMicros;
                actor.at(nowMicros() + delayMicros, this);
            } else if (isAlive) {
                count(niceness, -1);
                then.run();
            }
        }
    }
}

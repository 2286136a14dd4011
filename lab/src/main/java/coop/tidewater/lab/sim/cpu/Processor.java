package coop.tidewater.lab.sim.cpu;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.ScheduledTask;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The cores of one running process. While more threads want a core than there are, all of them slow down, and the
 * background ones first. A piece of work keeps the speed at which it began.
 */
public final class Processor {
    public static final int CORES = 4;

    /** What Linux leaves a thread that is ten steps nicer than its rivals. */
    private static final double LEAST_BACKGROUND_SHARE = 0.1;

    private static final long LOAD_PERIOD_MICROS = 200_000;

    /**
     * The garbage collector's. Allocation follows work, so an idle process is never stopped.
     *
     * @param workMicros how much work passes between two pauses
     */
    public record Pauses(LongSupplier workMicros, LongSupplier lengthMicros) {}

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
    private int foregroundThreads;
    private int backgroundThreads;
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

    public void passPacket() {
        kernelMicros += contention.packetMicros() * slowness;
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
    public void spend(double workMicros, boolean isBackground, Runnable then) {
        count(isBackground, 1);
        double cores = cores();
        double freeCores = Math.max(cores / 2, cores - kernelCores);
        double share = isBackground
                ? Math.clamp(
                        (freeCores - foregroundThreads) / backgroundThreads, LEAST_BACKGROUND_SHARE * cores / CORES, 1)
                : Math.min(1, freeCores / foregroundThreads);
        account(workMicros);
        long endMicros = Math.max(nowMicros(), pauseEndMicros) + (long) Math.ceil(workMicros * slowness / share);
        actor.at(endMicros, new Work(isBackground, then));
    }

    private void count(boolean isBackground, int threads) {
        if (isBackground) {
            backgroundThreads += threads;
        } else {
            foregroundThreads += threads;
        }
    }

    private void account(double workMicros) {
        busyMicros += workMicros * slowness;
        workUntilPauseMicros -= workMicros;
        if (workUntilPauseMicros <= 0) {
            workUntilPauseMicros = (double) pauses.workMicros().getAsLong();
            pause(Math.round(pauses.lengthMicros().getAsLong() * slowness));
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
    }

    private final class Work extends ScheduledTask {
        private final boolean isBackground;
        private final Runnable then;
        private long knownPausedMicros = pausedMicros;

        Work(boolean isBackground, Runnable then) {
            this.isBackground = isBackground;
            this.then = then;
        }

        @Override
        protected void run() {
            if (pausedMicros > knownPausedMicros) {
                long delayMicros = pausedMicros - knownPausedMicros;
                knownPausedMicros = pausedMicros;
                actor.at(nowMicros() + delayMicros, this);
            } else if (isAlive) {
                count(isBackground, -1);
                then.run();
            }
        }
    }
}

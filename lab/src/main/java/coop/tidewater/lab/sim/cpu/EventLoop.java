package coop.tidewater.lab.sim.cpu;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.node.runtime.ReplicaInputs;
import coop.tidewater.replica.wire.Message;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread that works in turns: it handles the inputs that have gathered, spends the time that they were charged,
 * and only then ends the turn. A loop that has been idle begins at once.
 */
public final class EventLoop {
    private final Processor processor;
    private final long gatherMicros;
    private final int maxInputsPerTurn;
    private final int wakeUps;
    private final Runnable afterTurn;
    private final ReplicaInputs<Runnable> inputs = new ReplicaInputs<>();
    private DoubleSupplier countedMicros = () -> 0;
    private boolean isTurnSet;
    private long lastTurnMicros = Long.MIN_VALUE / 2;
    private long timerMicros = Micros.NEVER;
    private double owedMicros;
    private long busyMicros;
    private double workMicros;

    /**
     * @param gatherMicros the least time from one turn's start to the next, unless inputs were left waiting
     * @param wakeUps how many threads an input wakes on its way, this one included
     */
    public EventLoop(Processor processor, long gatherMicros, int maxInputsPerTurn, int wakeUps, Runnable afterTurn) {
        this.processor = processor;
        this.gatherMicros = gatherMicros;
        this.maxInputsPerTurn = maxInputsPerTurn;
        this.wakeUps = wakeUps;
        this.afterTurn = afterTurn;
    }

    public void post(Runnable input) {
        post(ReplicaInputs.OWN, null, input);
    }

    /** Sources take turns, as on the real replica's thread. */
    public void post(int source, @Nullable Message message, Runnable input) {
        inputs.add(source, input, message);
        wake();
    }

    public int backlog() {
        return inputs.size();
    }

    /** Asked once in each turn, for the work since the last. */
    public void chargeAlso(DoubleSupplier micros) {
        countedMicros = micros;
    }

    public void charge(double micros) {
        owedMicros += micros;
    }

    /** There will be a turn at about that time, or sooner. */
    public void wakeAt(long dueMicros) {
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            processor.later(dueMicros - processor.nowMicros(), () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = Micros.NEVER;
                    wake();
                }
            });
        }
    }

    /** For how long the thread has had something to do, whether it had a core or not. */
    public long busyMicros() {
        return busyMicros;
    }

    /** On the reference processor. */
    public double workMicros() {
        return workMicros;
    }

    private void wake() {
        if (!isTurnSet) {
            isTurnSet = true;
            long gatheringMicros = Math.max(0, lastTurnMicros + gatherMicros - processor.nowMicros());
            processor.later(gatheringMicros + processor.drawWakeUpMicros(wakeUps), this::beginTurn);
        }
    }

    private void beginTurn() {
        lastTurnMicros = processor.nowMicros();
        for (int taken = 0; taken < maxInputsPerTurn && inputs.poll() instanceof Runnable input; taken++) {
            input.run();
        }
        owedMicros += countedMicros.getAsDouble();
        workMicros += owedMicros;
        processor.spend(owedMicros, Niceness.GRAPH, this::endTurn);
        owedMicros = 0;
    }

    private void endTurn() {
        busyMicros += processor.nowMicros() - lastTurnMicros;
        afterTurn.run();
        if (inputs.isEmpty()) {
            isTurnSet = false;
        } else {
            beginTurn();
        }
    }
}

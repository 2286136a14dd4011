package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.Source;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.api.request.TrafficClass.Pool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One sender's requests that wait for a pool of threads, in a lane for each {@link TrafficClass}. A pool serves a lane a short turn at a
 * time. Only the sender's thread uses it.
 */
final class Lanes {
    /**
     * @param turnsAtOnce more than one for work that mostly waits
     * @param hubsTurnsAtOnce how many turns a gateway's lane may have asked for, so that it still waits in the scheduler while it is served
     * @param leastForAnotherTurn how many requests must wait for that. Where turns gather, one that waited for the last to end would gather twice
     * @param work ends with the nanoseconds that its client is charged beyond those of the call
     */
    record Destination(
            FairScheduler scheduler,
            int requestsPerTurn,
            int turnsAtOnce,
            int hubsTurnsAtOnce,
            int leastForAnotherTurn,
            Function<List<Ticket>, CompletableFuture<Long>> work) {}

    private static final class Lane {
        final TrafficClass trafficClass;
        final Destination destination;
        final Queue<Ticket> queue = new ArrayDeque<>(1);
        /** They have had their wait already, outside the lane. */
        final Queue<Ticket> overdue = new ArrayDeque<>(0);

        int turns;

        Lane(TrafficClass trafficClass, Destination destination) {
            this.trafficClass = trafficClass;
            this.destination = destination;
        }

        int size() {
            return overdue.size() + queue.size();
        }
    }

    private final Source source;
    private final Map<Pool, Destination> pools;
    private final Runnable afterTurn;
    private final List<Lane> lanes = new ArrayList<>(0);
    private int waiting;
    private int waitingActions;
    private int uncheckedActions;

    Lanes(Source source, Map<Pool, Destination> pools, Runnable afterTurn) {
        this.source = source;
        this.pools = pools;
        this.afterTurn = afterTurn;
    }

    /** False if its lane is full. */
    boolean offer(TrafficClass trafficClass, Ticket ticket) {
        Lane lane = laneOf(trafficClass == TrafficClass.OVERDUE_RETRY ? TrafficClass.ACTION : trafficClass);
        if (lane.size() >= trafficClass.mostWaiting()) {
            return false;
        }
        (trafficClass == TrafficClass.OVERDUE_RETRY ? lane.overdue : lane.queue).add(ticket);
        waiting++;
        if (trafficClass.pool == Pool.INTAKE) {
            waitingActions++;
            uncheckedActions++;
        }
        return true;
    }

    /** For a read that was held, or an action that can no longer be applied. */
    void addForLookup(Ticket ticket) {
        offer(TrafficClass.ofRead(ticket.request(), ticket.terms()), ticket);
    }

    private Lane laneOf(TrafficClass trafficClass) {
        for (Lane lane : lanes) {
            if (lane.trafficClass == trafficClass) {
                return lane;
            }
        }
        lanes.add(new Lane(trafficClass, Objects.requireNonNull(pools.get(trafficClass.pool))));
        return lanes.getLast();
    }

    int waiting() {
        return waiting;
    }

    int waitingActions() {
        return waitingActions;
    }

    /** Those too whose turn has been asked for, and has not ended. */
    int uncheckedActions() {
        return uncheckedActions;
    }

    void askForTurns(boolean hasRoomForLongAnswers) {
        for (int index = 0; index < lanes.size() && waiting > 0; index++) {
            Lane lane = lanes.get(index);
            if (lane.trafficClass == TrafficClass.ACTION && lane.queue.peek() instanceof Ticket oldest) {
                long waitedNanos = source.thread.clock().nowNanos() - oldest.arrivalNanos();
                source.home.sawWaitAtTheDoor(TimeUnit.NANOSECONDS.toMillis(waitedNanos));
            }
            while ((hasRoomForLongAnswers || !lane.trafficClass.hasLongAnswers()) && mayAskForTurn(lane)) {
                askForTurn(lane);
            }
        }
    }

    /** Turns are charged when they end, so a stranger with several would have had them all before it owed anything. */
    private boolean mayAskForTurn(Lane lane) {
        Destination to = lane.destination;
        return lane.size() > 0
                && (lane.turns < to.turnsAtOnce
                        || (lane.turns < to.hubsTurnsAtOnce
                                && lane.size() >= to.leastForAnotherTurn
                                && source.rank() == Source.Rank.HUB));
    }

    private void askForTurn(Lane lane) {
        Destination to = lane.destination;
        int count = Math.min(lane.size(), to.requestsPerTurn);
        int actions = lane.trafficClass.pool == Pool.INTAKE ? count : 0;
        var turn = new ArrayList<Ticket>(count);
        while (turn.size() < count) {
            turn.add((lane.overdue.isEmpty() ? lane.queue : lane.overdue).remove());
        }
        lane.turns++;
        waiting -= count;
        waitingActions -= actions;
        to.scheduler.schedule(source, source.path(lane.trafficClass.weight), count, () -> to.work.apply(turn), () -> {
            lane.turns--;
            uncheckedActions -= actions;
            afterTurn.run();
        });
    }

    /** For good. */
    void clear() {
        lanes.clear();
        waiting = 0;
    }
}

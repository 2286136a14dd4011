package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.lab.workload.Traffic.Retry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts each {@link Errand} as the run's kind of client would, as far as there is {@link Room}. */
final class Errands {
    private final Stage stage;
    private final Timers timers;
    private final Tally tally;
    private final RandomGenerator random;
    /** What each account's own device has learnt, by its number. A map of millions would stall this thread as it grew. */
    private @Nullable FailoverPolicy[] policies = new FailoverPolicy[0];

    private final Map<Integer, Gateway> gateways = new HashMap<>();
    private final Room room;
    private int open;

    Errands(Stage stage, Timers timers, Tally tally, Room room) {
        this.room = room;
        this.stage = stage;
        this.timers = timers;
        this.tally = tally;
        random = stage.ownRandom("retries");
    }

    void start(long account, Failover.Kind kind, double dueSeconds, Retry retry, int firstNode, Errand.Task task) {
        Function<Runnable, Pursuit> begin = wake -> switch (stage.variation().client()) {
            case FIXED -> new FixedRetries(retry, firstNode, stage.nodes(), random);
            case LIBRARY ->
                new LibraryFailover(
                        stage.hasDevice(account, timers.seconds())
                                ? policyOf(account).begin(kind, firstNode, nowMillis())
                                : gatewayAt(firstNode).begin(kind, account, wake));
        };
        start(begin, dueSeconds + retry.giveUpSeconds(), task);
    }

    /** @param begin is given what has the errand polled */
    void start(Function<Runnable, Pursuit> begin, double giveUpSeconds, Errand.Task task) {
        if (!room.fitsARequest()) {
            // Not from within the call, as no other end comes.
            timers.at(timers.seconds(), () -> task.gaveUp(Tally.UNSENT));
            return;
        }
        open++;
        room.addRequests(1);
        new Errand(this, timers, begin, task, giveUpSeconds).poll();
    }

    /** A device with the library chooses even its first node. Others begin with the one that the workload drew. */
    int firstNode(long account, int drawnNode) {
        return stage.variation().client() == ClientKind.LIBRARY && stage.hasDevice(account, timers.seconds())
                ? policyOf(account).favourite(nowMillis())
                : drawnNode;
    }

    private Gateway gatewayAt(int usual) {
        return gateways.computeIfAbsent(usual, _ -> new Gateway(stage, timers, usual, random));
    }

    int open() {
        return open;
    }

    boolean mayRetry(boolean isUnderWay) {
        boolean hasRoom = room.fitsARetry(isUnderWay);
        if (!hasRoom) {
            tally.count(Tally.RETRIES_WITHHELD);
        }
        return hasRoom;
    }

    void called() {
        room.addCalls(1);
    }

    void callEnded() {
        room.addCalls(-1);
    }

    void retried() {
        tally.count(Tally.RETRIES);
    }

    void woke(double lateSeconds) {
        if (lateSeconds > 1) {
            tally.count(Tally.RETRIES_LATE);
        }
    }

    void ended() {
        open--;
        room.addRequests(-1);
    }

    private FailoverPolicy policyOf(long account) {
        int place = Math.toIntExact(account);
        if (place >= policies.length) {
            policies = Arrays.copyOf(policies, Math.max(place + 1, stage.cast().accounts()));
        }
        FailoverPolicy policy = policies[place];
        if (policy == null) {
            policy = newPolicy(account);
            policies[place] = policy;
        }
        return policy;
    }

    /** A device is taken to have measured a few drawn nodes on an earlier visit, as the library does. */
    private FailoverPolicy newPolicy(long account) {
        var policy = new FailoverPolicy(stage.nodes(), random.nextInt());
        LibraryFailover.introduceNodes(policy, stage.cast().homeOf((int) account), _ -> true, random);
        return policy;
    }

    private long nowMillis() {
        return LibraryFailover.millis(timers.seconds());
    }
}

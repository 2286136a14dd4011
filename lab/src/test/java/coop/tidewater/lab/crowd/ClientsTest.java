package coop.tidewater.lab.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One payment, in made-up time, against nodes that only note what they are sent. Its retry is after 1 s, to 2 nodes, for 120 s. */
class ClientsTest implements Timers, NodeApi {
    private static final Cast CAST =
            new Cast(new Population(Workload.read(Path.of("src/test/resources/every-abuser.json")), 7));
    private static final ActionSigner SIGNER = ActionSigner.of(CAST, Hash.ZERO);
    private static final Reply OVERLOADED = new Reply.Failed(new Problem(Problem.Code.OVERLOADED, ""));

    private record Attempt(double seconds, int node, boolean isRepeat, Listener listener) {
        void reply(Reply reply) {
            listener.hear(reply, node, seconds);
        }
    }

    private record Timer(double seconds, Runnable task) {}

    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingDouble(Timer::seconds));
    private final List<Attempt> attempts = new ArrayList<>();
    private double seconds;

    @Test
    void noRefusalHastensTheFixedClient() {
        Clients clients = paying(ClientKind.FIXED);
        attempts.getFirst().reply(OVERLOADED);
        runUntil(2.5);
        assertThat(attempts).extracting(Attempt::seconds).containsExactly(0.0, 1.0, 1.0, 2.0, 2.0);
        assertThat(attempts).extracting(Attempt::isRepeat).containsExactly(false, true, true, true, true);
        runUntil(121);
        assertThat(clients.areDone()).isTrue();
        assertThat(clients.tally().byPhase().getFirst().givenUp()).isOne();
    }

    @Test
    void theLibraryTurnsToAnotherNodeAsSoonAsItIsRefused() {
        paying(ClientKind.LIBRARY);
        attempts.getFirst().reply(OVERLOADED);
        assertThat(attempts).extracting(Attempt::node).startsWith(3).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void theLibraryWaitsLongerForANodeThatHasAcknowledged() {
        paying(ClientKind.LIBRARY);
        attempts.getFirst().reply(new Reply.Taken());
        runUntil(0.6);
        assertThat(attempts).hasSize(1);
        runUntil(0.8);
        assertThat(attempts).hasSize(2);
        runUntil(0.9);
        assertThat(attempts).hasSize(3);
    }

    @Test
    void theLibraryAsksAgainOnceEveryNodeHasBeenSilentForLong() {
        Clients clients = paying(ClientKind.LIBRARY);
        runUntil(30);
        assertThat(attempts).hasSize(7);
        runUntil(60);
        assertThat(attempts).hasSizeGreaterThan(7);
        runUntil(121);
        assertThat(clients.tally().byPhase().getFirst().givenUp()).isOne();
    }

    private Clients paying(ClientKind kind) {
        var stage =
                new Stage(CAST, FaultPlan.of(CAST.population()), Share.WHOLE, Hash.ZERO, SIGNER, Variation.of(kind));
        var clients = new Clients(stage, this, this, new ClientHistory(new Findings()));
        clients.perform(new Cue.Submit(new Cue.Due(0, 0), SIGNER.sign(1, 0, new Operation.Transfer(2, 1)), 3));
        return clients;
    }

    private void runUntil(double endSeconds) {
        while (!timers.isEmpty() && timers.peek().seconds() <= endSeconds) {
            Timer timer = timers.remove();
            seconds = timer.seconds();
            timer.task().run();
        }
    }

    @Override
    public double seconds() {
        return seconds;
    }

    @Override
    public void at(double dueSeconds, Runnable task) {
        timers.add(new Timer(dueSeconds, task));
    }

    @Override
    public void submit(Action action, boolean isRepeat, int node, Listener listener) {
        attempts.add(new Attempt(seconds, node, isRepeat, listener));
    }

    @Override
    public void read(long reader, Query<?> query, long minPosition, int node, Listener listener) {}
}

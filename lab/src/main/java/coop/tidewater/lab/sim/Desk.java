package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.Fate;
import coop.tidewater.lab.sim.time.Task;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.node.core.Replica;
import coop.tidewater.node.core.edge.Submission;
import coop.tidewater.node.core.outbox.IncomingAction;
import coop.tidewater.protocol.action.Action;
import java.util.LinkedHashSet;
import java.util.Set;

/** Where a node's clients wait. It does for the replica what the HTTP API does. */
final class Desk {
    private final World world;
    private final Machine machine;
    private final Replica replica;
    private final Set<Errand> waiting = new LinkedHashSet<>();

    Desk(World world, Machine machine, Replica replica) {
        this.world = world;
        this.machine = machine;
        this.replica = replica;
    }

    /** A refusal is not sent back, since it would not shorten the client's wait. */
    void submit(Errand errand, boolean isRepeat) {
        if (!answers(errand) && replica.submit(incoming(errand.action, isRepeat)) == Submission.TAKEN) {
            waiting.add(errand);
        }
    }

    /** Operators, who are not of the population, count with the first co-op. */
    private IncomingAction incoming(Action action, boolean isRepeat) {
        Population population = world.plan().population();
        int coop = action.signer() < population.people() ? population.coopOf((int) action.signer()) : 0;
        return new IncomingAction(action.toItem(), action.signer(), coop, population.membersOf(coop).length, isRepeat);
    }

    /** A block has been certified. */
    void review() {
        waiting.removeIf(errand -> {
            boolean isAnswered = answers(errand);
            if (isAnswered) {
                replica.settle(errand.item);
            }
            return isAnswered;
        });
    }

    private boolean answers(Errand errand) {
        Fate fate = machine.books().fate(errand.action);
        if (fate instanceof Fate.Open) {
            return false;
        }
        reply(errand, () -> errand.crowd.answered(errand, fate));
        return true;
    }

    /** Reads the account that a receipted action has changed. */
    void confirm(Errand errand) {
        if (replica.progress().isCurrent()) {
            machine.books()
                    .read(errand.action.signer())
                    .ifPresent(answer -> reply(errand, () -> world.referee().confirmed(errand, answer)));
        }
    }

    private void reply(Errand errand, Runnable arrival) {
        if (!machine.middleman().answersClients()) {
            return;
        }
        long tripMicros = world.plan().topology().oneWayMicros(machine.id(), errand.homeNode);
        machine.agenda().post(errand.crowd.agenda(), machine.agenda().nowMicros() + tripMicros, Task.of(arrival));
    }
}

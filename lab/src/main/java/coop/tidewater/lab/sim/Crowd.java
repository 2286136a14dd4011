package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.store.Fate;
import coop.tidewater.lab.sim.time.Agenda;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.Task;
import coop.tidewater.lab.workload.Draws;
import coop.tidewater.lab.workload.Intent;
import coop.tidewater.lab.workload.Traffic;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Role;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An equal share of the workload's clients: they send actions, retry, and note what comes back. */
final class Crowd {
    private static final long MAX_RESUBMIT_MICROS = Micros.ofMillis(500);

    /** Of the posts of a random run. */
    private static final double ERASING_SHARE = 0.2;

    /** A node has said that the action's number is used, and had no receipt for it. */
    record Closure(Action action, Fate.Closed fate) {}

    private final World world;
    private final Plan plan;
    private final Agenda agenda;
    private final RandomGenerator random;
    private final int index;
    private final int crowds;
    private final int[] actionsSigned;
    private final Waits waits;
    private final List<Errand> receipted = new ArrayList<>();
    private final List<Closure> closures = new ArrayList<>();
    private final Counts counts = new Counts();
    private int errandsOpen;
    private long actionBytes;

    Crowd(World world, int index, int crowds, Agenda agenda, RandomGenerator random) {
        this.world = world;
        this.plan = world.plan();
        this.index = index;
        this.crowds = crowds;
        this.agenda = agenda;
        this.random = random;
        this.actionsSigned = new int[plan.population().people()];
        this.waits = new Waits(plan);
        for (int phase = 0; phase < plan.workload().phases().size(); phase++) {
            awaitArrival(phase, (double) plan.phaseMicros(phase));
        }
    }

    private void awaitArrival(int phase, double afterMicros) {
        double rate = plan.workload().phases().get(phase).rate() / crowds;
        double dueMicros = afterMicros + Draws.gapSeconds(rate, random) * Micros.PER_SECOND;
        if (dueMicros < plan.phaseMicros(phase + 1)) {
            agenda.at((long) dueMicros, () -> {
                arrive(phase);
                awaitArrival(phase, dueMicros);
            });
        }
    }

    private void arrive(int phase) {
        Draws draws = world.draws(phase);
        Intent intent = draws.action(random);
        int node = random.nextDouble() < plan.watchedShare()
                ? plan.watchedNode()
                : draws.entryNode(intent.signer(), random);
        Errand errand = begin(
                Errand.Purpose.MIX,
                sign(intent.signer(), nextNumber(intent.signer()), operationOf(intent)),
                phase,
                node);
        for (double left = draws.traffic().readsPerAction(); random.nextDouble() < left; left--) {
            int reader = draws.action(random).signer();
            var client = new Desk.Client(agenda, plan.population().homeOf(reader));
            ask(client, draws.entryNode(reader, random), desk -> desk.read(client, reader, _ -> {}));
        }
        Traffic.Hostile hostile = draws.traffic().hostile();
        if (random.nextDouble() < hostile.resubmit()) {
            agenda.at(agenda.nowMicros() + random.nextLong(MAX_RESUBMIT_MICROS), () -> send(errand, anyNode()));
        }
        if (random.nextDouble() < hostile.replay() && !receipted.isEmpty()) {
            send(receipted.get(random.nextInt(receipted.size())), anyNode());
        }
        if (random.nextDouble() < hostile.doubleSpend()) {
            race(phase);
        }
    }

    private void race(int phase) {
        int signer = random.nextInt(plan.population().members());
        long number = nextNumber(signer);
        for (int coop = 0; coop < 2; coop++) {
            begin(
                    Errand.Purpose.RACE,
                    sign(
                            signer,
                            number,
                            new Operation.Transfer(plan.population().treasuryOf(coop), 1)),
                    phase,
                    anyNode());
        }
    }

    /** Asks this node, and no other, for a receipt. */
    void probe(int node) {
        int signer = random.nextInt(plan.population().members());
        var transfer = new Operation.Transfer(plan.population().treasuryOf(0), 1);
        begin(
                Errand.Purpose.PROBE,
                sign(signer, nextNumber(signer), transfer),
                plan.workload().phases().size() - 1,
                node);
    }

    Errand sendFrom(int node, Action action) {
        return begin(new Errand(
                this, Errand.Purpose.MOTION, action, plan.workload().phases().size() - 1, node, node));
    }

    private long nextNumber(int signer) {
        return (long) actionsSigned[signer]++ * crowds + index;
    }

    private Action sign(int signer, long number, Operation operation) {
        return CheapSigner.sign(world.genesis().hash(), signer, number, operation);
    }

    /** Erasing is the one way to change an old post, which a node that is back from a snapshot may not hold yet. */
    private Operation eraseOldPostOf(int author) {
        int members = plan.population().members();
        return new Operation.Erase(author + (long) members * random.nextInt(Foundation.OLD_POSTS / members));
    }

    private Operation operationOf(Intent intent) {
        return switch (intent) {
            case Intent.Post post
            when plan.isRealistic() && random.nextDouble() < ERASING_SHARE -> eraseOldPostOf(post.signer());
            case Intent.Transfer transfer -> new Operation.Transfer(transfer.recipient(), 1);
            case Intent.Post post -> new Operation.Publish(post.space(), new byte[post.bodyBytes()]);
            case Intent.Join join -> new Operation.Join(join.space());
            case Intent.Role role ->
                new Operation.SetRole(role.space(), role.member(), role.moderator() ? Role.MODERATOR : Role.MEMBER);
        };
    }

    private Errand begin(Errand.Purpose purpose, Action action, int phase, int node) {
        return begin(new Errand(this, purpose, action, phase, plan.population().homeOf((int) action.signer()), node));
    }

    private Errand begin(Errand errand) {
        errandsOpen++;
        actionBytes += errand.action.bytes().length;
        send(errand, errand.firstNode);
        awaitRetry(errand);
        return errand;
    }

    private void awaitRetry(Errand errand) {
        Traffic.Retry retry = world.draws(errand.phase).traffic().retry();
        long giveUpMicros = errand.purpose == Errand.Purpose.PROBE
                ? Micros.NEVER
                : errand.dueMicros + Micros.ofSeconds(retry.giveUpSeconds());
        agenda.at(Math.min(giveUpMicros, agenda.nowMicros() + Micros.ofSeconds(retry.afterSeconds())), () -> {
            if (errand.isOpen && agenda.nowMicros() >= giveUpMicros) {
                giveUp(errand, GivingUp.TIMED_OUT);
            } else if (errand.isOpen) {
                retry(errand, retry.fanout());
                awaitRetry(errand);
            }
        });
    }

    private void retry(Errand errand, int fanout) {
        if (errand.purpose == Errand.Purpose.PROBE) {
            send(errand, errand.firstNode);
            return;
        }
        var asked = new BitSet();
        while (asked.cardinality() < Math.min(fanout, plan.nodes())) {
            asked.set(anyNode());
        }
        asked.stream().forEach(node -> submit(errand, node, true));
    }

    private int anyNode() {
        return random.nextInt(plan.nodes());
    }

    private void send(Errand errand, int node) {
        submit(errand, node, false);
    }

    private void submit(Errand errand, int node, boolean isRepeat) {
        var client = new Desk.Client(agenda, errand.homeNode);
        ask(client, node, desk -> desk.submit(client, errand.action, isRepeat, fate -> answered(errand, fate)));
    }

    private void confirm(Errand errand) {
        var client = new Desk.Client(agenda, errand.homeNode);
        ask(
                client,
                anyNode(),
                desk -> desk.read(
                        client,
                        errand.action.signer(),
                        answer -> answer.ifPresent(proof -> world.referee().confirmed(errand, proof))));
    }

    private void ask(Desk.Client client, int node, Consumer<Desk> request) {
        Machine machine = world.machines().get(node);
        long tripMicros = plan.topology().oneWayMicros(client.homeNode(), node);
        agenda.post(machine.agenda(), agenda.nowMicros() + tripMicros, Task.of(() -> machine.serve(request)));
    }

    private void answered(Errand errand, Fate fate) {
        if (fate instanceof Fate.Receipted(long position)) {
            noteReceipt(errand, position);
            finish(errand, agenda.nowMicros() - errand.dueMicros);
        } else if (fate instanceof Fate.Closed closed) {
            closures.add(new Closure(errand.action, closed));
            giveUp(errand, closed.saysAskAnother() ? GivingUp.TOLD_TO_ASK_ANOTHER : GivingUp.TOLD_ALREADY_USED);
        }
    }

    private void noteReceipt(Errand errand, long position) {
        if (errand.position == 0) {
            errand.position = position;
            receipted.add(errand);
            if (random.nextDouble() < world.draws(errand.phase).traffic().confirm()) {
                confirm(errand);
            }
        } else if (errand.position != position) {
            world.referee()
                    .broken(Promise.P3, errand.action + " has receipts for " + errand.position + " and " + position);
        }
    }

    private void giveUp(Errand errand, GivingUp why) {
        if (errand.isOpen && errand.purpose == Errand.Purpose.MIX) {
            counts.add(why.countName(), 1);
        }
        finish(errand, Micros.NEVER);
    }

    private void finish(Errand errand, long waitMicros) {
        if (!errand.isOpen) {
            return;
        }
        errand.isOpen = false;
        errandsOpen--;
        if (errand.purpose == Errand.Purpose.MIX) {
            waits.record(errand, waitMicros);
        }
    }

    Counts counts() {
        return counts;
    }

    Agenda agenda() {
        return agenda;
    }

    Waits waits() {
        return waits;
    }

    List<Errand> receipted() {
        return receipted;
    }

    List<Closure> closures() {
        return closures;
    }

    int errandsOpen() {
        return errandsOpen;
    }

    /** Of all the actions that were due so far, each counted once. */
    long actionBytes() {
        return actionBytes;
    }
}

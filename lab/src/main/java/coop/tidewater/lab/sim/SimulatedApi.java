package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.EventLoop;
import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.cpu.ThreadPool;
import coop.tidewater.lab.sim.store.ActionStatus;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.ScheduledTask;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.node.metrics.StageTimer;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.RepeatLog;
import coop.tidewater.replica.host.Submission;
import coop.tidewater.replica.host.TokenBucket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Where a node's clients wait. It does for the replica what the HTTP API does, with the same bytes and processor time. */
final class SimulatedApi {
    /**
     * Whoever asks. Answers run on its actor, and it is at the site of its home node.
     *
     * @param isDevice if so it speaks HTTPS on a connection of its own, and otherwise shares a stream
     * @param disconnected runs in place of an answer if the node's process is gone
     */
    record Client(Actor actor, int homeNode, boolean isDevice, Runnable disconnected, boolean isRelay) {
        Client(Actor actor, int homeNode, boolean isDevice, Runnable disconnected) {
            this(actor, homeNode, isDevice, disconnected, false);
        }
    }

    private record Waiter(Client client, Action action, Optional<Runnable> onTaken, Consumer<ActionStatus> answer) {}

    /** An action that the node has taken. A peer's receipt may have left it without waiters. */
    private static final class Taken {
        final Action action;
        final List<Waiter> waiters = new ArrayList<>(1);
        boolean isHedged;

        Taken(Waiter first) {
            action = first.action;
            waiters.add(first);
        }
    }

    /** @param proof empty if the ledger is a stand-in */
    record Read(BlockHeader block, Optional<Answer> proof) {}

    private record Reader(
            Client client, Query<?> query, long minPosition, long untilMicros, Consumer<Optional<Read>> answer) {}

    /** Each without the certified header, which a shared connection carries once for each block. */
    private static final int RECEIPT_BYTES = 500;

    private static final int READ_ANSWER_BYTES = 1_080;

    /** A shared connection sends each as its difference from the last: 855 bytes for both, from the busiest node of 300. */
    private static final double SHARE_LEFT_BY_DELTAS = 0.55;

    private static final int REFUSAL_BYTES = 100;
    private static final int READ_BYTES = 20;
    private static final int ACKNOWLEDGEMENT_BYTES = 5;

    /** A browser's headers, and the node's together with the certified header that each answer to a device needs. */
    private static final int DEVICE_REQUEST_BYTES = 350;

    private static final int DEVICE_ANSWER_BYTES = 300;

    /** With TCP's own packets. The full handshake has a chain of 2 KB. */
    private static final int HELLO_BYTES = 700;

    private static final int FULL_HANDSHAKE_BYTES = 2_700;
    private static final int RESUMED_HANDSHAKE_BYTES = 500;

    /** What a real node's {@code Relay} goes by. */
    private static final double RELAYED_SHARE = 0.2;

    private static final int RELAYED_ANSWER_BYTES = 1_200;
    private static final int RELAYS_AT_ONCE = 4;

    private static final long MAX_READ_WAIT_MICROS = Micros.ofSeconds(2);

    /** The API's threads know of the replica only what it has published, and it does so this often. */
    private static final long LOOK_MICROS = Micros.ofMillis(20);

    /** An eighth of a real node's, since all of them share one heap. */
    private static final long REPEAT_LOG_BYTES = 2 << 20;

    private final World world;
    private final Machine machine;
    private final ThreadPool apiThread;
    private final ThreadPool intakeThreads;
    private final ThreadPool handshakeThreads;
    private final EventLoop replicaThread;
    private final Replica replica;
    private final StageTimer stages;
    private final Map<Hash, Taken> waiting = new LinkedHashMap<>();
    private final List<Reader> heldReads = new ArrayList<>();
    private final Set<Reader> hedgedReads = new LinkedHashSet<>();
    private AdmissionPolicy admission = AdmissionPolicy.OPEN;
    private final RepeatLog repeatLog;
    private final TokenBucket relayedBytes = new TokenBucket();
    private List<Integer> peersAhead = List.of();
    private List<Integer> relays = List.of();
    private boolean isServing;
    private long lookMicros;

    SimulatedApi(
            World world,
            Machine machine,
            Processor processor,
            EventLoop replicaThread,
            Replica replica,
            StageTimer stages) {
        this.world = world;
        this.machine = machine;
        this.apiThread = new ThreadPool(processor, 1, Niceness.NORMAL);
        this.intakeThreads = new ThreadPool(processor, Processor.CORES / 2, Niceness.NORMAL);
        this.handshakeThreads = new ThreadPool(processor, Processor.CORES / 2, Niceness.HUMBLE);
        this.replicaThread = replicaThread;
        this.replica = replica;
        this.stages = stages;
        this.repeatLog = new RepeatLog(REPEAT_LOG_BYTES, machine.id());
    }

    /** A refusal comes back as {@link ActionStatus.Open}. */
    void submit(
            Client client, Action action, boolean isRepeat, Optional<Runnable> onTaken, Consumer<ActionStatus> answer) {
        var waiter = new Waiter(client, action, onTaken, answer);
        receive(client, action.bytes().length, () -> {
            if (machine.middleman().ignoresClients()) {
                acknowledge(waiter);
                return;
            }
            if (relays(relays, client, action.bytes().length, (peer, asRelay) -> relay(waiter, isRepeat, peer, asRelay))
                    || answers(waiter)
                    || joins(waiter)) {
                return;
            }
            IncomingAction incoming = incoming(action, isRepeat);
            if (admission.judge(incoming) == Submission.TAKEN) {
                intakeThreads.run(0, Costs.ACTION_SIGNATURE, () -> replicaThread.post(() -> offer(waiter, incoming)));
            } else {
                refuse(waiter);
            }
        });
    }

    /** As {@code Relay} does, but a peer that fails is not remembered, and its silence is left to the client's own patience. */
    private boolean relays(List<Integer> peers, Client client, int requestBytes, BiConsumer<Machine, Client> ask) {
        double perSecond = RELAYED_SHARE * Pace.TARGET_UPLINK_BYTES_PER_SECOND;
        if (peers.isEmpty()
                || client.isRelay
                || !relayedBytes.take(
                        requestBytes + RELAYED_ANSWER_BYTES, machine.nowMillis(), perSecond, perSecond / 10)) {
            return false;
        }
        int peer = peers.get(machine.random().nextInt(Math.min(RELAYS_AT_ONCE, peers.size())));
        ask.accept(world.machines().get(peer), new Client(machine.actor(), machine.id(), false, () -> {}, true));
        return true;
    }

    private void relay(Waiter waiter, boolean isRepeat, Machine peer, Client asRelay) {
        acknowledge(waiter);
        Consumer<ActionStatus> passOn = status -> relayed(RECEIPT_BYTES, () -> {
            if (status instanceof ActionStatus.Receipted) {
                reply(waiter.client, RECEIPT_BYTES, () -> waiter.answer.accept(status));
            } else {
                refuse(waiter);
            }
        });
        intakeThreads.run(
                0,
                Costs.ACTION_SIGNATURE,
                () -> peer.ask(asRelay, api -> api.submit(asRelay, waiter.action, isRepeat, Optional.empty(), passOn)));
    }

    private void relay(Reader reader, Machine peer, Client asRelay) {
        Consumer<Optional<Read>> passOn = read -> relayed(
                READ_ANSWER_BYTES, () -> reply(reader.client, READ_ANSWER_BYTES, () -> reader.answer.accept(read)));
        peer.ask(asRelay, api -> api.read(asRelay, reader.query, reader.minPosition, passOn));
    }

    /** As {@code Hedge} does, ten times a second. */
    void hedge() {
        if (waiting.isEmpty() && heldReads.isEmpty()) {
            return;
        }
        lookAtReplica();
        if (!peersAhead.isEmpty() && !machine.middleman().ignoresClients()) {
            waiting.values().forEach(taken -> taken.isHedged = taken.isHedged || hedges(taken));
            heldReads.removeIf(reader -> hedges(reader) && hedgedReads.add(reader));
        }
    }

    private boolean hedges(Taken taken) {
        Consumer<ActionStatus> passOn = status -> relayed(RECEIPT_BYTES, () -> {
            if (status instanceof ActionStatus.Receipted && taken.equals(waiting.get(taken.action.id()))) {
                answer(taken.waiters, status);
                taken.waiters.clear();
            }
        });
        BiConsumer<Machine, Client> ask = (peer, asRelay) ->
                peer.ask(asRelay, api -> api.submit(asRelay, taken.action, true, Optional.empty(), passOn));
        return taken.waiters.stream()
                .anyMatch(waiter -> relays(peersAhead, waiter.client, taken.action.bytes().length, ask));
    }

    private boolean hedges(Reader reader) {
        Consumer<Optional<Read>> passOn = read -> relayed(READ_ANSWER_BYTES, () -> {
            if (read.isPresent() && hedgedReads.remove(reader)) {
                reply(reader.client, READ_ANSWER_BYTES, () -> reader.answer.accept(read));
            }
        });
        return relays(
                peersAhead,
                reader.client,
                READ_BYTES,
                (peer, asRelay) ->
                        peer.ask(asRelay, api -> api.read(asRelay, reader.query, reader.minPosition, passOn)));
    }

    private void relayed(int answerBytes, Runnable passOn) {
        replicaThread.post(() -> replica.receivedBesides(answerBytes));
        machine.port().fromClient(answerBytes, () -> apiThread.run(0, Costs.REQUEST, passOn));
    }

    /** Operators, who are not of the population, count with the first co-op. */
    private IncomingAction incoming(Action action, boolean isRepeat) {
        Population population = world.plan().population();
        int coop = action.signer() < population.people() ? population.coopOf((int) action.signer()) : 0;
        return new IncomingAction(
                action.toItem(),
                action.operation().payments(),
                action.signer(),
                coop,
                population.sizeOf(coop),
                isRepeat,
                isRepeat && repeatLog.isOverdue(action.toItem(), 0, machine.nowMillis(), admission),
                0);
    }

    private boolean joins(Waiter waiter) {
        Taken earlier = waiting.get(waiter.action.id());
        if (earlier != null) {
            earlier.waiters.add(waiter);
            acknowledgeIfServing(waiter);
        }
        return earlier != null;
    }

    /** Even a node that will never answer says this, since it keeps the client from turning to another. */
    private void acknowledge(Waiter waiter) {
        waiter.onTaken.ifPresent(arrival -> send(waiter.client, ACKNOWLEDGEMENT_BYTES, arrival));
    }

    private void acknowledgeIfServing(Waiter waiter) {
        if (isServing) {
            acknowledge(waiter);
        }
    }

    private void offer(Waiter waiter, IncomingAction incoming) {
        if (answers(waiter) || joins(waiter)) {
            return;
        }
        replicaThread.charge(Costs.SUBMISSION);
        if (StandInSigner.verifies(waiter.action) && replica.submit(incoming) == Submission.TAKEN) {
            stages.taken(incoming);
            waiting.put(waiter.action.id(), new Taken(waiter));
            acknowledgeIfServing(waiter);
        } else {
            refuse(waiter);
        }
    }

    private void refuse(Waiter waiter) {
        reply(waiter.client, REFUSAL_BYTES, () -> waiter.answer.accept(new ActionStatus.Open()));
    }

    /** A block has been certified. */
    void review() {
        heldReads.removeIf(this::answersRead);
        hedgedReads.removeIf(this::answersRead);
        var settled = new ArrayList<Item>();
        waiting.values().removeIf(taken -> answers(taken.action, taken.waiters) && settled.add(taken.action.toItem()));
        replicaThread.post(() -> settled.forEach(item -> {
            stages.settled(item).ifPresent(machine.timedWaits()::add);
            replica.settle(item);
        }));
    }

    private boolean answers(Waiter waiter) {
        return answers(waiter.action, List.of(waiter));
    }

    private boolean answers(Action action, List<Waiter> waiters) {
        ActionStatus status = machine.ledger().status(action);
        if (status instanceof ActionStatus.Open) {
            return false;
        }
        answer(waiters, status);
        return true;
    }

    private void answer(List<Waiter> waiters, ActionStatus status) {
        waiters.forEach(waiter -> reply(waiter.client, RECEIPT_BYTES, () -> waiter.answer.accept(status)));
    }

    /** A node that is behind holds the read for a while. The answer is empty if that is not enough, or if it is not serving. */
    void read(Client client, Query<?> query, long minPosition, Consumer<Optional<Read>> answer) {
        receive(client, READ_BYTES, () -> {
            var reader =
                    new Reader(client, query, minPosition, machine.actor().nowMicros() + MAX_READ_WAIT_MICROS, answer);
            if (!machine.middleman().ignoresClients()
                    && !relays(relays, client, READ_BYTES, (peer, asRelay) -> relay(reader, peer, asRelay))
                    && !answersRead(reader)) {
                heldReads.add(reader);
            }
        });
    }

    private boolean answersRead(Reader reader) {
        NodeLedger ledger = machine.ledger();
        if (!isServing || !ledger.hasState() || machine.actor().nowMicros() > reader.untilMicros) {
            reply(reader.client, REFUSAL_BYTES, () -> reader.answer.accept(Optional.empty()));
            return true;
        }
        BlockHeader block = ledger.certified();
        if (block.position() < reader.minPosition) {
            return false;
        }
        Optional<Answer> proof = ledger.read(reader.query);
        var read = new Read(proof.map(proved -> proved.anchor().header()).orElse(block), proof);
        reply(reader.client, READ_ANSWER_BYTES, () -> reader.answer.accept(Optional.of(read)));
        return true;
    }

    void shakeHands(Client client, boolean resumes, Runnable done) {
        double workMicros = resumes ? Costs.RESUMED_HANDSHAKE : Costs.FULL_HANDSHAKE;
        Runnable answer = () -> send(client, resumes ? RESUMED_HANDSHAKE_BYTES : FULL_HANDSHAKE_BYTES, done);
        machine.port().fromClient(HELLO_BYTES, () -> handshakeThreads.run(0, workMicros, answer));
    }

    /** Those that have been promised an answer. */
    Stream<Client> waitingClients() {
        return Stream.concat(
                waiting.values().stream()
                        .flatMap(taken -> taken.waiters.stream())
                        .map(Waiter::client),
                Stream.concat(heldReads.stream(), hedgedReads.stream()).map(Reader::client));
    }

    private void receive(Client client, int sizeBytes, Runnable handling) {
        double workMicros = client.isDevice ? Costs.DEVICE_REQUEST : Costs.REQUEST;
        Runnable reading = () -> apiThread.run(0, workMicros, () -> {
            lookAtReplica();
            handling.run();
        });
        machine.port().fromClient(sizeBytes + (client.isDevice ? DEVICE_REQUEST_BYTES : 0), reading);
    }

    private void lookAtReplica() {
        if (machine.actor().nowMicros() >= lookMicros) {
            lookMicros = machine.actor().nowMicros() + LOOK_MICROS;
            admission = replica.admission();
            Progress progress = replica.progress();
            isServing = progress.isCurrent();
            peersAhead = progress.peersAhead();
            // The trickle that a real node then relays is left out.
            relays = progress.mode().isVotingOnly() ? List.of() : progress.relays();
        }
    }

    private void reply(Client client, int sizeBytes, Runnable arrival) {
        if (machine.middleman().answersClients()) {
            send(
                    client,
                    client.isDevice
                            ? sizeBytes + DEVICE_ANSWER_BYTES
                            : client.isRelay ? sizeBytes : (int) (sizeBytes * SHARE_LEFT_BY_DELTAS),
                    arrival);
        }
    }

    private void send(Client client, int sizeBytes, Runnable arrival) {
        machine.port()
                .toClient(
                        sizeBytes,
                        client.isDevice,
                        machine.tripMicros(client),
                        micros -> machine.actor().post(client.actor, micros, ScheduledTask.of(arrival)));
    }
}

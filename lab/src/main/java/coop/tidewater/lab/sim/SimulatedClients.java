package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.crowd.Clients;
import coop.tidewater.lab.crowd.Cue;
import coop.tidewater.lab.crowd.DueRequests;
import coop.tidewater.lab.crowd.NodeApi;
import coop.tidewater.lab.crowd.Reply;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.crowd.Timers;
import coop.tidewater.lab.crowd.Variation;
import coop.tidewater.lab.sim.store.ActionStatus;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One share of the benchmark's own {@link Clients}, on an actor, with the trips to the nodes' APIs and back. */
final class SimulatedClients implements Timers, NodeApi {
    private static final Reply TAKEN = new Reply.Taken();
    private static final Reply REFUSED = new Reply.Failed(new Problem(Problem.Code.OVERLOADED, ""));
    private static final Reply NOT_READY = new Reply.Failed(new Problem(Problem.Code.NOT_READY, ""));
    private static final Reply UNREACHABLE = new Reply.Failed(new Problem(Problem.Code.UNREACHABLE, ""));

    /** A node has said that the action's number is used, and had no receipt for it. */
    record Closure(Action action, ActionStatus.Closed status) {}

    /** An action that a client has the receipt of. */
    record Saved(Action action, long position) {
        /** The account alone does not show a number that lies in one of its pages. */
        Query.OfNumber query() {
            return new Query.OfNumber(action.signer(), action.number());
        }
    }

    private final World world;
    private final Plan plan;
    private final Actor actor;
    private final Stage stage;
    private final DeviceConnections devices;
    private final ClientHistory history;
    private final Clients clients;
    private final Queue<Supplier<Cue>> drawn = new ArrayDeque<>();
    private final DueRequests arrivals;
    private final List<Closure> closures = new ArrayList<>();
    /** Kept only where the ledgers can prove an account, which must then show it. */
    private final Map<Long, Saved> lastSaved = new HashMap<>();

    SimulatedClients(World world, Share share, Actor actor) {
        this.world = world;
        this.plan = world.plan();
        this.actor = actor;
        Hash network = world.genesis().hash();
        var variation = new Variation(plan.client(), plan.seed(), plan.watchedNode(), plan.watchedShare());
        devices = new DeviceConnections(actor, plan.workload().traffic().keptSeconds());
        stage = new Stage(
                world.cast(),
                new PlannedHealth(plan),
                share,
                network,
                new StandInActionSigner(plan, network, world.initialState().erasureOf()),
                variation);
        history = new ClientHistory(world.monitor().findings());
        clients = new Clients(stage, this, this, history);
        arrivals = new DueRequests(stage, 0, (cue, _) -> drawn.add(cue));
        awaitCue();
    }

    Clients model() {
        return clients;
    }

    ClientHistory history() {
        return history;
    }

    long connectionsOpened() {
        return devices.opened();
    }

    List<Closure> closures() {
        return closures;
    }

    @Override
    public double seconds() {
        return Micros.toSeconds(actor.nowMicros() - plan.startMicros());
    }

    @Override
    public void at(double seconds, Runnable task) {
        actor.at(plan.startMicros() + Micros.ofSeconds(seconds) + 1, task);
    }

    @Override
    public void submit(Action action, boolean isRepeat, int node, Listener listener) {
        submit(action, isRepeat, stage.hasDevice(action.signer(), seconds()), node, listener);
    }

    @Override
    public void submitHostile(Action action, int node, Listener listener) {
        submit(action, false, false, node, listener);
    }

    private void submit(Action action, boolean isRepeat, boolean isDevice, int node, Listener listener) {
        var call = new Call(action.signer(), isDevice, node, listener);
        Optional<Runnable> onTaken = plan.client().wantsAcknowledgementOf(action)
                ? Optional.of(() -> listener.hear(TAKEN, node, seconds()))
                : Optional.empty();
        call.send(
                api -> api.submit(call.client, action, isRepeat, onTaken, status -> call.end(replyTo(action, status))));
    }

    /** Whatever the query, it is the reader's account that is proved, and that is checked. */
    @Override
    public void read(long reader, Query<?> query, long minPosition, int node, Listener listener) {
        var call = new Call(reader, stage.hasDevice(reader, seconds()), node, listener);
        Optional<Saved> saved = Optional.ofNullable(lastSaved.get(reader));
        Query<?> proved = saved.<Query<?>>map(Saved::query).orElse(new Query.OfAccount(reader));
        call.send(api -> api.read(call.client, proved, minPosition, answer -> {
            answer.flatMap(SimulatedApi.Read::proof)
                    .ifPresent(proof -> world.monitor().proved(proof, saved));
            call.end(answer.<Reply>map(read -> new Reply.Value(read.block(), false))
                    .orElse(NOT_READY));
        }));
    }

    private void awaitCue() {
        while (drawn.isEmpty()) {
            if (!arrivals.drawNext()) {
                return;
            }
        }
        Cue cue = drawn.remove().get();
        at(cue.due().seconds(), () -> {
            clients.perform(cue);
            awaitCue();
        });
    }

    private Reply replyTo(Action action, ActionStatus status) {
        return switch (status) {
            case ActionStatus.Open _ -> REFUSED;
            case ActionStatus.Receipted(long position, Outcome outcome, BlockHeader block) -> {
                if (plan.isRealistic()) {
                    lastSaved.put(action.signer(), new Saved(action, position));
                }
                yield new Reply.Receipted(position, outcome, block);
            }
            case ActionStatus.Closed closed -> {
                closures.add(new Closure(action, closed));
                yield new Reply.Forgotten(
                        (closed.saysAskAnother() ? GiveUpReason.TOLD_TO_ASK_ANOTHER : GiveUpReason.TOLD_ALREADY_USED)
                                .countName());
            }
        };
    }

    /** One request to one node. */
    private final class Call {
        private final SimulatedApi.Client client;
        private final Machine node;
        private final Listener listener;
        private final Optional<DeviceConnections.Pool> connections;

        Call(long account, boolean isDevice, int nodeId, Listener listener) {
            this.node = world.machines().get(nodeId);
            this.listener = listener;
            int homeNode = world.cast().homeOf((int) account) % plan.nodes();
            client = new SimulatedApi.Client(
                    actor, homeNode, isDevice, () -> listener.hear(UNREACHABLE, nodeId, seconds()));
            connections = isDevice ? Optional.of(devices.between(account, node)) : Optional.empty();
        }

        void send(Consumer<SimulatedApi> request) {
            connections.ifPresentOrElse(pool -> pool.ask(client, request), () -> node.ask(client, request));
        }

        void end(Reply reply) {
            connections.ifPresent(DeviceConnections.Pool::release);
            listener.hear(reply, node.id(), seconds());
        }
    }
}

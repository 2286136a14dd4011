package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A gang falls silent, and then writes a history of its own for each victim: a layer of events for each round, each on the whole layer
 * before. All victims have theirs at the same moment, when one liar that has stayed clean leads them in. So they build on as many forks
 * as there can be before any is proved. The gang helps no round, but claims to back whatever it is asked about.
 *
 * @param layers how many carry payload. An empty one lies below them, and one above
 * @param payloadBytes of each event, as far as an event may carry that
 * @param isCostly whether its items are empty, which convicts it, or else long posts of an account that does not exist
 */
record Hoards(List<Integer> nodes, List<Integer> victims, int layers, int payloadBytes, boolean isCostly)
        implements SimFault {
    private static final long BEAT_MICROS = Micros.ofMillis(100);
    private static final int MAX_SILENT_BEATS = 25;
    private static final int LONGEST_POST_BYTES = 16_000;

    /** More than a run has besides its cast: those of hostile members and of operators. */
    private static final int LATER_ACCOUNTS = 10_000;

    private static final Conditions FAST_LINK = Conditions.TARGET.withLoss(0).withUplink(10_000);

    @Override
    public void begin(World world) {
        var gang = new ArrayList<Accomplice>();
        for (Machine machine : world.machines(nodes)) {
            gang.add(new Accomplice(new SimulatedInsider(world, machine)));
            machine.corrupt(gang.getLast());
        }
        new PoorLink(nodes, FAST_LINK).begin(world);
        strikeAt(world.highestRound() + layers + 4, world, gang, MAX_SILENT_BEATS);
    }

    /** It waits until it has left enough slots empty, since a second event for a slot would give it away. */
    private void strikeAt(long round, World world, List<Accomplice> gang, int beatsLeft) {
        if (gang.getFirst().hasEnded) {
            return;
        }
        if (world.highestRound() < round && beatsLeft > 0) {
            after(BEAT_MICROS, world, () -> strikeAt(round, world, gang, beatsLeft - 1));
            return;
        }
        Insider front = gang.getLast().insider;
        Payload payload = filler(front, nobodyIn(world));
        long bytes = (long) gang.size()
                * layers
                * (payload.sizeBytes() + 32L * front.roster().size());
        long downloadMicros = BEAT_MICROS + Micros.ofSeconds(2.0 * bytes / Pace.TARGET_UPLINK_BYTES_PER_SECOND);
        for (int victim : victims) {
            var hoard = new Hoard(world, gang, front.roster(), victim);
            hoard.write(payload);
            after(downloadMicros, world, hoard::release);
            // A lone liar has nobody to lead the way, and must wait until its burst is forgiven.
            after(
                    downloadMicros + (gang.size() > 1 ? 0 : 10 * BEAT_MICROS),
                    world,
                    () -> hoard.leadInAt(world.highestRound() + 1, 10 * MAX_SILENT_BEATS));
        }
    }

    /** A simulated signature can be forged, so the filler would use up a number of any account that exists. */
    static long nobodyIn(World world) {
        return (long) world.cast().accounts() + LATER_ACCOUNTS;
    }

    private static void after(long micros, World world, Runnable step) {
        world.changeAt(world.interventions().nowMicros() + micros, step);
    }

    private Payload filler(Insider liar, long nobody) {
        int bytes =
                Math.min(payloadBytes, EventLimits.maxPayloadBytes(liar.roster().size()));
        int posts = Math.max(1, Math.ceilDiv(bytes, LONGEST_POST_BYTES));
        Item item = isCostly
                ? new Item(new byte[0])
                : post(liar, nobody, bytes / posts - post(liar, nobody, 0).encodedBytes() - 4);
        return Payload.of(
                Collections.nCopies((int) (bytes / EventLimits.weightBytes(Payload.of(List.of(item)))), item));
    }

    private static Item post(Insider liar, long nobody, int bytes) {
        return StandInSigner.sign(
                        liar.network(), nobody, 0, Operation.Publish.unsalted(0, new byte[Math.max(1, bytes)]))
                .toItem();
    }

    @Override
    public void end(World world) {
        world.machines(nodes).forEach(machine -> machine.corrupt(Middleman.NONE));
        new PoorLink(nodes, FAST_LINK).end(world);
    }

    @Override
    public String toString() {
        return "Lie[nodes=%s, hoards for %s, %d layers of %d bytes%s]"
                .formatted(nodes, victims, layers, payloadBytes, isCostly ? ", costly" : "");
    }

    private static final class Accomplice implements Middleman {
        final Insider insider;
        boolean hasEnded;

        Accomplice(Insider insider) {
            this.insider = insider;
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {}

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (message instanceof Message.AskHeld ask) {
                var all = new BitSet();
                all.set(0, ask.events().size());
                insider.send(peer, new Message.Held(ask.epoch(), ask.firstNumber(), all, all));
            }
        }

        @Override
        public void end() {
            hasEnded = true;
        }
    }

    private final class Hoard {
        private final World world;
        private final List<Accomplice> gang;
        private final Roster roster;
        private final int victim;
        private List<Event> bottom = List.of();
        private List<Event> top = List.of();

        Hoard(World world, List<Accomplice> gang, Roster roster, int victim) {
            this.world = world;
            this.gang = gang;
            this.roster = roster;
            this.victim = victim;
        }

        /** Without its bottom it waits in the victim's buffer, where nobody else can come upon it. */
        void write(Payload payload) {
            graph().ifPresent(graph -> {
                long lowest = Math.max(graph.floor() + 1, graph.highestRound() - 1 - layers);
                bottom = addLayer(writers(), graph, lowest, Payload.EMPTY);
                for (long round = lowest + 1; round < graph.highestRound(); round++) {
                    send(addLayer(writers(), graph, round, payload));
                }
            });
        }

        void release() {
            graph().ifPresent(graph -> {
                send(bottom);
                if (top.stream().allMatch(event -> event.round() < graph.highestRound())) {
                    send(addLayer(writers(), graph, graph.highestRound(), Payload.EMPTY));
                }
            });
        }

        /** Just after the victim's own event of that round, so that all victims build on their hoards in the next. */
        void leadInAt(long round, int triesLeft) {
            graph().ifPresent(graph -> {
                if (world.machines().get(victim).sendMonitor().highestRound() < round && triesLeft > 0) {
                    after(BEAT_MICROS / 10, world, () -> leadInAt(round, triesLeft - 1));
                } else if (top.stream().allMatch(event -> event.round() < graph.highestRound())) {
                    send(addLayer(List.of(gang.getLast()), graph, graph.highestRound(), Payload.EMPTY));
                }
            });
        }

        private List<Accomplice> writers() {
            return gang.subList(0, Math.max(1, gang.size() - 1));
        }

        private Optional<Hashgraph> graph() {
            return world.machines()
                    .get(victim)
                    .process()
                    .filter(process -> process.roster().equals(roster) && !gang.getFirst().hasEnded)
                    .map(process -> process.replica().graph())
                    .filter(graph -> graph.highestRound() > graph.floor() + 1);
        }

        /** Each event has the sources of one that the victim holds, and the layer below. */
        private List<Event> addLayer(List<Accomplice> writers, Hashgraph graph, long round, Payload payload) {
            var byCreator = new TreeMap<Integer, EventRef>();
            top.forEach(below -> byCreator.put(below.creator(), below.ref()));
            graph.eventsOf(round).getFirst().parents().stream()
                    .filter(parent -> parent.round() == round - 1)
                    .forEach(source -> byCreator.merge(
                            source.creator(), source, (own, _) -> own.round() == round - 1 ? own : source));
            var layer = new ArrayList<Event>();
            for (Accomplice writer : writers) {
                int creator = roster.creatorOf(writer.insider.self());
                if (creator >= 0 && roster.equals(writer.insider.roster())) {
                    List<EventRef> parents = byCreator.values().stream()
                            .sorted(Comparator.comparing(parent -> parent.creator() != creator))
                            .toList();
                    layer.add(writer.insider.sign(new Slot(creator, round, 0), parents, victim, payload));
                }
            }
            top = layer;
            return layer;
        }

        private void send(List<Event> layer) {
            layer.forEach(event -> world.machines()
                    .get(roster.seat(event.creator()).id())
                    .port()
                    .send(victim, CompactEvent.whole(event)));
        }
    }
}

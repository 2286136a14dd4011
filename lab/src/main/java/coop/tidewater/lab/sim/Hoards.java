package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A gang writes one line of valid events for each victim, every liar going on from the one before, and shows it to that victim alone.
 * One liar stays clean, to lead the victims into their lines at the end. The gang helps no round, but claims to back whatever it is asked about.
 *
 * @param beats how often each liar adds to each line, a tenth of a second apart
 * @param burst how many events it adds each time
 * @param weight the share of the longest payload that each event carries
 * @param isCostly whether its items are empty, which convicts it, or else proofs that the ledger ignores
 */
record Hoards(List<Integer> nodes, List<Integer> victims, int beats, int burst, double weight, boolean isCostly)
        implements SimFault {
    private static final long BEAT_MICROS = Micros.ofMillis(100);

    @Override
    public void begin(World world) {
        var gang = new ArrayList<Accomplice>();
        for (Machine machine : world.machines(nodes)) {
            gang.add(new Accomplice(new SimulatedInsider(world, machine)));
            machine.corrupt(gang.getLast());
        }
        // By then what the gang sent while it was honest has arrived, and the lines can go on from there.
        long firstMicros = world.interventions().nowMicros() + 2 * BEAT_MICROS;
        for (int victim : victims) {
            world.changeAt(firstMicros, () -> new Line(world, gang, victim).grow(firstMicros, beats));
        }
    }

    @Override
    public void end(World world) {
        world.machines(nodes).forEach(machine -> machine.corrupt(Middleman.NONE));
    }

    @Override
    public String toString() {
        return "Lie[nodes=%s, hoards for %s, %d times %d of weight %.3f%s]"
                .formatted(nodes, victims, beats, burst, weight, isCostly ? ", costly" : "");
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
                insider.send(peer, new Message.Held(ask.epoch(), ask.events(), List.of()));
            }
        }

        @Override
        public void end() {
            hasEnded = true;
        }
    }

    private record Sent(Insider liar, Event event, long micros) {}

    private final class Line {
        private final World world;
        private final List<Accomplice> gang;
        private final int victim;
        private final Map<Integer, EventRef> newest = new HashMap<>();
        private Optional<EventRef> last = Optional.empty();
        private long epoch = -1;

        /** What the victim has not admitted yet, and when it was written. */
        private final Deque<Sent> unadmitted = new ArrayDeque<>();

        Line(World world, List<Accomplice> gang, int victim) {
            this.world = world;
            this.gang = gang;
            this.victim = victim;
        }

        void grow(long nowMicros, int beatsLeft) {
            if (gang.getFirst().hasEnded) {
                return;
            }
            // The last event waits until nobody holds the bursts against a lone liar any more.
            boolean isCover = beatsLeft == 0;
            List<Accomplice> writers =
                    isCover ? List.of(gang.getLast()) : gang.subList(0, Math.max(1, gang.size() - 1));
            world.machines().get(victim).process().ifPresent(process -> {
                if (isHeldUp(process.roster(), process.replica().graph()) && !isCover) {
                    return;
                }
                for (Accomplice writer : writers) {
                    for (int event = 0; event < (isCover ? 1 : burst); event++) {
                        write(
                                writer.insider,
                                process.roster(),
                                process.replica().graph());
                    }
                }
            });
            long nextMicros = nowMicros + (beatsLeft == 1 ? 10 : 1) * BEAT_MICROS;
            if (!isCover) {
                world.changeAt(nextMicros, () -> grow(nextMicros, beatsLeft - 1));
            }
        }

        /** One event that went over a budget would end the line, so the oldest are sent again. */
        private boolean isHeldUp(Roster roster, Hashgraph graph) {
            unadmitted.removeIf(sent -> sent.event.epoch() != roster.epoch()
                    || sent.event.round() < graph.floor()
                    || graph.holds(sent.event.ref()));
            List<Sent> overdue = unadmitted.stream()
                    .filter(sent -> world.interventions().nowMicros() - sent.micros > 5 * BEAT_MICROS)
                    .limit(burst)
                    .toList();
            overdue.forEach(sent -> sent.liar.send(victim, CompactEvent.whole(sent.event)));
            return !overdue.isEmpty();
        }

        /** The gang and one honest witness are too few to end a round, so each event is in that witness's. */
        private void write(Insider liar, Roster roster, Hashgraph graph) {
            int creator = roster.creatorOf(liar.self());
            if (creator < 0 || !roster.equals(liar.roster()) || graph.highestRound() < 0) {
                return;
            }
            if (epoch != roster.epoch()) {
                epoch = roster.epoch();
                newest.clear();
                last = Optional.empty();
            }
            List<Event> round = graph.eventsOf(graph.highestRound());
            Event witness = round.getFirst();
            round.reversed().stream()
                    .filter(event -> event.creator() == creator)
                    .findFirst()
                    .ifPresent(own -> newest.putIfAbsent(creator, own.ref()));
            EventRef before = newest.get(creator);
            int index = before != null && before.round() == witness.round() ? before.index() + 1 : 0;
            if (index > EventLimits.maxIndex(roster.size())
                    || last.stream().anyMatch(top -> top.round() > witness.round())) {
                return;
            }
            var byCreator = new HashMap<Integer, EventRef>();
            last.ifPresent(top -> byCreator.put(top.creator(), top));
            byCreator.put(witness.creator(), witness.ref());
            byCreator.compute(creator, (_, _) -> before);
            List<EventRef> parents = byCreator.values().stream()
                    .sorted(Comparator.comparingInt(parent -> parent.creator() == creator ? -1 : parent.creator()))
                    .toList();
            Payload payload = index < EventLimits.FREE_EVENTS_PER_ROUND ? filler(roster, witness) : Payload.EMPTY;
            Event event = liar.sign(new Slot(creator, witness.round(), index), parents, victim, payload);
            newest.put(creator, event.ref());
            last = Optional.of(event.ref());
            unadmitted.add(new Sent(liar, event, world.interventions().nowMicros()));
            liar.send(victim, CompactEvent.whole(event));
        }

        private Payload filler(Roster roster, Event any) {
            Item item = isCostly
                    ? new Item(new byte[0])
                    : new ForkProof(roster.epoch() + 99, 0, any.signedHeader(), any.signedHeader()).toItem();
            long most = EventLimits.maxPayloadBytes(roster.size()) / EventLimits.weightBytes(Payload.of(List.of(item)));
            return Payload.of(Collections.nCopies((int) (weight * (double) most), item));
        }
    }
}

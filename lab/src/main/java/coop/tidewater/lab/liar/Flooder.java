package coop.tidewater.lab.liar;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Behaves, but also sends its peers far more of one kind of message than any honest node would. */
public final class Flooder implements Middleman {
    private static final int BEAT_MILLIS = 50;
    private static final int MESSAGES_PER_BEAT = 6;
    private static final int ORPHANS_AHEAD_ROUNDS = 45;
    private static final int MAX_REMEMBERED = 100;

    public enum Kind {
        /** Well-signed events on parents that do not exist, in slots that its replica has not reached. */
        ORPHANS,
        PULLS,
        /** Batches of actions that are ordered already, some of them twice. */
        BATCHES,
        /** Statuses that claim rounds, blocks and tips which do not exist, and echoes of statuses never sent. */
        STATUSES,
        VOUCHES,
        /** Whatever might get an honest node convicted: forged events in its name, proofs, and actions to carry. */
        SLANDER
    }

    private final Insider insider;
    private final Kind kind;
    private final RandomGenerator random;
    private final List<Event> seen = new ArrayList<>();
    private final List<Item> items = new ArrayList<>();
    private long beatMillis;
    private long orphansMade;

    public Flooder(Insider insider, Kind kind) {
        this.insider = insider;
        this.kind = kind;
        this.random = insider.random();
    }

    @Override
    public void logged(Event event) {
        remember(seen, event);
        event.payload().items().stream().limit(1).forEach(item -> remember(items, item));
    }

    private static <T> void remember(List<T> memory, T news) {
        memory.add(news);
        if (memory.size() > MAX_REMEMBERED) {
            memory.removeFirst();
        }
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, message);
        long now = insider.clock().nowMillis();
        boolean isSeated = insider.roster().creatorOf(insider.self()) >= 0;
        if (now >= beatMillis
                && isSeated
                && !items.isEmpty()
                && seen.getFirst().epoch() == insider.roster().epoch()) {
            beatMillis = now + BEAT_MILLIS;
            for (int sent = 0; sent < MESSAGES_PER_BEAT; sent++) {
                insider.sendToAll(invent(seen.getLast()));
            }
        }
    }

    private Message invent(Event newest) {
        return switch (kind) {
            case ORPHANS -> CompactEvent.bare(orphan(newest));
            case PULLS ->
                new Message.Pull(
                        newest.epoch(),
                        seen.stream().map(Event::ref).map(EventRequest::exactly).toList());
            case BATCHES ->
                new Message.ForwardBatch(random.nextInt(1000), List.of(any(items), any(items), items.getLast()), false);
            case STATUSES -> random.nextBoolean() ? new Message.Echo(Long.MAX_VALUE) : status(newest);
            case VOUCHES ->
                Vouch.of(newest.epoch(), seen.stream().map(Event::ref).toList());
            case SLANDER -> slander(any(seen));
        };
    }

    private Event orphan(Event newest) {
        int self = insider.roster().creatorOf(insider.self());
        long round = newest.round() + ORPHANS_AHEAD_ROUNDS + orphansMade++ % ORPHANS_AHEAD_ROUNDS;
        var parents = new ArrayList<>(List.of(new EventRef(Slot.pack(self, round - 1, 0), Hash.ZERO)));
        IntStream.range(0, insider.roster().size())
                .filter(creator -> creator != self)
                .forEach(creator -> parents.add(new EventRef(Slot.pack(creator, round - 1, 0), Hash.ZERO)));
        return insider.sign(new Slot(self, round, 0), parents, 0, Payload.EMPTY);
    }

    private Message status(Event newest) {
        long round = newest.round() + random.nextInt(200);
        long[] tips = IntStream.range(0, insider.roster().size())
                .mapToLong(creator -> Slot.pack(creator, round, 0))
                .toArray();
        var epoch = new EpochId(
                Math.max(0, newest.epoch() + random.nextInt(-1, 2)),
                newest.epochId().hash());
        return new Message.Status(
                epoch,
                random.nextInt(1 << 20),
                round,
                tips,
                Optional.of(any(seen).signedHeader()),
                Message.Listening.YES,
                Message.Witness.YES,
                0);
    }

    private Message slander(Event victim) {
        Event forged = insider.isOwn(victim.ref())
                ? victim
                : insider.sign(victim.slot(), victim.parents(), victim.timeMillis() + 1, victim.payload());
        var proof = new ForkProof(victim.signedHeader(), (random.nextBoolean() ? forged : any(seen)).signedHeader());
        return switch (random.nextInt(5)) {
            case 0 -> CompactEvent.whole(forged);
            case 1 -> new Message.ForkAlert(proof);
            case 2 -> new Message.ForwardBatch(0, List.of(proof.toItem()), false);
            case 3 -> new Message.ForkAlert(ownForkBlamedOn(victim));
            default -> new Message.ForwardBatch(0, List.of(any(items), Forger.withBadSignature(any(items))), false);
        };
    }

    /** Both signatures are good, but they are not the victim's. */
    private ForkProof ownForkBlamedOn(Event victim) {
        var slot = new Slot(insider.roster().creatorOf(insider.self()), victim.round(), 0);
        return new ForkProof(
                victim.epoch(),
                insider.isOwn(victim.ref()) ? insider.roster().size() : victim.creator(),
                insider.sign(slot, List.of(), 0, Payload.EMPTY).signedHeader(),
                insider.sign(slot, List.of(), 1, Payload.EMPTY).signedHeader());
    }

    private <T> T any(List<T> memory) {
        return memory.get(random.nextInt(memory.size()));
    }
}

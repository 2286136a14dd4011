package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.SAVED_SECONDS;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Message.ForwardBatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** Items that this node carries once, in its next event, with no further duty: its own holds and proofs of forks, and then peers' batches. */
public final class ForwardedActions {
    private final Peers peers;
    private final Effects effects;
    private final Clock clock;
    private final Counters counters;
    private final Uplink uplink;
    private final SeenCache seen;
    private final LinkedHashSet<Item> own = new LinkedHashSet<>();
    private final LinkedHashSet<Item> items = new LinkedHashSet<>();

    /** Those of them that need no carrying if another node's event has them first. */
    private final Set<Item> dispensable = new HashSet<>();

    private final IdentityHashMap<ForwardBatch, Peer> senders = new IdentityHashMap<>();

    /** By peer. Until then its batches are declined unseen, so that asking more often wins no more room. */
    private final Map<Integer, Long> declinedUntilMillis = new HashMap<>();

    private final Map<Integer, TokenBucket> repeats = new HashMap<>();

    /** Of the items held, and of those whose signatures are being checked. */
    private long sizeBytes;

    ForwardedActions(Peers peers, Effects effects, Clock clock, Counters counters, Uplink uplink, SeenCache seen) {
        this.seen = seen;
        this.peers = peers;
        this.effects = effects;
        this.clock = clock;
        this.counters = counters;
        this.uplink = uplink;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Whether the item is neither here nor in the graph. */
    boolean isNew(Item item) {
        return !seen.contain(item) && !items.contains(item);
    }

    /** A bad signature in its event would have this node suspended, so it takes nobody's word for a batch. */
    public void receive(int peer, ForwardBatch offered, boolean isCreating) {
        ForwardBatch batch = offered.insists()
                ? offered
                : new ForwardBatch(
                        offered.number(),
                        offered.items().stream().filter(this::isNew).toList(),
                        false);
        counters.add(Mark.ITEMS_MERGED, offered.items().size() - batch.items().size());
        if (batch.items().isEmpty()) {
            return;
        }
        long now = clock.nowMillis();
        boolean isHeard = now >= declinedUntilMillis.getOrDefault(peer, 0L)
                && !peers.reputation().isSuspect(peer, Role.SENDER);
        if (isHeard
                && isCreating
                && sizeBytes < uplink.hospitableBytes()
                && batch.sizeBytes() <= ForwardBatch.FULL_BYTES + 2L * Item.MAX_BYTES
                && mayRepeat(peer, batch)) {
            sizeBytes += batch.sizeBytes();
            senders.put(batch, peers.get(peer));
            effects.screen(batch);
        } else {
            if (isHeard) {
                declinedUntilMillis.put(peer, now + uplink.eventMillis());
            }
            counters.add(Mark.FORWARDS_DECLINED);
            peers.send(peer, new Message.Declined(batch.number()));
        }
    }

    /** What was in an event already needs carrying again only if that event was lost, so it gets only a small part of the link. */
    private boolean mayRepeat(int peer, ForwardBatch batch) {
        long bytes = batch.items().stream()
                .filter(item -> !isNew(item))
                .mapToLong(Item::encodedBytes)
                .sum();
        double perSecond = uplink.repeatBytesPerSecond();
        return bytes == 0
                || repeats.computeIfAbsent(peer, _ -> new TokenBucket())
                        .take((double) bytes, clock.nowMillis(), perSecond, SAVED_SECONDS * perSecond);
    }

    public void screened(ForwardBatch batch, List<Item> wellSigned) {
        sizeBytes -= batch.sizeBytes();
        // Another copy may have left in an event while this one was being checked.
        for (Item item : wellSigned) {
            if (batch.insists()) {
                add(item);
            } else if (isNew(item)) {
                add(item);
                dispensable.add(item);
            }
        }
        Peer sender = senders.remove(batch);
        if (sender != null && wellSigned.size() < batch.items().size()) {
            peers.reputation()
                    .report(sender.id, Offence.BAD_SIGNATURE, batch.items().size());
            counters.add(Mark.FORWARDS_SPOILED);
        }
    }

    public void addOwn(Item item) {
        sizeBytes += own.add(item) ? item.encodedBytes() : 0;
    }

    private void add(Item item) {
        dispensable.remove(item);
        sizeBytes += items.add(item) ? item.encodedBytes() : 0;
    }

    /** Moves items until they reach {@code enoughBytes}, but never more than {@code maxBytes}. Returns their size. */
    long unload(Set<Item> payload, long enoughBytes, long maxBytes) {
        long bytes = 0;
        while (!inTurn().isEmpty()
                && bytes < enoughBytes
                && bytes + inTurn().getFirst().encodedBytes() <= maxBytes) {
            Item next = inTurn().removeFirst();
            sizeBytes -= next.encodedBytes();
            if (dispensable.remove(next) && seen.contain(next)) {
                counters.add(Mark.ITEMS_MERGED);
            } else {
                bytes += next.encodedBytes();
                payload.add(next);
            }
        }
        return bytes;
    }

    private SequencedSet<Item> inTurn() {
        return own.isEmpty() ? items : own;
    }
}

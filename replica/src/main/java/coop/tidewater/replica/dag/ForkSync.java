package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches the forks that peers have built on. It asks a peer whose own event is held up what it claims, and then for those events,
 * lowest first. Each peer has one question open at a time, so hundreds of them can fill the link without anything being sent twice.
 */
public final class ForkSync {
    /** A page that came whole is followed by one this many times as long. */
    private static final int GROWTH = 4;

    private static final class Source {
        /** The forkers whose events it has told of. */
        final BitSet told = new BitSet();

        boolean hasAnswered;
        List<EventRef> wanted = List.of();
        int pageEvents = Message.Pull.MAX_WANTS;
        boolean isAwaited;
        long dueMillis;
    }

    private record Asked(long firstMillis, int times) {}

    private final Roster roster;
    private final Tips tips;
    private final EventBuffer buffer;
    private final ForkDetector forks;
    private final Peers peers;
    private final Clock clock;
    private final Map<Integer, Source> sources = new HashMap<>();
    private final Map<EventRef, Asked> asked = new HashMap<>();

    public ForkSync(Roster roster, Tips tips, EventBuffer buffer, ForkDetector forks, Peers peers, Clock clock) {
        this.roster = roster;
        this.tips = tips;
        this.buffer = buffer;
        this.forks = forks;
        this.peers = peers;
        this.clock = clock;
    }

    /** An answer does not outlive its link. */
    public void connected(int peer) {
        sources.remove(peer);
    }

    /** @param mayPull whether peers still hold the rounds that this node lacks */
    public void review(boolean mayPull) {
        asked.keySet().removeIf(event -> !buffer.lacks(event));
        if (!mayPull || buffer.barred().isEmpty()) {
            return;
        }
        for (Peer peer : peers.seated()) {
            int creator = roster.creatorOf(peer.id);
            if (buffer.holdsUp(creator) && !tips.isForker(creator)) {
                Source source = sources.computeIfAbsent(peer.id, _ -> new Source());
                if (clock.nowMillis() >= source.dueMillis) {
                    ask(peer.id, source);
                }
            }
        }
    }

    /** Whether the peer has told of all forkers, and claims nothing in that slot. */
    boolean disclaims(int peer, long packedSlot) {
        return sources.get(peer) instanceof Source source
                && source.hasAnswered
                && buffer.permits().claimOf(peer, packedSlot) == null;
    }

    private void ask(int peer, Source source) {
        // It may have built on more since it was last asked.
        if (!hasMoreToGive(peer, source)) {
            source.told.clear();
        }
        // Its bare events can be completed only from all its claims.
        source.wanted = untold(source).isEmpty() ? nextPage(peer, source.pageEvents) : List.of();
        source.isAwaited = true;
        source.dueMillis = clock.nowMillis() + STALL_MILLIS;
        peers.send(peer, new Message.AskForks(roster.epoch(), (BitSet) source.told.clone(), source.wanted));
    }

    private boolean hasMoreToGive(int peer, Source source) {
        return !untold(source).isEmpty()
                || buffer.permits().claimsOf(peer).stream().anyMatch(buffer::lacks);
    }

    private BitSet untold(Source source) {
        BitSet forkers = tips.forkers();
        forkers.andNot(source.told);
        return forkers;
    }

    private List<EventRef> nextPage(int peer, int most) {
        var page = new ArrayList<EventRef>();
        for (EventRef event : buffer.permits().claimsOf(peer)) {
            if (page.size() < most && buffer.lacks(event) && mayAskFor(event)) {
                page.add(event);
            }
        }
        return page;
    }

    /** Many may claim one event. Those that are asked first may be lying, so the number that are asked doubles as time passes. */
    private boolean mayAskFor(EventRef event) {
        Asked before = asked.getOrDefault(event, new Asked(clock.nowMillis(), 0));
        boolean mayAsk = before.times + 1 <= Math.pow(2, 2.0 * (clock.nowMillis() - before.firstMillis) / LATE_MILLIS);
        asked.put(event, new Asked(before.firstMillis, before.times + (mayAsk ? 1 : 0)));
        return mayAsk;
    }

    public void receive(int peer, Message.Forks answer) {
        Source source = sources.get(peer);
        if (source == null
                || !source.isAwaited
                || answer.epoch() != roster.epoch()
                || !peers.get(peer).holdsItsSeatIn(roster)) {
            return;
        }
        int untoldBefore = untold(source).cardinality();
        buffer.permits().claimed(peer, answer.claims());
        source.told.or(answer.forkers());
        forks.showSome(peer, untold(source));
        List<EventRef> unsent = source.wanted.stream().filter(buffer::lacks).toList();
        unsent.forEach(event -> asked.computeIfPresent(event, (_, was) -> new Asked(was.firstMillis, was.times - 1)));
        int came = source.wanted.size() - unsent.size();
        if (came > 0) {
            source.pageEvents = Math.min(unsent.isEmpty() ? GROWTH * came : came + 1, Message.Pull.MAX_WANTS);
        }
        source.isAwaited = false;
        source.hasAnswered = untold(source).isEmpty();
        source.dueMillis = clock.nowMillis() + LATE_MILLIS / 2;
        if ((came > 0 || untold(source).cardinality() < untoldBefore) && hasMoreToGive(peer, source)) {
            ask(peer, source);
        }
    }
}

package coop.tidewater.node.signatures;

import static coop.tidewater.replica.Tuning.BLOCKS_AHEAD;
import static coop.tidewater.replica.Tuning.HORIZON_ROUNDS;

import coop.tidewater.hashgraph.Lottery;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks peers' low tickets and certificates on their way to the replica, which then finds them among the {@link GoodPairings}. Only such
 * a message goes by this thread, with whatever its sender says meanwhile. Speed only: the replica still asks about each, and judges its sender.
 *
 * <p>Liars add little work. Only what the replica might take is checked, of which each slot and height has one that is genuine.
 */
public final class PairingsAhead implements Mesh.Listener {
    /** For so long, a forger's messages are left to the replica, whose limits come before its checks. */
    private static final int FORGER_MILLIS = 60_000;

    private final Mesh.Listener replica;
    private final Supplier<Optional<Progress>> progress;
    private final GoodPairings pairings;
    private final Executor thread;
    private final Clock clock;

    /** By peer, how many of its messages this thread has yet to pass on. */
    private final Map<Integer, Integer> underWay = new ConcurrentHashMap<>();

    private volatile Committee committee;

    // These two are the thread's.
    private final Map<Integer, Long> forgedMillis = new HashMap<>();
    private final NavigableMap<Long, Message.Certified> goodByHeight = new TreeMap<>();

    /** @param thread runs tasks in order. The links bound what each peer has under way */
    public PairingsAhead(
            Mesh.Listener replica,
            Supplier<Optional<Progress>> progress,
            Committee committee,
            GoodPairings pairings,
            Executor thread,
            Clock clock) {
        this.replica = replica;
        this.progress = progress;
        this.committee = committee;
        this.pairings = pairings;
        this.thread = thread;
        this.clock = clock;
    }

    public void follow(Committee next) {
        committee = next;
    }

    @Override
    public void connected(int peer, PublicKey key) {
        passOn(peer, () -> replica.connected(peer, key));
    }

    @Override
    public void disconnected(int peer) {
        passOn(peer, () -> replica.disconnected(peer));
    }

    @Override
    public void received(int peer, Message message, Runnable handled) {
        Committee now = committee;
        switch (message) {
            case CompactEvent event
            when needsACheck(event, now) ->
                detour(peer, () -> {
                    check(peer, () -> hasAGenuineTicket(event, now));
                    replica.received(peer, event, handled);
                });
            case Message.Certified certified
            when needsACheck(certified, now) ->
                detour(peer, () -> replica.received(peer, checked(peer, certified, now), handled));
            default -> passOn(peer, () -> replica.received(peer, message, handled));
        }
    }

    private void passOn(int peer, Runnable news) {
        if (underWay.containsKey(peer)) {
            detour(peer, news);
        } else {
            news.run();
        }
    }

    private void detour(int peer, Runnable news) {
        underWay.merge(peer, 1, Integer::sum);
        thread.execute(() -> {
            news.run();
            underWay.computeIfPresent(peer, (_, count) -> count == 1 ? null : count - 1);
        });
    }

    private boolean needsACheck(CompactEvent event, Committee now) {
        Roster roster = now.roster();
        long round = event.ref().round();
        return Lottery.hasLowTicket(event.signed().header(), roster.size())
                && event.epochId().equals(now.id())
                && event.ref().creator() < roster.size()
                && event.isKnownToBeSignedBy(roster.seat(event.ref().creator()).nodeKey())
                && progressIn(now)
                        .filter(at -> round >= at.decidedRound() - Rules.MAX_STANDARD_DEPTH
                                && round <= Math.max(at.round(), at.decidedRound()) + HORIZON_ROUNDS)
                        .isPresent();
    }

    private boolean needsACheck(Message.Certified certified, Committee now) {
        BlockHeader header = certified.block().header();
        return header.epoch() == now.id().number()
                && certified.block().certificate().hasSupermajorityOf(now.roster())
                && progressIn(now)
                        .filter(at -> header.height() > at.certifiedHeight()
                                && header.height() <= at.certifiedHeight() + BLOCKS_AHEAD)
                        .isPresent();
    }

    private Optional<Progress> progressIn(Committee now) {
        return progress.get().filter(at -> at.epoch() == now.id().number());
    }

    private boolean hasAGenuineTicket(CompactEvent event, Committee now) {
        return pairings.holds(
                List.of(now.roster().seat(event.ref().creator())),
                DrawTicket.message(now.id(), event.ref().round()),
                event.signed().header().ticket().orElseThrow().signature());
    }

    /** Some ten collectors each send their own sum, and the replica may read any of them first. So the checked one stands in for the others. */
    private Message.Certified checked(int peer, Message.Certified certified, Committee now) {
        BlockHeader header = certified.block().header();
        if (goodByHeight.get(header.height()) instanceof Message.Certified good) {
            return good.block().header().equals(header) ? good : certified;
        }
        Certificate sum = certified.block().certificate();
        BooleanSupplier holds = () -> pairings.holds(
                sum.signers().stream().mapToObj(now.roster()::seat).toList(),
                now.shareMessage(header),
                sum.aggregate());
        if (check(peer, holds)) {
            goodByHeight.put(header.height(), certified);
            goodByHeight.headMap(header.height() - BLOCKS_AHEAD).clear();
        }
        return certified;
    }

    /** False also if it was not made. */
    private boolean check(int sender, BooleanSupplier holds) {
        if (forgedMillis.get(sender) instanceof Long millis && clock.nowMillis() - millis < FORGER_MILLIS) {
            return false;
        }
        boolean isGood = holds.getAsBoolean();
        if (!isGood) {
            forgedMillis.put(sender, clock.nowMillis());
        }
        return isGood;
    }
}

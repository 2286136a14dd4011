package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.NEEDED_SPARE_SHARE;
import static coop.tidewater.replica.Tuning.SPARE_LINKS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Quorum;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.peers.SendQueue.Lane;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.EventRequest.Kind;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends peers the events that they ask for, as far as their quotas and the link allow. */
public final class EventServer {
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final EventBuffer buffer;
    private final Certifier certifier;
    private final Peers peers;
    private final SendQueue sendQueue;
    private final Counters counters;
    private final Relays relays;
    private final ServeQuota quota;
    private final Recipients recipients;

    public EventServer(
            Hashgraph graph,
            Tips tips,
            EventBuffer buffer,
            Certifier certifier,
            Peers peers,
            SendQueue sendQueue,
            Clock clock,
            Counters counters) {
        this.roster = certifier.roster();
        this.graph = graph;
        this.tips = tips;
        this.buffer = buffer;
        this.certifier = certifier;
        this.peers = peers;
        this.sendQueue = sendQueue;
        this.counters = counters;
        this.relays = new Relays(roster.size(), clock);
        this.quota = new ServeQuota(roster.size(), sendQueue.link(), clock);
        this.recipients = new Recipients(sendQueue.link(), clock);
    }

    Relays relays() {
        return relays;
    }

    public ServeQuota quota() {
        return quota;
    }

    void admitted(Event event) {
        if (event.round() > certifier.certifiedRound() && !tips.isForker(event.creator())) {
            quota.sawPayload(event.creator(), event.payload().sizeBytes());
            for (int peer : relays.listenersOf(event.creator())) {
                passOn(peer, event);
            }
        }
    }

    /** Sends an event that the peer has not named, unless others can spare this node that. */
    boolean passOn(int peer, Event event) {
        return toAskInstead(peer, event.ref(), false).isEmpty() && send(peer, event, Kind.AFTER);
    }

    public void serve(int peer, Message.Pull pull) {
        serve(peer, pull, false);
    }

    /** It is the referrer who answers for the event, so here one that still waits for its parents is sent too. */
    public void serve(int peer, Message.ReferredPull referred) {
        serve(peer, referred.pull(), true);
    }

    private void serve(int peer, Message.Pull pull, boolean isReferred) {
        if (pull.epoch() != roster.epoch() || tips.isOnlooker(peer)) {
            return;
        }
        var referrals = new ArrayList<Message.Referral>();
        for (EventRequest request : pull.wants()) {
            if (Slot.creatorOf(request.packedSlot()) >= roster.size() || !serve(peer, request, isReferred, referrals)) {
                break;
            }
        }
        var answer = new Message.Referrals(roster.epoch(), referrals);
        if (!referrals.isEmpty() && quota.take(peer, answer.sizeBytes(), false)) {
            peers.send(peer, answer);
            counters.add(Mark.PULLS_REFERRED, referrals.size());
        }
    }

    /** False once the peer may have no more. */
    private boolean serve(int peer, EventRequest request, boolean isReferred, List<Message.Referral> referrals) {
        Event event = request.isExact() ? graph.find(request.ref()) : graph.first(request.packedSlot());
        if (request.kind() == Kind.AFTER) {
            relays.lease(Slot.creatorOf(request.packedSlot()), peer);
        } else if (request.kind() == Kind.BEFORE) {
            serveChainBefore(peer, graph.find(request.ref()));
        } else if (event != null && request.isMetBy(event.ref())) {
            List<Integer> others = isReferred ? List.of() : toAskInstead(peer, event.ref(), request.isExact());
            return others.isEmpty()
                    ? send(peer, event, request.kind())
                    : referrals.add(new Message.Referral(event.ref(), request.isExact(), others));
        } else if (isReferred && buffer.waiting(request) instanceof CompactEvent waiting) {
            return waiting.wholeEvent() instanceof Event whole
                    ? send(peer, whole, request.kind())
                    : send(peer, waiting.ref(), waiting, Kind.ANY);
        }
        return true;
    }

    private void serveChainBefore(int peer, @Nullable Event newest) {
        for (Event event : EventRequest.chainBefore(newest, graph)) {
            if (!passOn(peer, event)) {
                return;
            }
        }
    }

    private boolean send(int peer, Event event, Kind asked) {
        Message message = switch (asked) {
            case EXACTLY -> CompactEvent.whole(event);
            case PARENTS -> Message.Parents.of(event);
            default -> CompactEvent.bare(event);
        };
        return send(peer, event.ref(), message, asked);
    }

    /** None if this node should send the event itself. */
    private List<Integer> toAskInstead(int peer, EventRef event, boolean isWhole) {
        boolean isBusy = recipients.isLinkFull() || (canWait(peer, event) && isLaneFull(peer));
        return isBusy ? recipients.of(event, isWhole) : List.of();
    }

    /** An event of a round that is long certified holds up only the one who asks. A late round may be waiting for a voter that lacks a hoard. */
    private boolean canWait(int peer, EventRef event) {
        return event.round() < certifier.certifiedRound() - 1
                && (tips.roundAgeMillis() <= LATE_MILLIS || !peers.quorum().isVoter(peer));
    }

    /** A node that has dropped out is back sooner than any that has just started, so a crowd of those must not take its place. */
    private Lane laneOf(int peer) {
        return peers.get(peer).hasPushed() ? Lane.OLD_EVENTS : Lane.RETURNS;
    }

    /** A node that is voting only leaves old events to others. */
    private boolean isLaneFull(int peer) {
        return certifier.mode().isVotingOnly()
                || sendQueue.waitingBytes(laneOf(peer)) > sendQueue.spareBytesPerSecond() * SWEEP_MILLIS / 1000;
    }

    private boolean send(int peer, EventRef event, Message message, Kind asked) {
        boolean canWait = canWait(peer, event);
        if ((canWait && isLaneFull(peer))
                || !peers.isConnected(peer)
                || !quota.take(peer, message.sizeBytes(), asked == Kind.AFTER)) {
            return false;
        }
        if (canWait) {
            sendQueue.sendLater(laneOf(peer), peer, message);
        } else {
            peers.send(peer, message);
            recipients.sent(peer, event, asked == Kind.EXACTLY || asked == Kind.PARENTS, message.sizeBytes());
        }
        counters.add(Mark.EVENTS_SERVED);
        return true;
    }

    void sweep() {
        Quorum quorum = peers.quorum();
        // With too few voters for a round, it is those who catch up that everybody waits for.
        boolean isPressed = !quorum.hasSpareSeats() && quorum.voters() >= roster.supermajority();
        sendQueue.limitSpareShareTo(isPressed ? Math.max(NEEDED_SPARE_SHARE, SPARE_LINKS / quorum.voters()) : 1);
        quota.sweep();
        recipients.forgetBelow(graph.floor());
    }
}

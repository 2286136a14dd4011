package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;

import coop.tidewater.hashgraph.Lottery;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.EventHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Signer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** One epoch's tickets: this node's own, which are signed ahead on another thread, and the check of its peers'. */
public final class DrawTickets {
    private final Committee committee;
    private final Signer signer;
    private final Effects effects;
    private final Counters counters;
    private final NavigableMap<Long, DrawTicket> ownByRound = new TreeMap<>();

    /** A slot has only one genuine ticket, so its forks and copies cost no further check. */
    private final NavigableMap<Slot, DrawTicket> genuine = new TreeMap<>();

    private long askedRound = -1;

    public DrawTickets(Committee committee, Signer signer, Effects effects, Counters counters) {
        this.committee = committee;
        this.signer = signer;
        this.effects = effects;
        this.counters = counters;
    }

    /** Has this node's tickets signed for the next few rounds. */
    public void prepareFrom(long round) {
        for (long next = Math.max(askedRound + 1, round); next <= round + FRESH_ROUNDS; next++) {
            effects.signTicket(committee.id(), next);
            askedRound = next;
        }
    }

    public void signed(EpochId epoch, long round, DrawTicket ticket) {
        if (epoch.equals(committee.id())) {
            ownByRound.put(round, ticket);
        }
    }

    /** Empty just after a jump. No event waits for its ticket: it only cannot win. */
    public Optional<DrawTicket> ownOf(long round) {
        return Optional.ofNullable(ownByRound.get(round));
    }

    public boolean isOwnLow(long round) {
        return ownByRound.get(round) instanceof DrawTicket own
                && Lottery.isLow(own, committee.roster().size());
    }

    /** False if the event has a low ticket that is forged. */
    public boolean isSound(EventHeader event) {
        if (!Lottery.hasLowTicket(event, committee.roster().size())) {
            return true;
        }
        DrawTicket ticket = event.ticket().orElseThrow();
        var slot = new Slot(event.slot().creator(), event.slot().round(), 0);
        return ticket.equals(genuine.computeIfAbsent(slot, _ -> isGenuine(ticket, slot) ? ticket : null));
    }

    private boolean isGenuine(DrawTicket ticket, Slot slot) {
        boolean isGenuine = signer.isBlockSignedBy(
                List.of(committee.roster().seat(slot.creator())),
                DrawTicket.message(committee.id(), slot.round()),
                ticket.signature());
        counters.add(Mark.TICKETS_CHECKED);
        counters.add(Mark.TICKETS_FORGED, isGenuine ? 0 : 1);
        return isGenuine;
    }

    public void forgetBelow(long floor) {
        ownByRound.headMap(floor).clear();
        genuine.headMap(new Slot(0, floor, 0)).clear();
    }
}

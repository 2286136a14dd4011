package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.TicketVerifier;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Signer;
import java.util.List;
import java.util.Optional;

/** Makes and checks one epoch's tickets, with the keys that sign blocks. While elections end on time it is idle. */
public record DrawTickets(Committee committee, Signer signer, Counters counters) implements TicketVerifier {
    /** What this node's event in that slot must carry. */
    public Optional<DrawTicket> forOwnEvent(Slot slot, Hashgraph graph) {
        if (!graph.needsTicket(slot)) {
            return Optional.empty();
        }
        counters.add(Mark.TICKETS_MADE);
        return Optional.of(new DrawTicket(signer.signBlock(DrawTicket.message(committee.id(), slot.round()))));
    }

    @Override
    public boolean isGenuine(int creator, long round, DrawTicket ticket) {
        boolean isGenuine = signer.isBlockSignedBy(
                List.of(committee.roster().seat(creator)),
                DrawTicket.message(committee.id(), round),
                ticket.signature());
        counters.add(isGenuine ? Mark.TICKETS_DRAWN : Mark.TICKETS_FORGED);
        return isGenuine;
    }
}

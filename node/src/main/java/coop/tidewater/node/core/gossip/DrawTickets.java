package coop.tidewater.node.core.gossip;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.TicketVerifier;
import coop.tidewater.node.core.edge.Notary;
import coop.tidewater.node.core.edge.Tally;
import coop.tidewater.node.core.edge.Tally.Mark;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;
import java.util.Optional;

/** Makes and checks one epoch's tickets, with the keys that sign blocks. While elections end on time it is idle. */
record DrawTickets(Hash network, Roster roster, Notary notary, Tally tally) implements TicketVerifier {
    /** What this node's event in that slot must carry. */
    Optional<DrawTicket> forOwnEvent(Slot slot, Hashgraph graph) {
        if (!graph.needsTicket(slot)) {
            return Optional.empty();
        }
        tally.add(Mark.TICKETS_MADE);
        return Optional.of(new DrawTicket(notary.signBlock(DrawTicket.message(network, roster, slot.round()))));
    }

    @Override
    public boolean isGenuine(int creator, long round, DrawTicket ticket) {
        boolean isGenuine = notary.isBlockSignedBy(
                List.of(roster.seat(creator)), DrawTicket.message(network, roster, round), ticket.signature());
        tally.add(isGenuine ? Mark.TICKETS_DRAWN : Mark.TICKETS_FORGED);
        return isGenuine;
    }
}

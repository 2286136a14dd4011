package coop.tidewater.node.runtime;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import org.jspecify.annotations.Nullable;

/** Where the peers are now: by this node's own ledger, or by a newer record that one of them has proved. */
public final class PeerAddresses {
    private record Proved(long height, Governance governance) {}

    private final Ledger ledger;
    private volatile @Nullable Proved proved;

    public PeerAddresses(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Only the replica's thread calls this. */
    void learn(long height, Governance governance) {
        Proved known = proved;
        if (known == null || height > known.height) {
            proved = new Proved(height, governance);
        }
    }

    public String of(Seat seat) {
        Proved known = proved;
        if (known != null && known.height > ledger.certified().header().height()) {
            return known.governance.addressOf(successorOf(seat, known.governance.roster()));
        }
        try {
            return ledger.governance().addressOf(seat);
        } catch (NotHeldException noStateYet) {
            return seat.address();
        }
    }

    /** New keys come with a seat of their own, at any address. A seat that this node's ledger lacks may be newer than that roster. */
    private Seat successorOf(Seat seat, Roster later) {
        int creator = later.creatorOf(seat.id());
        try {
            return creator >= 0 && ledger.governance().roster().seats().contains(seat) ? later.seat(creator) : seat;
        } catch (NotHeldException noStateYet) {
            return seat;
        }
    }
}

package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.RECENT_LAG_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peers;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Shows a node with too few links to ask a supermajority that its ledger is current all the same. A block that orders one of its
 * events was certified after it sent that event, so a ledger with that block holds all that was certified before. For one epoch.
 */
public final class IndirectReach {
    private record Sending(long millis, int links) {}

    private final Certifier certifier;
    private final Peers peers;
    private final Clock clock;
    private final long epoch;
    private final Map<EventRef, Sending> unordered = new HashMap<>();
    private final NavigableMap<Long, Sending> byOrderedRound = new TreeMap<>();

    public IndirectReach(Certifier certifier, Peers peers, Clock clock) {
        this.certifier = certifier;
        this.peers = peers;
        this.clock = clock;
        this.epoch = certifier.roster().epoch();
    }

    public void published(EventRef own) {
        unordered.values().removeIf(this::isOutdated);
        byOrderedRound.values().removeIf(this::isOutdated);
        if (!peers.reachSupermajority()) {
            unordered.put(own, new Sending(clock.nowMillis(), peers.seated().size()));
        }
    }

    public void ordered(EventRef own, long round) {
        if (unordered.remove(own) instanceof Sending sending) {
            byOrderedRound.put(round, sending);
        }
    }

    public boolean isProved() {
        Map.Entry<Long, Sending> newest = byOrderedRound.floorEntry(certifier.ledgerRound());
        return newest != null && certifier.roster().epoch() == epoch && !isOutdated(newest.getValue());
    }

    /** With a link fewer the node may be cut off, and with enough links it goes by its peers' word. */
    private boolean isOutdated(Sending sending) {
        return clock.nowMillis() - sending.millis > RECENT_LAG_MILLIS
                || peers.seated().size() < sending.links
                || peers.reachSupermajority();
    }
}

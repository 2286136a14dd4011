package coop.tidewater.lab.crowd;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Which connections devices would have open, to nodes that the runner only plays. */
public final class KeptConnections {
    /** One for TCP and one for TLS 1.3. */
    public static final int HANDSHAKE_ROUND_TRIPS = 2;

    private final double keptSeconds;

    private final SequencedMap<Long, Double> lastUses = new LinkedHashMap<>();

    public KeptConnections(double keptSeconds) {
        this.keptSeconds = keptSeconds;
    }

    /** Notes a use, and says whether it needs a new connection. Time must not go back. */
    public boolean opens(long member, int node, double seconds) {
        while (!lastUses.isEmpty() && lastUses.firstEntry().getValue() < seconds - keptSeconds) {
            lastUses.pollFirstEntry();
        }
        return lastUses.putLast(member << Short.SIZE | node, seconds) == null;
    }
}

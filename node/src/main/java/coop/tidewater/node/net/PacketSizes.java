package coop.tidewater.node.net;

import static java.lang.System.Logger.Level.INFO;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the peers that only small packets reach. A tunnel may drop large ones without a word, and a link then stalls at its first long
 * message, just as when its peer is paused or starved. But over such a path the next link stalls too, as soon as that message is sent
 * again. So the call after a stall of a new link uses small packets: if that one call succeeds, there was no outage. A wrong guess
 * costs 2% of the link. Only the mesh's thread uses it.
 */
final class PacketSizes {
    private static final System.Logger LOG = System.getLogger(Mesh.class.getName());

    /** What a link has lost is asked for again well within this time. */
    static final int NEW_LINK_MILLIS = 5_000;

    /** Of older links and of handshakes. A path may lose a message that is never asked for again. */
    static final int STALLS_FOR_A_TRIAL = 3;

    /** Since the peer's last outage or trial. */
    private final Map<Integer, Integer> stalls = new HashMap<>();

    private final Set<Integer> onTrial = new HashSet<>();
    private final Set<Integer> small = new HashSet<>();

    boolean areSmallTo(int peer) {
        return onTrial.contains(peer) || small.contains(peer);
    }

    /** @param workedMillis for how long the link had carried bytes both ways */
    void stalled(int peer, long workedMillis) {
        if (workedMillis < NEW_LINK_MILLIS || stalls.merge(peer, 1, Integer::sum) >= STALLS_FOR_A_TRIAL) {
            stalls.remove(peer);
            onTrial.add(peer);
        }
    }

    /** @param hasStalled in the handshake, which may be too long for one packet as well. Once is usual for a node that is starting */
    void callFailed(int peer, boolean hasStalled) {
        if (onTrial.remove(peer)) {
            small.remove(peer);
        } else if (hasStalled) {
            stalled(peer, NEW_LINK_MILLIS);
        } else {
            stalls.remove(peer);
        }
    }

    void linked(int peer, boolean isOurCall) {
        if (onTrial.remove(peer) && isOurCall && small.add(peer)) {
            LOG.log(
                    INFO,
                    "node " + peer + " took a call right after its link had stalled, so it now gets small packets."
                            + " 'commons doctor' tells whether the path's MTU is the cause");
        }
    }
}

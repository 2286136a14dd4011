package coop.tidewater.node.net;

import static java.lang.System.Logger.Level.INFO;

import java.util.HashSet;
import java.util.Set;

/**
 * Finds the peers that only small packets reach. A tunnel may drop large ones without a word, and a link then stalls at its first long
 * message, just as in an outage. So the call after a stall uses small packets: if that one call succeeds, there was no outage. A wrong
 * guess costs 2% of the link. Only the mesh's thread uses it.
 */
final class PacketSizes {
    private static final System.Logger LOG = System.getLogger(Mesh.class.getName());

    private final Set<Integer> onTrial = new HashSet<>();
    private final Set<Integer> small = new HashSet<>();

    boolean areSmallTo(int peer) {
        return onTrial.contains(peer) || small.contains(peer);
    }

    void stalled(int peer) {
        onTrial.add(peer);
    }

    /** @param hasStalled in the handshake, which may be too long for one packet as well */
    void callFailed(int peer, boolean hasStalled) {
        if (onTrial.remove(peer)) {
            small.remove(peer);
        } else if (hasStalled) {
            stalled(peer);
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

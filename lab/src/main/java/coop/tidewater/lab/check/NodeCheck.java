package coop.tidewater.lab.check;

import coop.tidewater.protocol.crypto.Hash;
import java.util.HashMap;
import java.util.Map;

/** Holds the honest nodes, once the run is over, against one another and against the final position. */
public final class NodeCheck {
    private record Claim(int node, Hash stateHash) {}

    private final Map<Long, Claim> firstClaimAt = new HashMap<>();
    private final Findings findings;

    public NodeCheck(Findings findings) {
        this.findings = findings;
    }

    public void stateHash(int node, long position, Hash hash) {
        Claim first = firstClaimAt.computeIfAbsent(position, _ -> new Claim(node, hash));
        if (!first.stateHash().equals(hash)) {
            findings.add(
                    Promise.P2,
                    "nodes %d and %d have different state hashes at position %d"
                            .formatted(first.node(), node, position));
        }
    }

    public void neverReached(int node, long finalPosition) {
        findings.add(
                Promise.P6,
                "node %d never proved that it had reached the final position, %d".formatted(node, finalPosition));
    }

    /** @param how such as "halted" */
    public void stoppedUnderAbuse(int node, String how) {
        findings.add(Promise.P7, "node %d %s after an abuser had begun".formatted(node, how));
    }

    public void neverServedAgain(int node, String fault) {
        findings.add(Promise.P6, "node %d gave no receipt and current read after its %s".formatted(node, fault));
    }
}

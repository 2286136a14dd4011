package coop.tidewater.client.verify;

import coop.tidewater.client.LedgerException;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.EpochId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one node has said of the epochs, on one connection. Where that parts from the verifier's, it is kept apart until it prevails. */
public final class NodesHistory {
    private final Verifier verifier;
    private @Nullable Lineage rival;

    public NodesHistory(Verifier verifier) {
        this.verifier = verifier;
    }

    /** The part of a URL that tells the node which changes it need not send. */
    public String greeting() {
        return verifier.lineage()
                .map(Lineage::id)
                .map(id -> "rosters=" + (id.number() + 1) + (id.number() == 0 ? "" : "&epoch=" + id.hash()))
                .orElse("rosters=0");
    }

    public void learn(EpochEdit edit) {
        BlockHeader end = edit.lastBlock().header();
        Lineage before = rival;
        if (before == null) {
            verifier.learn(edit);
            Lineage known = verifier.lineage().orElseThrow();
            if (known.endOf(end.epoch()).stream()
                    .allMatch(own -> own.lastBlock().header().equals(end))) {
                return;
            }
            before = known.upTo(end.epoch());
        }
        try {
            rival = before.then(List.of(edit.applyTo(before.newest().roster())));
        } catch (UnprovedException e) {
            throw LedgerException.forged(String.valueOf(e.getMessage()));
        }
    }

    /** As {@link Verifier#verified(Anchor)}. It throws if the node has a restart that only the client's owner can judge. */
    public Optional<Anchor> verified(Anchor offered) {
        Lineage other = rival;
        if (other != null && !verifier.weigh(other, offered)) {
            EpochId branch = other.branch();
            throw LedgerException.forged(
                    verifier.lineage().orElseThrow().contains(branch)
                            ? "it is on a history that this client's has left"
                            : "it says that a rescue has given up what this client has seen, and the nodes that the client knows do not"
                                    + " vouch for that. Ask the operators whether their restart is " + branch.hash());
        }
        rival = null;
        return verifier.verified(offered);
    }
}

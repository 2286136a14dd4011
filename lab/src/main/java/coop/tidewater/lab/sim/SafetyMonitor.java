package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.UsedNumbers;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks the promises that span nodes, as the run goes. Any thread may tell it what it saw. */
final class SafetyMonitor {
    private final Findings findings = new Findings();
    private final Map<Long, BlockHeader> agreed = new ConcurrentHashMap<>();

    /** No one node need hold them all. */
    private final Map<Long, Block> certified = new ConcurrentHashMap<>();

    /** By height, the nodes that have sent a share, in any of their lives. */
    private final Map<Long, BitSet> signers = new ConcurrentHashMap<>();

    private final QuorumMonitor quorums;

    SafetyMonitor(int nodes) {
        quorums = new QuorumMonitor(nodes);
    }

    QuorumMonitor quorums() {
        return quorums;
    }

    void broken(Promise promise, String how) {
        findings.add(promise, how);
    }

    Findings findings() {
        return findings;
    }

    List<Violation> violations() {
        return findings.violations();
    }

    /** A header covers the order, the outcomes and the state, so equal headers mean that nodes agree on all of them. */
    void applied(int node, BlockHeader header) {
        BlockHeader earlier = agreed.putIfAbsent(header.height(), header);
        if (earlier != null && !earlier.equals(header)) {
            broken(Promise.P2, "node " + node + " made " + header + " where another made " + earlier);
        }
    }

    @Nullable
    BlockHeader agreed(long height) {
        return agreed.get(height);
    }

    void signedBlock(int node, long height) {
        BitSet nodes = signers.computeIfAbsent(height, _ -> new BitSet());
        synchronized (nodes) {
            nodes.set(node);
        }
    }

    long signersOf(long height, Roster roster) {
        BitSet nodes = signers.getOrDefault(height, new BitSet());
        synchronized (nodes) {
            return nodes.stream().filter(node -> roster.creatorOf(node) >= 0).count();
        }
    }

    void certified(long height, NodeLedger ledger) {
        certified.computeIfAbsent(height, _ -> ledger.blocks(height, 1, 1).getFirst());
    }

    Block block(long height) {
        return Objects.requireNonNull(certified.get(height));
    }

    /** A read must be of the agreed order, and show its reader's last saved action if it is as new as that. */
    void proved(Answer answer, Optional<SimulatedClients.Saved> lastSaved) {
        BlockHeader block = answer.anchor().header();
        if (block.height() > 0 && !block.equals(agreed.get(block.height()))) {
            broken(Promise.P4, "a read hangs from " + block + ", which is not in the order");
        }
        lastSaved.filter(saved -> answer.position() >= saved.position()).ifPresent(saved -> {
            boolean showsAction = answer.open(saved.query())
                    .filter(account -> account.use() != UsedNumbers.Use.FREE)
                    .isPresent();
            if (!showsAction) {
                broken(
                        Promise.P4,
                        "a read at " + answer.position() + " lacks what was receipted at " + saved.position());
            }
        });
    }

    void signedByALiar(Roster roster, long round) {
        quorums.signedByALiar(roster, round);
    }

    void signed(int node, Roster roster, long round) {
        if (!quorums.allows(roster, round)) {
            broken(
                    Promise.P5,
                    "node %d reached round %d of epoch %d without a supermajority"
                            .formatted(node, round, roster.epoch()));
        }
    }
}

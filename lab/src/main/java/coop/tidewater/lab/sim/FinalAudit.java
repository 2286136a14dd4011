package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Balances;
import coop.tidewater.lab.check.ChainCheck;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.OrderCheck;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.lab.sim.store.SignerNumber;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Governance;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The checks at the end of a run: the benchmark's own checks of the clients' records, and those that take a look inside the nodes. */
final class FinalAudit {

    private record Use(Hash action, long height) {}

    private final World world;
    private final SafetyMonitor monitor;
    private final NodeLedger ledger;
    private final Map<SignerNumber, Use> uses = new HashMap<>();

    private FinalAudit(World world, NodeLedger ledger) {
        this.world = world;
        this.monitor = world.monitor();
        this.ledger = ledger;
    }

    /** The monitor has seen that all nodes' blocks are the same, so one node's will do. */
    static void of(World world) {
        var audit = new FinalAudit(world, world.honestMachines().getFirst().ledger());
        audit.readOrder();
        world.crowds().forEach(audit::checkClosures);
        world.honestMachines().forEach(machine -> audit.checkKeptBlocks(machine.ledger()));
        audit.checkConvictions();
        world.honestMachines().forEach(machine -> machine.ledger().readEveryPost(world.archives()));
        audit.checkReleased();
    }

    private void readOrder() {
        Findings findings = monitor.findings();
        var chain = new ChainCheck(
                world.genesis().hash(),
                world.genesis().header(),
                world.crowds().stream()
                        .map(crowd -> new OrderCheck(crowd.history(), findings))
                        .toList(),
                world.plan().isRealistic() ? Optional.of(provedBalances()) : Optional.empty(),
                findings);
        for (long height = 1; height <= ledger.certified().height(); height++) {
            Block block = monitor.block(height);
            if (!block.hasItsBody()) {
                monitor.broken(Promise.P1, "the body of block " + height + " is not the one that was certified");
            }
            BlockBody body = BlockBody.of(block);
            chain.follow(block.header(), body);
            for (BlockBody.Entry entry : body.entries()) {
                Action action = entry.action();
                var use = new Use(action.id(), block.header().height());
                if (uses.put(SignerNumber.of(action), use) != null || !StandInSigner.verifies(action)) {
                    monitor.broken(Promise.P3, action + " was applied twice, or unsigned, in block " + height);
                }
            }
        }
        // The monitor has judged P5 as the run went, by rounds and not by receipts.
        chain.finish(List.of());
    }

    /** The monitor took each block when it was new. It must still be on the disks, after all that they have been through. */
    private void checkKeptBlocks(NodeLedger kept) {
        for (long height = kept.keptFromHeight(); height <= kept.certified().height(); height++) {
            Block agreed = monitor.block(height);
            if (kept.blocks(height, 1, 1).stream()
                    .noneMatch(block -> block.header().equals(agreed.header())
                            && (Arrays.equals(block.body(), agreed.body()) || block.hasItsBody())
                            && proofsIn(block).equals(proofsIn(agreed)))) {
                monitor.broken(Promise.P1, "a node has lost or changed block " + height);
            }
        }
        if (!kept.hasEveryLine()) {
            monitor.broken(Promise.P1, "a node lacks lines of statements that are not released");
        }
    }

    /** What the header leaves open. A forger may have given two nodes different signatures, but both must be valid. */
    private static List<Long> proofsIn(Block block) {
        return block.openSignatures(Hash.ZERO).stream()
                .map(event -> StandInSigner.tagOf(event.signature()))
                .toList();
    }

    private void checkClosures(SimulatedClients crowd) {
        for (SimulatedClients.Closure closure : crowd.closures()) {
            Use use = uses.get(SignerNumber.of(closure.action()));
            if (use == null) {
                monitor.broken(Promise.P1, closure.action() + " was refused for a number that is not used");
            } else if (use.action().equals(closure.action().id())
                    && use.height() >= closure.status().receiptsKeptFromHeight()) {
                monitor.broken(Promise.P1, closure.action() + " was applied, but a node had no receipt for it");
            }
        }
    }

    /** With {@link #checkKeptBlocks}: nothing is dropped that only liars hold. */
    private void checkReleased() {
        if (world.plan().isRealistic()
                && !world.archives()
                        .isHeldHonestly(ledger.governance().archives().released())) {
            monitor.broken(
                    Promise.P1,
                    "more is released than an honest archive holds: "
                            + ledger.governance().archives());
        }
    }

    private void checkConvictions() {
        if (!world.plan().isRealistic()) {
            return;
        }
        for (Governance.Conviction conviction : ledger.governance().convictions()) {
            if (world.machines().get(conviction.seat()).isHonest()) {
                monitor.broken(Promise.P6, "an honest node was framed: " + conviction);
            }
        }
    }

    private Balances provedBalances() {
        Cast cast = world.cast();
        var balances = Balances.of(cast.accounts(), cast::startingCredits, monitor.findings());
        for (int account = 0; account < cast.accounts(); account++) {
            Answer answer = ledger.read(new Query.OfAccount(account)).orElseThrow();
            balances.proved(
                    account,
                    answer.open(new Query.OfAccount(account)).orElseThrow().balance(),
                    answer.position());
        }
        return balances;
    }
}

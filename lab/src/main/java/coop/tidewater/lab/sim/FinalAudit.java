package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Balances;
import coop.tidewater.lab.check.ChainCheck;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.OrderCheck;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.lab.sim.store.SignerNumber;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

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
        audit.checkSealed();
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
                monitor.broken(
                        Promise.P1,
                        "a node has %s block %d of %d, with %s released"
                                .formatted(
                                        kept.blocks(height, 1, 1).isEmpty() ? "lost" : "changed",
                                        height,
                                        kept.certified().height(),
                                        kept.governance().archives().released()));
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

    /** As many seats as may be faulty give nothing: those with rotten shards, and then others. */
    private void checkSealed() {
        SealingView state = ledger.sealingView().orElse(null);
        if (state == null) {
            return;
        }
        Roster roster = ledger.governance().roster();
        Periods periods = state.periods();
        long thinness = LongStream.range(0, periods.sealing().periods())
                .mapToObj(periods::get)
                .flatMap(period -> period.seal().stream())
                .mapToLong(seal -> seal.claim().holdersNeededIn(roster) - Period.seated(seal.holders(), roster))
                .reduce(0, Math::max);
        var seated = new ArrayList<>(
                world.machines(roster.seats().stream().map(Seat::id).toList()));
        Collections.shuffle(seated, new SplittableRandom(world.plan().seed()));
        Map<Integer, ShardDisk> disks = seated.stream()
                .sorted(Comparator.comparing(machine ->
                        machine.isHonest() && !machine.ledger().shards().hasRotted()))
                // A holder that has just left counts among the faulty, until the period is coded again.
                .skip(Math.max(0, roster.tolerated() - thinness))
                .collect(Collectors.toMap(
                        Machine::id, machine -> machine.ledger().shards()));
        var sealed = new SealedAudit(
                new StandInSigner(StandInSigner.seatOf(0)),
                state,
                (query, source) -> ledger.read(query, source).orElseThrow(),
                monitor::block,
                disks);
        try {
            sealed.run();
        } catch (ArchivedException | UnprovedException e) {
            monitor.broken(Promise.P1, "sealed history is lost: " + e.getMessage());
        }
        world.honestMachines().forEach(machine -> machine.ledger().readEveryPost(sealed.before(world.archives())));
    }

    /** With {@link #checkKeptBlocks}: nothing is dropped that only liars hold. */
    private void checkReleased() {
        if (world.plan().isRealistic()
                && ledger.governance().archives().required() > 0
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

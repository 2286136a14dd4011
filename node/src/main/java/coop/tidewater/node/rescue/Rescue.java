package coop.tidewater.node.rescue;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.Recovery;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.LastBlocks.Uncertified;
import coop.tidewater.node.rescue.RescueFolder.RescuePlan;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One stopped node's part in restarting a network that has lost a third of its disks. Each {@linkplain #offer offers} what it has left,
 * {@linkplain #sign signs} a {@linkplain #plan plan} of the blocks that all the offers decide and one more that ends the epoch, and {@linkplain #finish takes} those in
 * with their certificates. docs/RECOVERY.md says why that is safe.
 */
public final class Rescue implements AutoCloseable {
    /** Nodes that ran until the network stopped are a few blocks apart. One that is further behind signs on the others' word. */
    private static final int OFFERED_BLOCKS = 32;

    private final int id;
    private final Genesis genesis;
    private final NodeKeys keys;
    private final RescueFolder folder;
    private final Consumer<String> say;
    private final DataFolder data;
    private final LastSigned lastSigned;
    private final List<Event> logged;
    private final Ledger ledger;

    /** @throws SetupException if the node is running */
    public Rescue(NodeConfig config, Path shared, Consumer<String> say) throws IOException {
        this.id = config.id();
        this.genesis = config.readGenesis();
        this.keys = NodeKeys.read(config.keyFile());
        this.folder = new RescueFolder(shared, genesis.hash());
        this.say = say;
        this.data = DataFolder.open(config.dataFolder(), genesis.hash(), id);
        try {
            lastSigned = LastSigned.read(config.keyFile(), keys.nodeKey().publicKey());
            Recovery recovery = Recovery.of(data, lastSigned, genesis.hash(), false);
            recovery.disk().close();
            logged = recovery.events();
            ledger = Recovery.openLedger(config, genesis, data);
        } catch (IOException | RuntimeException e) {
            data.close();
            throw e;
        }
    }

    public void offer() throws IOException {
        folder.offer(id, keys.nodeKey(), ownRemains());
        say.accept("Offered the certified blocks up to %d, and %d events. Keep the node stopped."
                .formatted(ledger.certified().header().height(), logged.size()));
    }

    private byte[] ownRemains() {
        long height = ledger.certified().header().height();
        List<Block> blocks = LongStream.rangeClosed(Math.max(1, height - OFFERED_BLOCKS + 1), height)
                .mapToObj(each -> ledger.blocks(each, 1, Long.MAX_VALUE))
                .flatMap(List::stream)
                .toList();
        return Remains.encode(ledger.epochChanges(0, Integer.MAX_VALUE), ledger.certified(), blocks, logged);
    }

    /**
     * Signs nothing, and replaces any earlier plan.
     *
     * @param absent the seats whose offers the operator agrees to go on without
     */
    public void plan(Set<Integer> absent) throws IOException {
        var remains = new Remains(genesis);
        remains.add(ownRemains());
        folder.gatherInto(remains, absent, say);
        var plan = new RescuePlan(
                remains.bytes(),
                derive(remains).stream().map(Uncertified::header).toList());
        check(
                !plan.headers().isEmpty(),
                "this node's state does not reach block " + remains.top().height() + ". Have another make the plan");
        folder.propose(plan);
        say.accept(
                "The network would restart at block %d, position %d. That saves %d blocks that have no certificate. Tell all operators this hash: %s"
                        .formatted(
                                plan.restart().height(),
                                plan.restart().position(),
                                plan.headers().size() - 1,
                                plan.restart().hash(genesis.hash())));
    }

    /** @param restart agreed on apart from the folder, so that nobody can split the signatures between two plans */
    public void sign(Hash restart, Set<Integer> absent) throws IOException {
        RescuePlan plan = readPlan();
        check(
                plan.restart().hash(genesis.hash()).equals(restart),
                "the plan in " + folder.path() + " is of another restart");
        var remains = new Remains(genesis);
        remains.add(plan.remains());
        remains.add(ownRemains());
        List<String> news = folder.gatherInto(remains, absent, say);
        List<Uncertified> derived = derive(remains);
        check(
                remains.isKeptBy(plan.headers())
                        && (derived.isEmpty() || derived.getLast().header().equals(plan.restart())),
                "the plan is not what the offers and this node's own disk decide, so nothing was signed"
                        + (news.isEmpty() ? "" : ". It lacks parts of " + news));
        // A node without the state cannot work the blocks out, but one of more signers than can be lying has.
        Roster roster = remains.newestRoster();
        check(
                !derived.isEmpty() || signersOf(plan, roster) > roster.tolerated(),
                "this node has no current state, so %d others must sign first. If fewer have one, copy data/ledger from one of them"
                        .formatted(roster.tolerated() + 1));

        lastSigned.restartAt(plan.restart().nextEpoch(), restart);
        data.declareNew();
        folder.sign(
                id,
                plan.headers().stream()
                        .map(header -> keys.blockKey().sign(header.hash(genesis.hash())))
                        .toList());
        say.accept("Signed. " + tally(plan, roster) + ".");
    }

    private List<Uncertified> derive(Remains remains) {
        Version.adviceFor(remains.newestRoster().version()).ifPresent(advice -> check(false, advice));
        return new LastBlocks(ledger, remains).derive();
    }

    private RescuePlan readPlan() throws IOException {
        return folder.plan().orElseThrow(() -> new SetupException("there is no plan in " + folder.path() + " yet"));
    }

    private int signersOf(RescuePlan plan, Roster roster) throws IOException {
        return folder.shares(plan, plan.restart(), roster).size();
    }

    private String tally(RescuePlan plan, Roster roster) throws IOException {
        return "%d have signed, and %d are needed".formatted(signersOf(plan, roster), roster.supermajority());
    }

    public void finish() throws IOException {
        RescuePlan plan = readPlan();
        var remains = new Remains(genesis);
        remains.add(plan.remains());
        Roster roster = remains.newestRoster();
        check(signersOf(plan, roster) >= roster.supermajority(), "only " + tally(plan, roster));

        var certified = new ArrayList<CertifiedHeader>();
        List<Uncertified> derived = derive(remains);
        // A node that is further behind than the plan begins catches up in the usual way.
        boolean isInPlan = derived.stream().map(Uncertified::header).allMatch(plan.headers()::contains);
        for (Uncertified block : isInPlan ? derived : List.<Uncertified>of()) {
            SortedMap<Integer, BlsSignature> shares = folder.shares(plan, block.header(), block.roster());
            check(
                    shares.size() >= block.roster().supermajority(),
                    "block " + block.header().height() + " lacks signatures");
            var signers = new BitSet();
            shares.keySet().forEach(signers::set);
            BlsSignature sum = Bls.aggregate(List.copyOf(shares.values())).orElseThrow();
            certified.add(new CertifiedHeader(block.header(), new Certificate(signers, sum)));
        }
        certified.forEach(ledger::certify);
        say.accept("The restart is certified. Start the node"
                + (certified.isEmpty() ? ": it fetches what it lacks from the others." : "."));
    }

    private static void check(boolean condition, String problem) {
        if (!condition) {
            throw new SetupException(problem);
        }
    }

    @Override
    public void close() throws IOException {
        try (data) {
            ledger.close();
        }
    }
}

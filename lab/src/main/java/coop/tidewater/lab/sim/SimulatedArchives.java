package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The archives of a run. They copy from the nodes' real ledgers into stores in memory, without a network, and attest by actions as any client does.
 * The nodes' certificates are stand-ins, so it is here, and not by a node, that an archive's block is held against the agreed one.
 */
final class SimulatedArchives implements ArchiveSource {
    enum Kind {
        HONEST,
        /** It looks at the network only now and then. */
        LAGGING,
        /** It attests to all there is, and holds nothing. */
        BOASTING,
        /** It attests to all there is, and changes what it holds. */
        FORGING;

        boolean lies() {
            return this == BOASTING || this == FORGING;
        }
    }

    /** Fewer of the archives lie than are required. They work for as long as this lasts. */
    record Archiving(List<Kind> kinds, int required) implements SimFault {
        static final Archiving NONE = new Archiving(List.of(), 0);

        static Archiving of(Plan plan) {
            return plan.faultWindows().stream()
                    .flatMap(window ->
                            window.fault() instanceof Archiving archiving ? Stream.of(archiving) : Stream.empty())
                    .findFirst()
                    .orElse(NONE);
        }

        static Archiving draw(Dice dice) {
            int required = dice.from(1, 3);
            var kinds = new ArrayList<Kind>();
            IntStream.range(1, required).forEach(_ -> kinds.add(dice.chance(0.5) ? Kind.BOASTING : Kind.FORGING));
            IntStream.range(0, dice.from(1, 2)).forEach(_ -> kinds.add(dice.chance(0.6) ? Kind.HONEST : Kind.LAGGING));
            return new Archiving(kinds, required);
        }

        void addTo(Founding founding) {
            Archives archives = kinds.isEmpty() ? Archives.NONE : Archives.NONE.requiring(required);
            for (int coop = 0; coop < kinds.size(); coop++) {
                long account = founding.addAccount(Account.member(KEY, coop, 0));
                archives = archives.with(new Archives.Archive(account, "http://archive" + coop));
            }
            founding.setArchives(archives);
        }

        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.archives().areWorking = true;
        }

        @Override
        public void end(World world) {
            world.archives().areWorking = false;
        }
    }

    private static final PublicKey KEY = StandInSigner.keyOf(Long.MIN_VALUE / 2);
    private static final int LAGGARD_LOOKS_ONCE_IN = 25;

    private static final class Archive {
        final Kind kind;
        final MemoryArchive store = new MemoryArchive();
        Reach held = Reach.NOTHING;
        Reach attested = Reach.NOTHING;
        long attestedEpoch;
        boolean awaitsReceipt;
        long actionsSigned;

        Archive(Kind kind) {
            this.kind = kind;
        }
    }

    private final World world;
    private final List<Archive> archives;
    private final RandomGenerator random;
    private boolean areWorking;

    SimulatedArchives(World world) {
        this.world = world;
        this.archives =
                Archiving.of(world.plan()).kinds().stream().map(Archive::new).toList();
        this.random = new SplittableRandom(world.plan().seed());
    }

    /** The liars are asked first. */
    @Override
    public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
        for (Archive archive : archives) {
            try {
                return readAndVerify.apply(archive.store);
            } catch (ArchivedException | MalformedException | UnprovedException _) {
                // The next, then.
            }
        }
        throw new ArchivedException("no archive gave " + what);
    }

    void look() {
        if (!areWorking) {
            return;
        }
        List<Machine> running = world.honestMachines().stream()
                .filter(machine -> machine.isAwake() && machine.ledger().hasState())
                .toList();
        for (int index = 0; index < archives.size() && !running.isEmpty(); index++) {
            Archive archive = archives.get(index);
            Machine machine = running.get(random.nextInt(running.size()));
            if (archive.kind != Kind.LAGGING || random.nextInt(LAGGARD_LOOKS_ONCE_IN) == 0) {
                copy(archive, machine.ledger());
                attest(
                        archive,
                        machine.ledger()
                                .governance()
                                .archives()
                                .listed()
                                .get(index)
                                .account(),
                        machine);
            }
        }
    }

    /** A block counts as held once a node has given it. The run's monitor keeps its bytes. */
    private void copy(Archive archive, NodeLedger ledger) {
        long height = archive.held.height();
        while (!ledger.blocks(height + 1, 1, 1).isEmpty() || isHeldHonestly(new Reach(height + 1, 0))) {
            height++;
        }
        archive.held = new Reach(height, archive.held.pages());
        try {
            for (var query = new Query.OfPage(archive.held.pages()); ; query = new Query.OfPage(query.page() + 1)) {
                Answer answer = ledger.read(query, this).orElseThrow();
                if (answer.open(query).isEmpty()) {
                    return;
                }
                keep(archive, query.page(), answer);
                archive.held = new Reach(height, query.page() + 1);
            }
        } catch (NotHeldException _) {
            // It asks another node next time.
        }
    }

    private void keep(Archive archive, long page, Answer answer) {
        var out = new Encoder();
        answer.encode(out);
        byte[] bytes = out.toBytes();
        if (archive.kind == Kind.FORGING) {
            bytes[random.nextInt(bytes.length)] ^= 1;
        }
        if (archive.kind != Kind.BOASTING) {
            archive.store.put(ArchivedPosts.pageName(page), bytes);
        }
    }

    private void attest(Archive archive, long account, Machine entry) {
        Reach claim = archive.kind.lies() ? allThatExists(entry.ledger()) : archive.held;
        EpochId epoch = epochOf(entry.ledger());
        if (!archive.awaitsReceipt && (!archive.attested.covers(claim) || epoch.number() > archive.attestedEpoch)) {
            archive.attestedEpoch = epoch.number();
            archive.awaitsReceipt = true;
            archive.attested = claim;
            Action action = StandInSigner.sign(
                    world.genesis().hash(), account, KEY, archive.actionsSigned++, new Operation.Attest(epoch, claim));
            world.clients().getFirst().send(action, entry.id(), _ -> archive.awaitsReceipt = false);
        }
    }

    private EpochId epochOf(NodeLedger ledger) {
        Hash network = world.genesis().hash();
        List<EpochChange> changes = ledger.epochChanges(0, Integer.MAX_VALUE);
        return changes.isEmpty()
                ? EpochId.first(network)
                : EpochId.after(changes.getLast().lastBlock().header(), network);
    }

    private static Reach allThatExists(NodeLedger ledger) {
        long posts = ledger.read(new Query.OfAccount(0))
                .orElseThrow()
                .proof()
                .summary()
                .posts()
                .count();
        return new Reach(ledger.certified().height(), posts / Post.PER_PAGE);
    }

    boolean isHeldHonestly(Reach reach) {
        return archives.stream()
                .filter(archive -> !archive.kind.lies())
                .map(archive -> archive.held)
                .reduce(Reach.NOTHING, Reach::max)
                .covers(reach);
    }
}

package coop.tidewater.ledger;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.OwnCopy;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.BegunBlock;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.history.Contents;
import coop.tidewater.ledger.history.PeriodCoder;
import coop.tidewater.ledger.history.Section;
import coop.tidewater.ledger.history.SectionWriter;
import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.store.FoundingFiles;
import coop.tidewater.ledger.store.RocksStore;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.StateSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times one ledger alone, without signatures, at 40,000 actions a second. It is a program, not a test:
 *
 * <pre>
 * LedgerBenchmark found FOLDER MEMBERS POST_GIGABYTES
 * LedgerBenchmark run FOLDER ACTIONS_PER_BLOCK SECONDS READS_PER_SECOND
 * LedgerBenchmark pay FOLDER BATCHES_PER_BLOCK
 * LedgerBenchmark return FOLDER SECONDS_AWAY
 * LedgerBenchmark replay FOLDER
 * LedgerBenchmark open FOLDER
 * LedgerBenchmark code FOLDER SEATS
 * LedgerBenchmark upgrade FOLDER
 * </pre>
 *
 * A run ends without closing the ledger, so the next starts as after a crash. The mix and the skews are those of the payout in
 * workloads/peak.json; {@code -Dsteady=true} takes its everyday mix. With {@code -Duniform=true} members are drawn uniformly, which is the worst case for the tree.
 * With {@code -Dliars=99} so many more nodes each add about what their links carry to every block, by {@code -Daim=joins|junk|batches}, and {@code -Dprefetch=false} fetches no pages ahead.
 * With {@code -Doverlap=0} a replay finishes each block before it decodes the next. {@code -Dversion=3} founds a ledger under the frozen rules.
 */
final class LedgerBenchmark {
    private static final int RATE = Integer.getInteger("rate", 40_000);
    private static final boolean IS_UNIFORM = Boolean.getBoolean("uniform");
    /** Running sums: from a treasury, to one, other transfers, posts and joins. The rest are roles. */
    private static final double[] MIX = Boolean.getBoolean("steady")
            ? new double[] {0, 0.05, 0.55, 0.88, 0.96}
            : new double[] {0.3, 0.5, 0.85, 0.95, 0.985};

    /** Founds every member with two devices, two guardians and a rent. */
    private static final boolean ARE_GUARDED = Boolean.getBoolean("guarded");

    private static final int LIARS = Integer.getInteger("liars", 0);
    private static final String AIM = System.getProperty("aim", "joins");
    private static final boolean PREFETCHES = !"false".equals(System.getProperty("prefetch"));
    private static final int OVERLAP = Integer.getInteger("overlap", 1);
    private static final int SPACES = 30_000;
    private static final int TREASURIES = 300;
    private static final int BODY_BYTES = Integer.getInteger("bodyBytes", 189);
    private static final int CERTIFICATE_LAG_BLOCKS = 2;
    private static final int WARM_UP_SECONDS = Integer.getInteger("warmUp", 20);
    private static final int EVENTS_PER_BLOCK = 250;
    private static final int ORDERING_BLOCKS = 3;
    private static final Cadence CADENCE = new Cadence(
            Cadence.STANDARD.blocksPerSync(),
            Cadence.STANDARD.blocksPerCheckpoint(),
            Integer.getInteger("actionsPerCheckpoint", Cadence.STANDARD.actionsPerCheckpoint()),
            Cadence.STANDARD.bytesPerCheckpoint(),
            Cadence.STANDARD.minBlockMillis());

    private static final Signature SIGNATURE = Signature.of(new byte[Signature.BYTES]);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Map<String, Long> CPU_NANOS = new TreeMap<>();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Executor prefetcher =
            Executors.newFixedThreadPool(2, Thread.ofPlatform().name("prefetch").factory());
    private final Queue<List<CheckedEvent>> unordered = new ArrayDeque<>();
    private final List<Action> unsent = new ArrayList<>();
    private final Ledger ledger;
    private final StateSummary founded;
    private final int[] nextNumbers;
    private final AtomicLong reads = new AtomicLong();

    private LedgerBenchmark(Ledger ledger) {
        this.ledger = ledger;
        this.founded = ledger.read(new Query.OfAccount(0)).proof().summary();
        this.nextNumbers =
                new int[(int) ledger.governance().operators().getFirst().account()];
        Arrays.fill(nextNumbers, (int) ledger.applied().position());
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[1]);
        long start = System.nanoTime();
        long cpuBefore = processCpuNanos();
        if (arguments[0].equals("found")) {
            found(folder, Integer.parseInt(arguments[2]), Double.parseDouble(arguments[3]));
            System.out.printf("founded in %.1f s%n", (System.nanoTime() - start) / 1e9);
            return;
        }
        Genesis genesis = Genesis.fromBytes(Files.readAllBytes(folder.resolve("genesis")));
        RocksStore store = RocksStore.open(folder.resolve("ledger"));
        if (arguments[0].equals("replay")) {
            replay(genesis, store, folder);
            Runtime.getRuntime().halt(0);
        }
        store.foundFrom(new FoundingFiles(folder.resolve("founding")));
        Ledger ledger = Ledger.open(
                genesis,
                store,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("disk").factory()),
                CADENCE);
        System.out.printf(
                "opened in %.1f s and %.1f core-seconds, at position %d%n",
                (System.nanoTime() - start) / 1e9,
                (processCpuNanos() - cpuBefore) / 1e9,
                ledger.applied().position());
        var benchmark = new LedgerBenchmark(ledger);
        if (arguments[0].equals("pay")) {
            IntStream.range(0, 2).forEach(month -> benchmark.payEveryone(Integer.parseInt(arguments[2])));
        } else if (arguments[0].equals("return")) {
            benchmark.bringBack(folder, Integer.parseInt(arguments[2]));
        } else if (arguments[0].equals("code")) {
            IntStream.range(0, 3).forEach(_ -> benchmark.codeHistory(Integer.parseInt(arguments[2])));
        } else if (arguments[0].equals("upgrade")) {
            benchmark.upgrade();
        } else if (arguments[0].equals("run")) {
            benchmark.run(
                    Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
        }
        Runtime.getRuntime().halt(0);
    }

    private static void found(Path folder, int members, double postGigabytes) throws IOException {
        var random = new SplittableRandom(0);
        try (Founding founding = Founding.inFolder(folder.resolve("founding"), 1)) {
            IntStream.range(0, SPACES).forEach(space -> founding.addSpace("space " + space, true));
            for (int member = 0; member < members; member++) {
                Account plain = Account.member(keyOf(member), member % TREASURIES, 1_000_000_000);
                founding.addAccount(ARE_GUARDED ? plain.withAccess(guarded(member, members)) : plain);
                for (long space : new long[] {member % SPACES, random.nextInt(SPACES), random.nextInt(SPACES)}) {
                    founding.grant(member, space, member == space ? Role.ADMIN : Role.MEMBER);
                }
            }
            var body = new byte[BODY_BYTES];
            for (long bytes = 0; bytes < postGigabytes * 1e9; bytes += body.length) {
                random.nextBytes(body);
                founding.addPost(random.nextInt(SPACES), random.nextInt(members), body);
            }
            Roster roster = Town.real(Integer.getInteger("version", Version.newest()))
                    .genesis
                    .roster();
            Files.write(
                    folder.resolve("genesis"),
                    founding.finish("benchmark", roster, Genesis.Discipline.STANDARD)
                            .bytes());
        }
    }

    private void run(int blockActions, int seconds, int readsPerSecond) {
        Thread reader = Thread.ofPlatform().daemon().start(() -> read(readsPerSecond));
        runBlocks(blockActions, WARM_UP_SECONDS, true);
        long cpuBefore = processCpuNanos();
        long readerBefore = THREADS.getThreadCpuTime(reader.threadId());
        long pausedBefore = collectorMillis();
        reads.set(0);
        long writtenBefore = ofProcess("io", "wchar");
        Map<String, Long> threadsBefore = cpuNanosByThread();
        long positionBefore = ledger.applied().position();
        long start = System.nanoTime();
        long garbage = -THREADS.getTotalThreadAllocatedBytes();
        Timings timings = runBlocks(blockActions, seconds, true);
        garbage += THREADS.getTotalThreadAllocatedBytes() - timings.makingBytes;
        long positions = ledger.applied().position() - positionBefore;
        System.out.printf(
                "%.0f positions a second; %d actions left out; %d bytes of garbage an action%n",
                positions * 1e9 / (System.nanoTime() - start),
                (long) timings.applyNanos.length * blockActions - positions,
                garbage / positions);
        reportThreads(threadsBefore, timings.makingNanos, (long) timings.applyNanos.length * blockActions);
        long readerNanos = THREADS.getThreadCpuTime(reader.threadId()) - readerBefore;
        long ledgerNanos = processCpuNanos() - cpuBefore - timings.makingNanos - readerNanos;
        long written = ofProcess("io", "wchar") - writtenBefore;
        report("apply", timings.applyNanos, blockActions);
        report("certify", timings.certifyNanos, blockActions);
        System.out.printf(
                "cores: %.2f writing (disk, collector and compiler included), %.2f for %d reads/s; collector %d ms%n",
                ledgerNanos / 1e9 / seconds,
                readerNanos / 1e9 / seconds,
                reads.get() / seconds,
                collectorMillis() - pausedBefore);
        System.gc();
        System.out.printf(
                "live heap: %d MB; resident %d MB, and %d without mapped files; %d bytes written and %.2f us an action, all told%n",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                ofProcess("status", "VmHWM") >> 10,
                ofProcess("status", "RssAnon") >> 10,
                written / seconds / RATE,
                ledgerNanos / 1e3 / seconds / RATE);
    }

    /** Each treasury pays its members in one run, as fast as the ledger goes. Neighbours in the tree are paid far apart. */
    private void payEveryone(int blockBatches) {
        var batches = new ArrayList<Action>();
        for (int treasury = 0; treasury < TREASURIES; treasury++) {
            var rows = new ArrayList<Operation.Transfer>();
            for (int member = treasury; member < nextNumbers.length; member += TREASURIES) {
                rows.add(new Operation.Transfer(member, 1));
            }
            Collections.shuffle(rows, random);
            var run = new PaymentRun("wages at " + ledger.applied().position(), rows);
            for (int batch = 0; batch < run.id().batches(); batch++) {
                batches.add(unsigned(treasury, run.batch(batch)));
            }
        }
        Collections.shuffle(batches, random);
        long payments = -ledger.applied().position() - batches.size();
        long cpuBefore = processCpuNanos();
        long pausedBefore = collectorMillis();
        Map<String, Long> threadsBefore = cpuNanosByThread();
        long start = System.nanoTime();
        var uncertified = new ArrayDeque<Applied>();
        batches.stream().gather(Gatherers.windowFixed(blockBatches)).forEach(block -> {
            var event = new CheckedEvent(Hash.ZERO, 0, block, List.of());
            uncertified.add(ledger.apply(
                            0,
                            ledger.applied().nextRound(),
                            Math.max(
                                    System.currentTimeMillis(), ledger.applied().timeMillis() + 500),
                            List.of(event))
                    .orElseThrow());
            if (uncertified.size() > CERTIFICATE_LAG_BLOCKS) {
                ledger.certify(Town.certified(uncertified.remove()));
            }
        });
        uncertified.forEach(applied -> ledger.certify(Town.certified(applied)));
        ledger.sync();
        payments += ledger.applied().position();
        reportThreads(threadsBefore, 0, payments);
        System.out.printf(
                "%d payments of %.1f bytes applied, certified and synced in %.1f s; %.1f core-seconds, collector %d ms%n",
                payments,
                (double) batches.stream()
                                .mapToLong(batch -> batch.bytes().length)
                                .sum()
                        / payments,
                (System.nanoTime() - start) / 1e9,
                (processCpuNanos() - cpuBefore) / 1e9,
                collectorMillis() - pausedBefore);
    }

    /** Restores a second ledger, which has only the founding state, from this one. It too must begin there. */
    private void bringBack(Path folder, int secondsAway) {
        runBlocks(RATE / 10, secondsAway, false);
        ledger.sync();
        Ledger away = Ledger.open(ledger.genesis(), folder.resolve("founding"), folder.resolve("returning"));
        long cpuBefore = processCpuNanos();
        away.restore(ledger.snapshots().getFirst(), List.of());
        var bytes = new EnumMap<PieceId.Kind, Long>(PieceId.Kind.class);
        long takingNanos = 0;
        long lastNanos = 0;
        while (away.isRestoring()) {
            for (PieceId id : away.takeShortfall().pieces()) {
                byte[] piece = ledger.piece(id).orElseThrow();
                bytes.merge(id.kind(), (long) piece.length, Long::sum);
                takingNanos += lastNanos;
                long start = System.nanoTime();
                away.take(id, piece);
                lastNanos = System.nanoTime() - start;
            }
        }
        System.out.printf(
                "fetched %s; %.1f s to check them, then %.1f s to install and load%n",
                bytes, takingNanos / 1e9, lastNanos / 1e9);
        away.sync();
        System.out.printf("%.1f core-seconds, with the donor's%n", (processCpuNanos() - cpuBefore) / 1e9);
    }

    /** The other way back: a second ledger replays the blocks of earlier runs, in a JVM that has compiled nothing yet. */
    private static void replay(Genesis genesis, RocksStore source, Path folder) {
        var history = new History(genesis, new WriteBehind(source, Runnable::run));
        var blocks = new ArrayDeque<BlockToReplay>();
        history.blocks(1, Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE)
                .forEach(block -> blocks.add(new BlockToReplay(block)));
        Ledger away = Ledger.open(genesis, folder.resolve("founding"), folder.resolve("replaying"));
        Map<String, Long> threadsBefore = cpuNanosByThread();
        long cpuBefore = processCpuNanos();
        long start = System.nanoTime();
        var unfinished = new ArrayDeque<Runnable>();
        var certificates = new CertificateQueue(away, _ -> {}, () -> {});
        while (!blocks.isEmpty()) {
            BlockToReplay block = blocks.remove();
            blocks.stream().limit(OVERLAP).forEach(BlockToReplay::decodeAhead);
            BegunBlock begun = away.begin(block);
            unfinished.add(() -> {
                begun.finish();
                certificates.add(block.certified());
                certificates.certifyReady();
            });
            if (unfinished.size() > OVERLAP) {
                unfinished.remove().run();
            }
        }
        unfinished.forEach(Runnable::run);
        certificates.certifyAll();
        long actions = away.applied().position();
        System.out.printf(
                "replayed %d actions, %.0f a second, in %.1f core-seconds%n",
                actions, actions * 1e9 / (System.nanoTime() - start), (processCpuNanos() - cpuBefore) / 1e9);
        reportThreads(threadsBefore, 0, actions);
    }

    /** Codes all that earlier runs have left as one period, and keeps no shard. */
    private void codeHistory(int seats) {
        long height = ledger.certified().header().height();
        long pages = founded.posts().count() / Post.PER_PAGE;
        var end = new Reach(height, pages);
        var placement = new ShardPlacement(0, Ranges.of(LongStream.range(0, seats)));
        var target = new SectionWriter.Target(null, 0, placement, ShardPlacement.VACANT, () -> {});
        var copy = new OwnCopy(ledger, ArchiveSource.NONE, new MemoryArchive(), () -> {});
        long nanos = -THREADS.getCurrentThreadCpuTime();
        long garbage = -THREADS.getCurrentThreadAllocatedBytes();
        Contents contents = new PeriodCoder(copy, target, new Period.Span(Reach.NOTHING, end, 0, height, 0))
                .code(Ranges.NONE)
                .contents();
        nanos += THREADS.getCurrentThreadCpuTime();
        garbage += THREADS.getCurrentThreadAllocatedBytes();
        long actions = ledger.applied().position();
        System.out.printf(
                "coded for %d seats: %.2f us and %d bytes of garbage an action; roots %08x%n",
                seats,
                nanos / 1e3 / actions,
                garbage / actions,
                contents.sections().stream().map(Section::roots).toList().hashCode());
    }

    /** The first block of version 4 takes this much longer. */
    private void upgrade() {
        BlockHeader last = ledger.applied();
        var block = new BlockContext(
                ledger.genesis(), ledger.committee(), last, last.timeMillis(), VersionEnds.NONE, Version.THIRD);
        long cpuBefore = processCpuNanos();
        long start = System.nanoTime();
        new LedgerRules(ledger.books().state(), block).begin();
        System.out.printf(
                "the upgrade's pass took %.2f s and %.2f core-seconds%n",
                (System.nanoTime() - start) / 1e9, (processCpuNanos() - cpuBefore) / 1e9);
    }

    private record Timings(long[] applyNanos, long[] certifyNanos, long makingNanos, long makingBytes) {}

    private Timings runBlocks(int blockActions, int seconds, boolean isPaced) {
        var apply = new long[seconds * RATE / blockActions];
        var certify = new long[apply.length];
        var uncertified = new ArrayDeque<Applied>();
        long making = 0;
        long makingBytes = 0;
        long start = System.nanoTime();
        for (int block = 0; block < apply.length; block++) {
            making -= THREADS.getCurrentThreadCpuTime();
            makingBytes -= THREADS.getCurrentThreadAllocatedBytes();
            if (block % 4 == 0) {
                noteThreads();
            }
            while (unordered.size() < ORDERING_BLOCKS) {
                List<CheckedEvent> admitted = nextEvents(blockActions);
                unordered.add(admitted);
                if (PREFETCHES) {
                    prefetcher.execute(() ->
                            admitted.forEach(each -> ledger.prefetchOf(each).ifPresent(Runnable::run)));
                }
            }
            making += THREADS.getCurrentThreadCpuTime();
            makingBytes += THREADS.getCurrentThreadAllocatedBytes();
            List<CheckedEvent> events = unordered.remove();
            if (isPaced) {
                LockSupport.parkNanos(start + 1_000_000_000L * block * blockActions / RATE - System.nanoTime());
            }
            long began = System.nanoTime();
            uncertified.add(ledger.apply(0, ledger.applied().nextRound(), System.currentTimeMillis(), events)
                    .orElseThrow());
            apply[block] = System.nanoTime() - began;
            if (uncertified.size() > CERTIFICATE_LAG_BLOCKS) {
                ledger.certify(Town.certified(uncertified.remove()));
            }
            certify[block] = System.nanoTime() - began - apply[block];
        }
        uncertified.forEach(applied -> ledger.certify(Town.certified(applied)));
        return new Timings(apply, certify, making, makingBytes);
    }

    /** As in a network, a quarter of the actions miss their round, so a busy account's numbers come out of order. */
    private List<CheckedEvent> nextEvents(int actions) {
        Stream.generate(this::action)
                .limit(actions + actions / 3 - unsent.size())
                .forEach(unsent::add);
        Collections.shuffle(unsent, random);
        List<Action> sent = unsent.subList(0, actions);
        var events = new ArrayList<CheckedEvent>();
        sent.stream()
                .map(action -> Action.of(action.bytes().clone()))
                .gather(Gatherers.windowFixed(Math.ceilDiv(actions, EVENTS_PER_BLOCK)))
                .forEach(some -> events.add(
                        new CheckedEvent(Hash.ZERO, 0, LIARS + 1 + events.size(), some, List.of(), List.of())));
        sent.clear();
        IntStream.rangeClosed(1, LIARS).mapToObj(this::flood).forEach(events::add);
        return events;
    }

    private CheckedEvent flood(int liar) {
        Stream<Action> actions = switch (AIM) {
            case "joins" ->
                Stream.generate(() -> unsigned(anybody(), new Operation.Join(random.nextInt(SPACES))))
                        .limit(40);
            case "junk" -> Stream.generate(() -> junk(anyPayment())).limit(60);
            case "batches" -> Stream.generate(() -> junk(anyBatch())).limit(4);
            default -> throw new IllegalArgumentException("no such aim: " + AIM);
        };
        return new CheckedEvent(Hash.ZERO, 0, liar, actions.toList(), List.of(), List.of());
    }

    private int anybody() {
        return random.nextInt(nextNumbers.length);
    }

    private Operation.Transfer anyPayment() {
        return new Operation.Transfer(anybody(), 1, "x");
    }

    private Operation anyBatch() {
        return new PaymentRun("x", Stream.generate(this::anyPayment).limit(256).toList()).batch(0);
    }

    /** Its key is not its account's, so it takes no position. */
    private Action junk(Operation operation) {
        return Action.create(
                ledger.genesis().hash(),
                anybody(),
                keyOf(Integer.MAX_VALUE),
                0,
                Action.NO_EXPIRY,
                operation,
                _ -> SIGNATURE);
    }

    private Action action() {
        int member = draw(nextNumbers.length, 0.8);
        int other = draw(nextNumbers.length, 1.001);
        int space = draw(SPACES, 1.1);
        double kind = random.nextDouble();
        if (kind < MIX[0]) {
            return unsigned(other % TREASURIES, new Operation.Transfer(other, 1));
        }
        if (kind < MIX[2]) {
            return unsigned(member, new Operation.Transfer(kind < MIX[1] ? member % TREASURIES : other, 1));
        }
        if (kind < MIX[3]) {
            return unsigned(member, Operation.Publish.unsalted(member % SPACES, new byte[BODY_BYTES]));
        }
        Role role = random.nextBoolean() ? Role.MEMBER : Role.MODERATOR;
        return kind < MIX[4]
                ? unsigned(member, new Operation.Join(space))
                : unsigned(member % SPACES, new Operation.SetRole(member % SPACES, member, role));
    }

    /** By a continuous power law, with the ranks scattered over all numbers. */
    private int draw(int count, double skew) {
        double power = IS_UNIFORM ? 1 : 1 - skew;
        long rank = (long) Math.pow(1 + random.nextDouble() * (Math.pow(count + 1, power) - 1), 1 / power);
        return (int) (rank * 2_654_435_761L % count);
    }

    private static Access guarded(int member, int members) {
        List<Board.Trustee> guardians = IntStream.of(1, 2)
                .map(step -> (member + step) % members)
                .sorted()
                .mapToObj(other -> new Board.Trustee(other, keyOf(other)))
                .toList();
        return new Access(
                List.of(keyOf(member), keyOf(~member)),
                Board.ofGuardians(guardians, 2, Duration.ofDays(3)),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                List.of(new Mandate.Monthly(keyOf(member), "rent", member % TREASURIES, 80_000, 680)));
    }

    private static PublicKey keyOf(int member) {
        var bytes = new byte[PublicKey.BYTES];
        new SplittableRandom(member).nextBytes(bytes);
        return PublicKey.of(bytes);
    }

    private Action unsigned(int signer, Operation operation) {
        return Action.create(
                ledger.genesis().hash(),
                signer,
                keyOf(signer),
                nextNumbers[signer]++,
                Action.NO_EXPIRY,
                operation,
                message -> SIGNATURE);
    }

    /** Of a hundred reads, 3 are of an old post, 20 of a space's newest, and the rest of an account. */
    private void read(int perSecond) {
        var draws = new SplittableRandom(2);
        long start = System.nanoTime();
        if (perSecond <= 0) {
            return;
        }
        for (long hundreds = 0; ; hundreds++) {
            LockSupport.parkNanos(start + hundreds * 100_000_000_000L / perSecond - System.nanoTime());
            for (int i = 0; i < 100; i++) {
                ledger.read(
                        i < 3
                                ? new Query.OfPost(
                                        draws.nextLong(founded.posts().count()))
                                : i < 23
                                        ? new Query.OfNewestPost(draws.nextInt(SPACES))
                                        : new Query.OfAccount(draws.nextInt(nextNumbers.length)));
            }
            reads.addAndGet(100);
        }
    }

    private static void report(String name, long[] nanos, int blockActions) {
        Arrays.sort(nanos);
        System.out.printf(
                "%s: mean %.2f us/action; a block takes %.1f ms (median), %.1f (p99), %.1f (max)%n",
                name,
                Arrays.stream(nanos).average().orElseThrow() / 1e3 / blockActions,
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6);
    }

    private static void reportThreads(Map<String, Long> before, long makingNanos, long actions) {
        Map<String, Long> threads = cpuNanosByThread();
        before.forEach((name, nanos) -> threads.merge(name, -nanos, Long::sum));
        threads.merge("main", -makingNanos, Long::sum);
        threads.forEach((name, nanos) -> System.out.printf("%s %.2f, ", name, nanos / 1e3 / actions));
        System.out.println("us an action by thread");
    }

    /** A pool may end a thread at any time, so this is done for every few blocks. */
    private static void noteThreads() {
        for (ThreadInfo thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
            if (thread != null) {
                CPU_NANOS.merge(
                        thread.getThreadName() + " " + thread.getThreadId(),
                        THREADS.getThreadCpuTime(thread.getThreadId()),
                        Math::max);
            }
        }
    }

    private static Map<String, Long> cpuNanosByThread() {
        noteThreads();
        var nanos = new TreeMap<String, Long>();
        CPU_NANOS.forEach((thread, own) -> Stream.of("main", "ForkJoin", "prefetch", "disk")
                .filter(thread::contains)
                .forEach(name -> nanos.merge(name, own, Long::sum)));
        return nanos;
    }

    /** One of Linux's counts. */
    private static long ofProcess(String file, String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self", file))) {
            return lines.filter(line -> line.startsWith(name))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long processCpuNanos() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }

    private static long collectorMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}

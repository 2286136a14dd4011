package coop.tidewater.node;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.node.cleanup.DiskPruning;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.LateDisk;
import coop.tidewater.node.startup.BadSector;
import coop.tidewater.node.startup.KeyChoice;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.node.startup.RepairLimit;
import coop.tidewater.node.startup.Retries;
import coop.tidewater.node.startup.StrandedException;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.api.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node running through the troubles that it can mend by itself: a damaged ledger, a block that differs from the
 * certified one, and a disk that is full or gives errors. Each is mended by stopping and starting again, which is always safe, and which checks
 * the state against a certified root. After any other halt the node stays up, to say why, until a person has looked.
 */
public final class Supervisor implements AutoCloseable {
    /** The node stops with this much left, so that no write is cut short, and starts again with twice as much. */
    static final long RESERVE_BYTES = 256_000_000;

    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final Pattern NO_ROOM = Pattern.compile("No space left on device|Disk quota exceeded");

    /** More than a start makes. */
    private static final int FILES_TO_START = 64;

    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final Tap tap;
    private final Platform platform;
    private final LongSupplier freeBytes;
    private final RepairLimit repairs = new RepairLimit();
    private final KeyChoice keys;
    private final Retries retries = new Retries();
    /** Absent while it starts again, so that two states are never in the heap at once. */
    private volatile @Nullable Node node;

    private volatile @Nullable NodeStatus lastStatus;
    private String reported = "";
    private long reportDueMillis;

    Supervisor(NodeConfig config, boolean isRestored, Tap tap, LongSupplier freeBytes) {
        this(config, isRestored, tap, Platform.system(config), freeBytes);
    }

    public Supervisor(NodeConfig config, boolean isRestored, Tap tap, Platform platform, LongSupplier freeBytes) {
        this.platform = platform;
        this.tap = tap;
        this.config = config;
        this.freeBytes = freeBytes;
        this.keys = new KeyChoice(config);
        this.node = start(isRestored, Supervisor::saysNoRoom);
    }

    public NodeStatus status() {
        Node running = node;
        return running == null ? Objects.requireNonNull(lastStatus) : running.status();
    }

    private Node node() {
        return Objects.requireNonNull(node);
    }

    /** To be called a few times a second. */
    public void tend() {
        long free = freeBytes.getAsLong();
        switch (node().state()) {
            case STARTING, CATCHING_UP, SWAMPED, FILLING_IN, SERVING, STALLED -> {
                report(status());
                if (free < RESERVE_BYTES) {
                    node().halt("the disk of %s is full. Nothing is lost, and the node goes on once %d MB are free"
                            .formatted(config.dataFolder(), 2 * RESERVE_BYTES / 1_000_000));
                    node().awaitDisk();
                } else if (keys.changes(
                        node().opened().keys(),
                        node().roster(),
                        status().peers(),
                        platform.clock().nowMillis())) {
                    restartAfter(_ -> "with the keys in " + keys.config().keyFile());
                }
            }
            case RESTARTING, FAILED ->
                node().failure().ifPresentOrElse(failure -> judge(failure, free), () -> node().stayHalted());
            case AWAITING_DISK -> {
                if (free >= 2 * RESERVE_BYTES && retries.isDue(platform.clock().nowMillis()) && canMakeFiles()) {
                    restartAfter(_ -> "the disk takes writes again");
                }
            }
            case HALTED -> {}
        }
    }

    /** A repair needs room too, so on a full disk any other failure is left for later. */
    private void judge(Throwable failure, long free) {
        if (saysNoRoom(failure) || (free < RESERVE_BYTES && isOfTheDisk(failure))) {
            node().awaitDisk();
        } else if (isOfABadSector(failure) && mayRepair()) {
            restartAfter(data -> "a file stays unreadable, and the ledger is kept in "
                    + data.aside().setUnreadableLedgerAside());
        } else if (mayPass(failure)) {
            retries.failed(platform.clock().nowMillis());
            node().awaitDisk();
        } else if (free >= RESERVE_BYTES) {
            repair(failure);
        }
    }

    private boolean isOfABadSector(Throwable failure) {
        return causesOf(failure).anyMatch(cause -> cause instanceof StoreException store && store.mayPass())
                && BadSector.isIn(
                        DataFolder.ledgerIn(config.dataFolder()),
                        causesOf(failure).toList().toString())
                && canMakeFiles();
    }

    private boolean mayRepair() {
        return repairs.allowsOne(TimeUnit.MILLISECONDS.toNanos(platform.clock().nowMillis()));
    }

    /** Such as a lack of inodes or of descriptors, or a volume that is away for a while. */
    private static boolean mayPass(Throwable failure) {
        return causesOf(failure)
                .anyMatch(cause ->
                        cause instanceof IOException || (cause instanceof StoreException store && store.mayPass()));
    }

    private static boolean isOfTheDisk(Throwable failure) {
        return causesOf(failure).anyMatch(cause -> cause instanceof IOException || cause instanceof StoreException);
    }

    private static boolean saysNoRoom(Throwable failure) {
        return causesOf(failure)
                .anyMatch(cause ->
                        NO_ROOM.matcher(String.valueOf(cause.getMessage())).find());
    }

    private static Stream<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }

    private boolean canMakeFiles() {
        List<Path> probes = IntStream.range(0, FILES_TO_START)
                .mapToObj(index -> config.dataFolder().resolve("probe-" + index))
                .toList();
        try {
            for (Path probe : probes) {
                Files.write(probe, new byte[1]);
            }
            return true;
        } catch (IOException none) {
            return false;
        } finally {
            probes.forEach(Supervisor::deleteProbe);
        }
    }

    private static void deleteProbe(Path probe) {
        try {
            Files.deleteIfExists(probe);
        } catch (IOException stays) {
            // The next probe takes its place.
        }
    }

    private void repair(Throwable failure) {
        if (failure instanceof StrandedException) {
            restartAfter(_ -> "nothing is wrong with its disk");
            return;
        }
        boolean isDamage = isDamage(failure);
        if (!(isDamage || failure instanceof DivergenceException) || !mayRepair()) {
            node().stayHalted();
            return;
        }
        // Only certified blocks reach the disk, so a divergence says nothing against it, unless a rescue gave them up.
        boolean isGivenUp = failure instanceof DivergenceException lost && lost.isOnDisk();
        restartAfter(data -> {
            if (failure instanceof DivergenceException divergence) {
                if (divergence.firstGivenUpHeight().isPresent()) {
                    saveGivenUp(divergence.firstGivenUpHeight().getAsLong(), data);
                }
                // A rescue may have ended an epoch short of what the log decides, which it would only decide again.
                data.raiseFirstOpenEpoch(divergence.firstOpenEpoch());
            }
            Path evidence = data.aside().keepEvidence(String.valueOf(failure.getMessage()));
            if (failure instanceof DivergenceException divergence && divergence.isInTheLog()) {
                Recovery.abandonLog(keys.config(), data, divergence.firstOpenEpoch());
            }
            if (isGivenUp) {
                data.declare(DataFolder.Origin.RESTORED);
            }
            return "the evidence is in " + evidence
                    + (isDamage || isGivenUp
                            ? ", and the ledger in " + data.aside().setLedgerAside()
                            : "");
        });
    }

    private void saveGivenUp(long restartHeight, DataFolder data) throws IOException {
        Genesis genesis = config.readGenesis();
        try (Ledger ledger = Recovery.openLedger(config, genesis, data, platform)) {
            new LateDisk(ledger, Recovery.loggedEvents(keys.config(), data, genesis.hash(), platform))
                    .saveFrom(restartHeight, config.dataFolder())
                    .ifPresent(advice -> LOG.log(WARNING, advice));
        }
    }

    private void restartAfter(Remedy remedy) {
        lastStatus = status();
        node().close();
        node = null;
        try {
            apply(remedy);
        } catch (SetupException | StoreException | UncheckedIOException e) {
            if (!mayPass(e)) {
                throw e;
            }
            // As after a crash at this point, the node meets the same trouble again.
            LOG.log(WARNING, e.getMessage());
        }
        node = start(false, Supervisor::mayPass);
    }

    /** @param isWaitedOut at a first start most errors are of the set-up, and its operator is there to read them */
    private Node start(boolean isRestored, Predicate<Throwable> isWaitedOut) {
        if (Files.isDirectory(config.dataFolder()) && (freeBytes.getAsLong() < 2 * RESERVE_BYTES || !canMakeFiles())) {
            makeRoom();
        }
        while (true) {
            try {
                return startOnASoundLedger(isRestored);
            } catch (SetupException e) {
                if (!isWaitedOut.test(e)) {
                    throw e;
                }
                LOG.log(
                        WARNING,
                        e.getMessage() + ". Nothing is lost, and the node starts once "
                                + (saysNoRoom(e) ? "there is room" : "that has passed"));
                LockSupport.parkNanos(REPORT_INTERVAL.toNanos());
            }
        }
    }

    private void makeRoom() {
        try {
            new DiskPruning(config, platform).pruneSafely().ifPresent(advice -> LOG.log(WARNING, advice));
        } catch (IOException | RuntimeException e) {
            // The start meets the same trouble, and knows what to do about it.
            LOG.log(WARNING, "cannot prune the ledger: " + e.getMessage());
        }
    }

    private Node startOnASoundLedger(boolean isRestored) {
        try {
            return Node.start(keys.config(), isRestored, tap, platform);
        } catch (SetupException e) {
            if (isDamage(e.getCause())) {
                apply(data -> e.getMessage() + "; the ledger is kept in "
                        + data.aside().setLedgerAside());
            } else if (!saysNoRoom(e) && isOfABadSector(e)) {
                apply(data -> e.getMessage() + "; the ledger is kept in "
                        + data.aside().setUnreadableLedgerAside());
            } else {
                throw e;
            }
            return Node.start(keys.config(), isRestored, tap, platform);
        }
    }

    private static boolean isDamage(@Nullable Throwable failure) {
        return failure instanceof StoreException store && store.isDamage();
    }

    private interface Remedy {
        /** Says what it did. */
        String applyTo(DataFolder data) throws IOException;
    }

    private void apply(Remedy remedy) {
        try (DataFolder data =
                DataFolder.open(config.dataFolder(), config.readGenesis().hash(), config.id())) {
            LOG.log(WARNING, "starting again: " + remedy.applyTo(data));
        } catch (IOException e) {
            throw SetupException.cannot("repair " + config.dataFolder(), e);
        }
    }

    /** A new stage is logged at once, and new figures every few seconds. */
    private void report(NodeStatus status) {
        String line = status.phase().words() + (status.reason().isEmpty() ? "" : "; " + status.reason());
        boolean isDue = platform.clock().nowMillis() >= reportDueMillis;
        if (!line.equals(reported) && (isDue || !stageOf(line).equals(stageOf(reported)))) {
            LOG.log(INFO, line);
            reported = line;
            reportDueMillis = platform.clock().nowMillis() + REPORT_INTERVAL.toMillis();
        }
    }

    private static String stageOf(String line) {
        return line.replaceAll("\\d+|:.*", "");
    }

    @Override
    public void close() {
        Optional.ofNullable(node).ifPresent(Node::close);
    }
}

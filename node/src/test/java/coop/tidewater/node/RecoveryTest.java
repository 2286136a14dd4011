package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Patience;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.startup.RepairLimit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, which take a snapshot every few blocks, lose their disks, their minds or their room. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecoveryTest {
    private static final int SNAPSHOT_BLOCKS = 4;
    private static final long PLENTY_BYTES = Long.MAX_VALUE / 4;

    private final ScheduledExecutorService tender = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong freeBytes = new AtomicLong(PLENTY_BYTES);
    private TestNetwork network;
    private Supervisor inProcess;
    private long payments;
    private long position;

    @BeforeEach
    void found(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        network = new TestNetwork(folder, 4, Map.of("snapshot-blocks", "" + SNAPSHOT_BLOCKS));
    }

    @AfterEach
    void stop() {
        tender.close();
        Optional.ofNullable(inProcess).ifPresent(Supervisor::close);
        network.close();
    }

    @Test
    void anEmptyDiskIsFilledInSpiteOfALyingPeerAndTheNodeCountsAgain() throws Exception {
        network.start(0, 1, 3);
        startInProcess(2, altering("send", arguments -> {
            if (arguments[1] instanceof Message.Slice piece
                    && piece.request() instanceof Message.AskPiece
                    && piece.bytes().length > 0) {
                piece.bytes()[piece.bytes().length / 2] ^= 1;
            }
        }));
        payThrough(3);
        network.kill(3);
        network.wipe(3);
        submit(0, network.byPayer(erasureOf(1)));
        Action missed = network.nextPayment();
        Receipt given = pay(0, missed);
        payFor(3 * SNAPSHOT_BLOCKS);

        network.start(3);
        submit(3, network.byPayer(erasureOf(300)));
        assertHoldsEverything(3, 1, 300);
        assertThat(count(3, "snapshots_restored")).isPositive();
        assertThat(count(3, "pieces_forged")).isPositive();
        assertThat(network.outputOf(3)).contains("catching up; waiting for ").doesNotContain("WARNING", "SEVERE");
        // It may say "ask another" while it fills in. Any other answer but the first receipt fails.
        assertThat(network.insist(3, node -> node.submit(missed)).join().inclusion())
                .isEqualTo(given.inclusion());

        awaitReady(3);
        network.kill(0);
        payThrough(3);
    }

    /** Each as soon as the last says that it is back. There is no archive meanwhile. */
    @Test
    @Tag("long")
    void nothingIsLostWhenEveryDiskIsReplacedInTurn() throws Exception {
        network.start(0, 1, 2, 3);
        payFor(Segment.BLOCKS);
        Action payment = network.nextPayment();
        Receipt given = pay(0, payment);
        for (int id = 0; id < 4; id++) {
            network.kill(id);
            network.wipe(id);
            for (int blocks = 0; blocks < 3 * SNAPSHOT_BLOCKS; blocks++) {
                payThrough((id + 1) % 4);
            }
            network.start(id);
            awaitBack(id);
            assertThat(count(id, "snapshots_restored")).isPositive();
        }

        for (int id = 0; id < 4; id++) {
            assertHoldsEverything(id);
            assertThat(network.client(id).submit(payment).join().inclusion()).isEqualTo(given.inclusion());
        }
        assertAnArchiveFillsFrom(0, Segment.BLOCKS);
    }

    /** An archive asks only its co-op's own node, unless it is told of others. */
    @Test
    @Tag("long")
    void aNodeIsNotBackUntilItHasWhatItSkippedAndItsArchiveThenGoesOn() throws Exception {
        // Only what is not sealed has to be fetched, so two seats get no room for their shards.
        Files.createFile(network.node(0).data().resolve("shards"));
        Files.createFile(network.node(1).data().resolve("shards"));
        network.start(0, 1, 2);
        network.wipe(3);
        payFor(Segment.BLOCKS);
        var getsOldPages = new AtomicBoolean();
        var getsOldBlocks = new AtomicBoolean();
        var getsChains = new AtomicBoolean();
        startInProcess(3, altering("send", arguments -> {
            boolean isForOldPage = arguments[1] instanceof Message.AskPiece(PieceId id)
                    && id.kind() == PieceId.Kind.POSTS
                    && id.number() == 0;
            if ((isForOldPage && !getsOldPages.get())
                    || (arguments[1] instanceof Message.AskSkipped && !getsOldBlocks.get())
                    || (arguments[1] instanceof Message.AskChains && !getsChains.get())) {
                arguments[1] = new Message.Echo(0);
            }
        }));

        for (var lack : List.of(
                Map.entry("older posts", getsOldPages),
                Map.entry("older blocks", getsOldBlocks),
                Map.entry("lines", getsChains))) {
            await(() -> inProcess.status().isServing()
                    && inProcess.status().reason().contains(lack.getKey()));
            payThrough(3);
            assertThat(inProcess.status().isBack()).isFalse();
            assertThatThrownBy(() -> network.pageOf(3, "/ready")).hasMessageContaining("503");
            lack.getValue().set(true);
        }
        awaitBack(3);
        assertThat(network.pageOf(3, "/ready")).contains("serving");
        assertAnArchiveFillsFrom(3, Segment.BLOCKS);
    }

    @Test
    @Tag("long")
    void norIsItBackUntilItHasItsShards() throws Exception {
        network.start(0, 1, 2);
        network.wipe(3);
        payUntilReleased();
        var getsShards = new AtomicBoolean();
        startInProcess(3, altering("send", arguments -> {
            if (arguments[1] instanceof Message.AskHistory && !getsShards.get()) {
                arguments[1] = new Message.Echo(0);
            }
        }));

        await(() ->
                inProcess.status().isServing() && inProcess.status().reason().contains("periods of history"));
        payThrough(3);
        assertThatThrownBy(() -> network.pageOf(3, "/ready")).hasMessageContaining("503");
        assertThat(network.pageOf(3, "/metrics")).contains("commons_phase{phase=\"serving\"} 0", "commons_back 0");

        getsShards.set(true);
        awaitBack(3);
        assertAnArchiveFillsFrom(3, Segment.BLOCKS);
    }

    private void payUntilReleased() {
        do {
            payFor(Segment.BLOCKS);
        } while (network.insist(0, node -> node.answer(new Query.OfGovernance(), 0))
                        .join()
                        .open(new Query.OfGovernance())
                        .orElseThrow()
                        .archives()
                        .released()
                        .height()
                == 0);
    }

    @Test
    void aStartOnAFullDiskPrunesOnlyWhatItHasItsShardsOf() throws Exception {
        network.start(0, 1, 2, 3);
        payUntilReleased();
        payFor(Segment.BLOCKS);
        awaitBack(3);
        IntStream.range(0, 4).forEach(network::kill);
        Files.writeString(network.node(3).configFile(), "\nhistory = 0 MB\n", StandardOpenOption.APPEND);
        NodeConfig config = NodeConfig.read(network.node(3).configFile());
        Path shards = config.dataFolder().resolve("shards");

        Path away = Files.move(shards, shards.resolveSibling("away"));
        assertThat(keepsTheFirstLinesOnAFullDisk(config)).isTrue();
        Files.move(away, shards);
        assertThat(keepsTheFirstLinesOnAFullDisk(config)).isFalse();
    }

    private boolean keepsTheFirstLinesOnAFullDisk(NodeConfig config) {
        new Supervisor(config, false, Tap.NONE, () -> 0).close();
        try (Ledger ledger = Ledger.open(
                network.genesis,
                Optional.empty(),
                config.dataFolder().resolve("ledger"),
                config.cadence(),
                Ledger.KEEP_ALL_HISTORY)) {
            return ledger.lines().volumeAt(1).isPresent();
        }
    }

    private void assertAnArchiveFillsFrom(int id, long height) {
        try (var client = LedgerClient.of(
                network.genesis.hash(),
                List.of(network.client(id).endpoint()),
                Patience.STANDARD.givingUpAfter(Duration.ofSeconds(15)))) {
            var archiver = new Archiver(new MemoryArchive(), Optional.empty(), client, Optional.empty());
            archiver.catchUp();
            assertThat(archiver.held().height()).isGreaterThanOrEqualTo(height);
        }
    }

    @Test
    void aNodeThatIsGivenNoBlocksVotesAndServesItsMembersThroughItsPeers() throws Exception {
        network.start(0, 1, 2, 3);
        payThrough(3);
        network.kill(3);
        payFor(Rules.MAX_STANDARD_DEPTH);
        long missedPosition = position;
        var isStarved = new AtomicBoolean(true);
        startInProcess(3, altering("send", arguments -> {
            if (arguments[1] instanceof Message.Request && isStarved.get()) {
                arguments[1] = new Message.Echo(0);
            }
        }));

        Action payment = network.nextPayment();
        pay(3, payment);
        assertHoldsEverything(3);
        assertThat(network.insist(3, node -> node.receipt(payment.id())).join().position())
                .isEqualTo(position);
        while (count(3, "starts_ahead") == 0) {
            payThrough(3);
        }
        assertThat(network.client(3).status().join().position()).isLessThan(missedPosition);

        isStarved.set(false);
        network.kill(0);
        payThrough(3);
    }

    @Test
    @Tag("long")
    void aNodeWhoseDiskHangsSaysSoAndIsNotCountedUntilItGoesOn() throws Exception {
        var hangs = new AtomicBoolean();
        var mark = new AtomicLong();
        var parts = new AtomicReference<Tap.Parts>();
        Tap hanging = altering("sync", arguments -> {
            mark.set((long) arguments[0]);
            arguments[0] = hangs.get() ? 0L : arguments[0];
        });
        network.start(0, 1, 3);
        startInProcess(2, new Tap() {
            @Override
            public Effects effects(Parts real) {
                parts.set(real);
                return hanging.effects(real);
            }
        });
        await(() -> signersSeenBy(0) == 4 && inProcess.status().isBack());

        hangs.set(true);
        await(() -> signersSeenBy(0) == 3 && inProcess.status().reason().contains("its disk"));
        assertThatThrownBy(() -> network.pageOf(2, "/ready")).hasMessageContaining("503");
        payThrough(0);

        hangs.set(false);
        parts.get().post().accept(_ -> parts.get().effects().sync(mark.get()));
        await(() -> signersSeenBy(0) == 4 && inProcess.status().isBack());
    }

    @Test
    @Tag("long")
    void soDoesOneWhoseLedgerAloneHangs() throws Exception {
        network.start(0, 1, 3);
        startInProcess(2, Tap.NONE);
        await(() -> signersSeenBy(0) == 4 && inProcess.status().isBack());

        // Each sync ends by writing to that file, and opening a pipe waits for its other end.
        Path mark = network.node(2).data().resolve("ledger/SYNCED");
        Path pipe = network.node(2).data().resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, mark, StandardCopyOption.ATOMIC_MOVE);
        try {
            payFor(8 * Cadence.STANDARD.blocksPerSync());
            await(() -> signersSeenBy(0) == 3 && inProcess.status().reason().contains("its disk"));
            assertThatThrownBy(() -> network.pageOf(2, "/ready")).hasMessageContaining("503");
        } finally {
            Files.move(mark, pipe);
            assertThat(Files.readAllBytes(pipe)).isNotEmpty();
        }
        await(() -> signersSeenBy(0) == 4 && inProcess.status().isBack());
    }

    private int signersSeenBy(int id) {
        return network.insist(id, NodeClient::status).join().node().signers();
    }

    @Test
    void aNodeThatStartsAgainOfItselfDoesNotSayThatItHasHalted() throws IOException {
        AtomicReference<Effects> effects = startWithItsEffectsInReach();

        Effects first = effects.get();
        first.startAgain("it may be needed");
        assertThat(inProcess.status().phase()).isEqualTo(NodeStatus.Phase.STARTING);
        inProcess.tend();
        assertThat(effects.get()).isNotSameAs(first);
        payThrough(2);
        assertThat(filesOf(2, "halted")).isEmpty();
    }

    @Test
    void aLateDiskSaysThatItIsStartingForAsLongAsThatIsTrue() throws IOException {
        AtomicReference<Effects> effects = startWithItsEffectsInReach();

        for (int repairs = 0; repairs < RepairLimit.MAX_IN_A_ROW; repairs++) {
            effects.get().abandonedLog(0);
            assertThat(inProcess.status().phase()).isEqualTo(NodeStatus.Phase.STARTING);
            inProcess.tend();
        }
        assertThat(filesOf(2, "halted")).isEmpty();

        effects.get().abandonedLog(0);
        inProcess.tend();
        assertThat(inProcess.status().phase()).isEqualTo(NodeStatus.Phase.HALTED);
    }

    /** Nothing tends node 2, so it starts again only when the test says so. */
    private AtomicReference<Effects> startWithItsEffectsInReach() throws IOException {
        var effects = new AtomicReference<Effects>();
        network.start(0, 1, 3);
        inProcess = new Supervisor(
                NodeConfig.read(network.node(2).configFile()),
                false,
                new Tap() {
                    @Override
                    public Effects effects(Parts real) {
                        effects.set(real.effects());
                        return real.effects();
                    }
                },
                freeBytes::get);
        payThrough(2);
        return effects;
    }

    @Test
    void aFullDiskAndADivergenceStopTheNodeAndItMendsItself() throws Exception {
        var dropsARound = new AtomicBoolean();
        network.start(0, 1, 3);
        startInProcess(2, altering("apply", arguments -> {
            var round = (OrderedRound) arguments[1];
            if (!round.events().isEmpty() && dropsARound.getAndSet(false)) {
                arguments[1] = new OrderedRound(round.round(), round.timeMillis(), round.judgeMillis(), List.of());
            }
        }));
        payThrough(2);

        freeBytes.set(Supervisor.RESERVE_BYTES - 1);
        await(() -> inProcess.status().phase() == NodeStatus.Phase.HALTED);
        assertThatThrownBy(() -> network.client(2).submit(network.nextPayment()).join())
                .hasMessageContaining("is full");
        payThrough(0);
        freeBytes.set(PLENTY_BYTES);
        payThrough(2);

        dropsARound.set(true);
        while (filesOf(2, "evidence-").isEmpty()) {
            payThrough(0);
        }
        payThrough(2);
        assertHoldsEverything(2);
        assertThat(filesOf(2, "evidence-").getFirst().resolve("account.txt"))
                .content()
                .contains("is not the certified one");
    }

    /** As under a release with a changed rule. Its ledger is sound, and may hold history that no peer does. */
    @Test
    @Tag("long")
    void aNodeThatKeepsDivergingKeepsItsLedger() throws Exception {
        network.start(0, 1, 3);
        startInProcess(2, altering("apply", arguments -> {
            var round = (OrderedRound) arguments[1];
            arguments[1] = new OrderedRound(round.round(), round.timeMillis(), round.judgeMillis(), List.of());
        }));

        while (filesOf(2, "evidence-").size() < RepairLimit.MAX_IN_A_ROW) {
            payThrough(0);
        }

        assertThat(filesOf(2, "ledger-damaged")).isEmpty();
    }

    @Test
    void aNodeWhoseWriteFoundNoRoomGoesOnThoughBytesWereFreeAllAlong() throws Exception {
        var failsOnce = new AtomicBoolean();
        network.start(0, 1, 3);
        startInProcess(2, altering("send", _ -> {
            if (failsOnce.getAndSet(false)) {
                throw new UncheckedIOException(new IOException("events/7: No space left on device"));
            }
        }));
        payThrough(2);

        failsOnce.set(true);
        await(() -> !failsOnce.get());

        payThrough(2);
    }

    @Test
    void anErrorThatPassesCostsANodeOnlyARestartEvenIfItMeetsItAgainAsItStarts() throws Exception {
        var errors = new AtomicInteger();
        Runnable disk = () -> {
            if (errors.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
                throw new StoreException("cannot read", new IOException("Input/output error"));
            }
        };
        Tap applying = altering("apply", _ -> disk.run());
        network.start(0, 1, 3);
        startInProcess(2, new Tap() {
            @Override
            public Effects effects(Parts real) {
                disk.run();
                return applying.effects(real);
            }
        });
        payThrough(2);

        errors.set(2);
        await(() -> errors.get() == 0);

        payThrough(2);
        assertThat(filesOf(2, "ledger-damaged")).isEmpty();
    }

    @Test
    @Tag("long")
    void soDoesOneThatFindsNoRoomAsItStarts() throws Exception {
        var failsOnce = new AtomicBoolean(true);
        network.start(0, 1, 3);
        startInProcess(2, new Tap() {
            @Override
            public Effects effects(Parts real) {
                if (failsOnce.getAndSet(false)) {
                    throw SetupException.cannot("start", new IOException("No space left on device"));
                }
                return real.effects();
            }
        });

        payThrough(2);
    }

    @Test
    @Tag("long")
    void aNodeThatGetsNoNewBlockSaysSoAndStillAnswersReads() throws Exception {
        network.start(0, 1, 3);
        startInProcess(2, Tap.NONE);
        payThrough(2);

        network.kill(0, 1);
        await(() -> inProcess.status().phase() == NodeStatus.Phase.STALLED);
        assertThat(inProcess.status().isBack()).isFalse();
        assertThat(inProcess.status().isServing()).isTrue();

        network.start(0, 1);
        await(() -> inProcess.status().isBack());
    }

    @Test
    @Tag("long")
    void nodesThatHaveLostOnlyTheirLedgersDoNotAnswerFromThePast() throws Exception {
        network.start(0, 1, 2, 3);
        payThrough(0);
        // A start begins a new segment of the log, so that the first can be trimmed.
        network.kill(0, 1, 2, 3);
        network.start(0, 1, 2, 3);
        List<Path> folders =
                Stream.of(0, 1, 2).map(id -> network.node(id).data()).toList();
        while (folders.stream().anyMatch(data -> Files.exists(data.resolve("events/000000000000.events")))) {
            payThrough(0);
        }
        network.kill(0, 1, 2, 3);
        for (Path data : folders) {
            Files.move(data.resolve("ledger"), data.resolveSibling("lost"));
        }

        network.start(0, 1, 2);
        network.insist(0, NodeClient::status).join();
        for (int tries = 0; tries < 300; tries++) {
            long balance = network.client(0)
                    .read(new Query.OfAccount(TestNetwork.PAYEE), 0)
                    .thenApply(reading -> reading.value().orElseThrow().balance())
                    .exceptionally(_ -> payments)
                    .join();
            assertThat(balance).as("the payee's balance").isEqualTo(payments);
            Thread.sleep(100);
        }
    }

    @Test
    @Tag("long")
    void aDamagedLedgerIsSetAsideAndFetchedAnew() throws Exception {
        network.start(0, 1, 2, 3);
        payThrough(1);
        network.kill(1);
        damageAnOldPostOf(1);

        network.start(1);
        assertHoldsEverything(1);
        payThrough(1);
        assertThat(filesOf(1, "ledger-damaged")).hasSize(1);
        assertThat(network.outputOf(1)).contains("checksum mismatch");
    }

    /** Their event logs are sound, so they know what they have signed. */
    @Test
    @Tag("long")
    void damagedLedgersOnHalfOfTheNodesNeedNoRescue() throws Exception {
        network.start(0, 1, 2, 3);
        payThrough(1);
        payFor(2 * SNAPSHOT_BLOCKS);
        network.kill(0, 1, 2, 3);
        for (int id : List.of(1, 2)) {
            Files.writeString(network.node(id).data().resolve("ledger/CURRENT"), "MANIFEST-999999\n");
        }

        network.start(0, 1, 2, 3);
        payThrough(1);
        assertHoldsEverything(2);
        assertThat(filesOf(1, "ledger-damaged")).hasSize(1);
    }

    /** A folder in a file's place can be opened, and fails every read. */
    @Test
    @Tag("long")
    void aFileThatStaysUnreadableIsMendedAsDamageIs() throws Exception {
        network.start(0, 1, 2, 3);
        payFor(2 * SNAPSHOT_BLOCKS);
        network.kill(1);
        Path current = network.node(1).data().resolve("ledger/CURRENT");
        Files.delete(current);
        Files.createDirectory(current);

        startInProcess(1, Tap.NONE);

        assertHoldsEverything(1);
        assertThat(filesOf(1, "ledger-damaged")).hasSize(1);
    }

    private void damageAnOldPostOf(int id) throws IOException {
        try (Stream<Path> files = Files.list(network.node(id).data().resolve("ledger"))) {
            for (Path file :
                    files.filter(any -> any.toString().endsWith(".sst")).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                int post = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("old post 1500");
                if (post >= 0) {
                    bytes[post] ^= 1;
                    Files.delete(file); // It is a link to a file that the other nodes share.
                    Files.write(file, bytes);
                }
            }
        }
    }

    @Test
    @Tag("long")
    void aNewNodeWithOnlyTheGenesisJoinsInALaterEpoch() throws Exception {
        network.start(0, 1, 2, 3);
        payThrough(0);
        network.admitNode();
        network.wipe(4);
        payFor(3 * SNAPSHOT_BLOCKS);

        network.start(4);
        assertHoldsEverything(4);
        awaitReady(4);
        network.kill(0);
        payThrough(4);
        assertThat(count(4, "snapshots_restored")).isPositive();
    }

    @Test
    @Tag("long")
    void anEmptyDiskComesBackThoughTooFewFoundersAreLeftToOfferASnapshot() throws Exception {
        network.start(0, 1, 2, 3);
        for (int id = 4; id < 6; id++) {
            network.admitNode();
            network.start(id);
            awaitReady(id);
        }
        for (int id = 3; id > 1; id--) {
            network.removeNode(id);
            network.kill(id);
        }
        network.kill(1);
        network.wipe(1);
        payFor(3 * SNAPSHOT_BLOCKS);

        network.start(1);
        awaitBack(1);
        assertHoldsEverything(1);
        network.kill(0);
        payThrough(1);
    }

    @Test
    @Tag("long")
    void anEmptyDiskThatTakesNoCallsLearnsFromOnePeerWhereTheOthersHaveMoved() throws Exception {
        Address second = network.rehouse(2);
        network.start(0, 1, 2);
        network.announceMove(2, second);
        network.kill(1);
        Address first = network.rehouse(1);
        network.start(1);
        network.announceMove(1, first);
        payFor(3 * SNAPSHOT_BLOCKS);
        network.rehouse(3);
        network.wipe(3);

        network.start(3);
        awaitBack(3);
        assertHoldsEverything(3);
    }

    @Test
    void aNodeThatHasBrokenAnInvariantStaysHaltedThoughItsDiskFillsAndEmpties() throws Exception {
        var replica = new CompletableFuture<Tap.Parts>();
        inProcess = new Supervisor(
                NodeConfig.read(network.node(2).configFile()), false, keeping(replica::complete), freeBytes::get);
        replica.join().post().accept(_ -> {
            throw new IllegalStateException("an invariant is broken");
        });
        await(() -> inProcess.status().phase() == NodeStatus.Phase.HALTED);

        freeBytes.set(0);
        inProcess.tend();
        freeBytes.set(PLENTY_BYTES);
        inProcess.tend();

        assertThat(inProcess.status().reason()).contains("an invariant is broken");
    }

    /** Or a large state would not fit in the heap. */
    @Test
    void aNodeThatStartsAgainHasLetGoOfItsFormerLedger() {
        var former = new AtomicReference<WeakReference<Effects>>();
        var isGone = new AtomicBoolean();
        Tap tap = keeping(parts -> {
            WeakReference<Effects> before = former.getAndSet(new WeakReference<>(parts.effects()));
            for (int tries = 0; before != null && !isGone.get() && tries < 300; tries++) {
                System.gc();
                isGone.set(before.refersTo(null));
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        });
        inProcess = new Supervisor(NodeConfig.read(network.node(2).configFile()), false, tap, freeBytes::get);

        freeBytes.set(0);
        inProcess.tend();
        freeBytes.set(PLENTY_BYTES);
        inProcess.tend();

        assertThat(isGone).isTrue();
    }

    private static Tap keeping(Consumer<Tap.Parts> keeper) {
        return new Tap() {
            @Override
            public Effects effects(Parts real) {
                keeper.accept(real);
                return real.effects();
            }
        };
    }

    private void startInProcess(int id, Tap tap) {
        inProcess = new Supervisor(NodeConfig.read(network.node(id).configFile()), false, tap, freeBytes::get);
        tender.scheduleWithFixedDelay(inProcess::tend, 0, 50, TimeUnit.MILLISECONDS);
    }

    /** Shows the arguments of one kind of effect to a meddler before it is carried out. */
    private static Tap altering(String effect, Consumer<Object[]> meddler) {
        return new Tap() {
            @Override
            public Effects effects(Parts real) {
                return (Effects) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {Effects.class}, (_, method, arguments) -> {
                            if (method.getName().equals(effect)) {
                                meddler.accept(arguments);
                            }
                            return method.invoke(real.effects(), arguments);
                        });
            }
        };
    }

    private Operation.Erase erasureOf(long post) {
        return Operation.Erase.of(
                post,
                network.insist(0, node -> node.answer(new Query.OfPostRecord(post), 0))
                        .join()
                        .proof());
    }

    private Receipt submit(int id, Action action) {
        Receipt receipt = network.insist(id, node -> node.submit(action)).join();
        assertThat(receipt.outcome().verdict()).isEqualTo(Verdict.DONE);
        position = receipt.position();
        return receipt;
    }

    private Receipt pay(int id, Action payment) {
        payments++;
        return submit(id, payment);
    }

    private void payThrough(int id) {
        pay(id, network.nextPayment());
    }

    /** Each payment waits for the last one's receipt, so it is in a later block. */
    private void payFor(int blocks) {
        IntStream.range(0, blocks).forEach(_ -> payThrough(0));
    }

    private void assertHoldsEverything(int id, int... erased) {
        assertThat(read(id, new Query.OfAccount(TestNetwork.PAYEE)).balance()).isEqualTo(payments);
        IntStream.concat(
                        IntStream.of(erased),
                        IntStream.iterate(0, post -> post < TestNetwork.OLD_POSTS, post -> post + 50))
                .forEach(post -> assertThat(read(id, new Query.OfPost(post)).text())
                        .isEqualTo(
                                IntStream.of(erased).anyMatch(any -> any == post)
                                        ? new byte[0]
                                        : TestNetwork.oldBody(post)));
    }

    /** "Try again" is tried again, and "absent" fails. */
    private <T> T read(int id, Query<T> query) {
        return network.insist(id, node -> node.read(query, position))
                .join()
                .value()
                .orElseThrow();
    }

    private void awaitReady(int id) throws InterruptedException {
        await(() ->
                network.insist(id, NodeClient::status).join().node().reason().isEmpty());
    }

    private void awaitBack(int id) throws InterruptedException {
        await(() -> network.insist(id, NodeClient::status).join().node().isBack());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }

    private long count(int id, String mark) throws IOException {
        Matcher line = Pattern.compile(mark + "\"} (\\d+)").matcher(network.metricsOf(id));
        return line.find() ? Long.parseLong(line.group(1)) : 0;
    }

    private List<Path> filesOf(int id, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(network.node(id).data())) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }
}

package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.Version1Folder.Moment;
import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.demo.LocalMove;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Patience;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.migrate.V1Ledger;
import coop.tidewater.node.Node;
import coop.tidewater.node.Tap;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.rescue.GivenUpBlocks;
import coop.tidewater.protocol.api.Frame;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of version 1 that come to the move too early or too late, and moves that are cut short. */
@Tag("long")
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MoveTest {
    private static final int LAGGARD = 3;

    private final Path folder;
    private final Terminal terminal;
    private final Deque<AutoCloseable> running = new ArrayDeque<>();
    private Version1Folder old;
    private List<NodeFolder> nodes;

    MoveTest(@TempDir Path folder) {
        this.folder = folder;
        terminal = new Terminal(folder);
    }

    @AfterEach
    void stop() throws Exception {
        while (!running.isEmpty()) {
            running.pop().close();
        }
    }

    @Test
    void aStartThatIsTooEarlySaysWhatToDoAndLeavesTheFolderToTheOldRelease() throws Exception {
        unpack(Moment.KILLED);
        Map<Path, Hash> before = dataOf(0);

        startProcess(0);
        awaitOutput(0, "start the old release again");
        stop();

        assertThat(dataOf(0)).isNotEmpty().isEqualTo(before);
    }

    /** A network that was founded in version 1 has its nodes look at the manifest before every start, for good. */
    @Test
    void aNodeThatHasMovedSetsALedgerWithADamagedManifestAside() throws Exception {
        unpack(Moment.VOTED);
        Path ledger = old.node(0).data().resolve("ledger");
        Path manifest =
                ledger.resolve(Files.readString(ledger.resolve("CURRENT")).strip());
        byte[] bytes = Files.readAllBytes(manifest);
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("CHECKPOINT")] ^= 1;
        Files.write(manifest, bytes);

        startProcess(0);

        awaitOutput(0, "the ledger is kept in");
        assertThat(old.node(0).data().resolve("ledger-damaged")).isNotEmptyDirectory();
    }

    @Test
    void soDoesARescueUntilItsNodeLocks() throws IOException {
        unpack(Moment.KILLED);
        Map<Path, Hash> before = dataOf(1);

        rescueUpTo("lock", 1);

        assertThat(dataOf(1)).isNotEmpty().isEqualTo(before);
        assertThat(old.node(0).data().resolve("version")).hasContent("2");
    }

    @Test
    void aNodeThatMissedTheEndLearnsOfItFromOnePeerAndIsThenCountedOn() throws Exception {
        unpack(Moment.VOTED);
        start(0);

        assertThat(terminal.succeeds(
                        "net", "roster await-upgrade " + old.node(LAGGARD).configFile()))
                .contains("Restart the node");
        startProcess(LAGGARD);
        awaitOutput(LAGGARD, "fetched the last blocks");
        start(1);

        assertGoesOnWithEveryReceipt();
    }

    @Test
    void soDoesOneThatHadStalledBeforeTheWaitBegan() throws Exception {
        unpack(Moment.VOTED);
        start(0);
        var alone = new NodeStatus(LAGGARD, NodeStatus.Phase.STALLED, "", 0, 1, 0, 0, 1);
        var status = new Response.Status(old.genesis().hash(), alone, 0, 0, 0, 0);
        var refusal = new Problem(Problem.Code.NOT_READY, "stalled");

        try (var stalled = new FalseNode(asked -> {
            var frames = new Encoder();
            new Frame.Reply(asked.tag(), asked.request() instanceof Request.Status ? status : refusal).encode(frames);
            return frames.toBytes();
        })) {
            Path config = old.node(LAGGARD).configFile();
            Files.writeString(
                    config, Files.readString(config).replaceFirst("(?m)^api = .*", "api = " + stalled.listen()));

            assertThat(terminal.succeeds("net", "roster await-upgrade " + config))
                    .contains("Restart the node");
        }
    }

    /** Its ledger is in an epoch of version 1 that has the number of the first epoch of version 2. */
    @Test
    void aLateDiskFromAnEpochThatTheMoveGaveUpComesBackToo() throws Exception {
        unpack(Moment.RESCUE_ENDORSED);
        new LocalMove(old.path(), nodes).carryOut();
        NodeFolder late =
                Version1Folder.unpack(Moment.RESCUED, folder.resolve("other")).node(LAGGARD);
        Folders.delete(old.node(LAGGARD).data());
        Files.move(late.data(), old.node(LAGGARD).data());

        IntStream.range(0, LAGGARD).forEach(this::start);
        startProcess(LAGGARD);
        awaitOutput(LAGGARD, "INFO serving");

        assertThat(old.node(LAGGARD).outputFile()).content().contains("commons rescue given-up");
    }

    /** Only the logs decide the last payment and the last post, and the others have lost theirs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateDiskListsWhatOnlyItsLogOfVersion1Decides(boolean finishes) throws Exception {
        unpack(Moment.POWER_LOST);
        for (int id = 0; id < LAGGARD; id++) {
            Folders.delete(old.node(id).data().resolve("events"));
        }
        String offered = IntStream.range(0, LAGGARD)
                .mapToObj(id -> rescue("offer", id, "").strip())
                .toList()
                .getFirst();
        String said = rescue("plan", 0, " --without 3").strip();
        String plan = " --plan" + said.substring(said.lastIndexOf(' '));
        String epoch = " --without 3 --epoch" + offered.substring(offered.lastIndexOf(' '));
        for (String step : List.of("endorse", "lock", "sign", "finish")) {
            IntStream.range(0, LAGGARD).forEach(id -> rescue(step, id, plan + (step.equals("endorse") ? epoch : "")));
        }

        if (finishes) {
            said = rescue("finish", LAGGARD, plan);
        } else {
            IntStream.range(0, LAGGARD).forEach(this::start);
            startProcess(LAGGARD);
            awaitOutput(LAGGARD, "INFO serving");
            said = Files.readString(old.node(LAGGARD).outputFile());
        }

        assertThat(said).contains("rescue given-up");
        Path file = Path.of(said.replaceFirst("(?s).*rescue given-up (\\S+).*", "$1"));
        var listed = new ArrayList<GivenUpBlocks.Entry>();
        try (InputStream in = Files.newInputStream(file)) {
            GivenUpBlocks.read(in, old.genesis().hash(), (entry, _) -> listed.add(entry));
        }
        Hash last = old.receipts().getLast().transaction().id();
        assertThat(listed)
                .anyMatch(entry -> entry.leaf().transaction().id().equals(last))
                .anyMatch(entry -> entry.text().isPresent());
    }

    @ParameterizedTest
    @CsvSource({"lock, 2", "sign, 3", "finish, 1"})
    void aMoveThatWasCutShortIsBegunAgain(String step, int doneBy) throws Exception {
        unpack(Moment.POWER_LOST);
        rescueUpTo(step, doneBy);

        var move = new LocalMove(old.path(), nodes);
        assertThat(move.isDue(old.genesis())).isTrue();
        move.carryOut();
        assertThat(move.isDue(old.genesis())).isFalse();
        IntStream.range(1, nodes.size()).forEach(this::start);

        assertGoesOnWithEveryReceipt();
    }

    @Test
    void alsoIfTheOthersHaveGoneOnWithTheOldReleaseSince() throws Exception {
        unpack(Moment.KILLED);
        rescueUpTo("lock", 1);
        var later = Version1Folder.unpack(Moment.RESCUE_ENDORSED, folder.resolve("other"));
        for (int id = 1; id < nodes.size(); id++) {
            Folders.delete(old.node(id).data());
            Files.move(later.node(id).data(), old.node(id).data());
        }

        new LocalMove(old.path(), nodes).carryOut();
        IntStream.range(0, nodes.size()).forEach(this::start);

        assertGoesOnWithEveryReceipt();
    }

    @Test
    void theLastBlocksOutliveTheOneDiskThatHeardTheEnd() throws Exception {
        unpack(Moment.VOTED_UNHEARD);
        start(0);
        AutoCloseable holder = running.peek();
        for (int id = 1; id < nodes.size(); id++) {
            startProcess(id);
        }
        awaitOutput(1, "INFO at block");
        holder.close();

        assertThat(old.node(1).outputFile()).content().contains("fetched the last blocks");
        for (int id = 1; id < nodes.size(); id++) {
            awaitOutput(id, "INFO serving\n");
        }
        assertGoesOnWithEveryReceipt();
    }

    @Test
    void ifItFailsBeforeItHasGivenThemTheOthersWaitAndARescueMakesThemAgain() throws Exception {
        unpack(Moment.VOTED_UNHEARD);
        startWithoutOldBlocks(0);
        for (int id = 1; id < nodes.size(); id++) {
            startProcess(id);
        }
        for (int id = 1; id < nodes.size(); id++) {
            awaitOutput(id, "a rescue makes it again");
        }
        stop();

        for (int id = 1; id < nodes.size(); id++) {
            rescue("offer", id, "");
        }
        String said = rescue("plan", 1, " --without 0").strip();
        String plan = " --plan " + said.substring(said.lastIndexOf(' ') + 1);
        for (String step : List.of("endorse", "lock", "sign", "finish")) {
            IntStream.range(1, nodes.size())
                    .forEach(id -> rescue(step, id, plan + (step.equals("endorse") ? " --epoch 0 --without 0" : "")));
        }

        assertThat(newestBlockOf(1)).isEqualTo(newestBlockOf(0));
    }

    /** Node 0 has halted, and its ledger has lost the last block. */
    @Test
    void ifNoNodeHasSavedThemTheirSignersCertifyThemAgain() throws Exception {
        unpack(Moment.VOTED_UNHEARD);
        Path ledger = old.node(0).data().resolve("ledger");
        Folders.delete(ledger);
        Files.move(
                Version1Folder.unpack(Moment.VOTED_UNHEARD, folder.resolve("other"))
                        .node(1)
                        .data()
                        .resolve("ledger"),
                ledger);

        for (int id = 0; id < nodes.size(); id++) {
            startProcess(id);
        }

        assertGoesOnWithEveryReceipt();
    }

    /** As when they are released, and dropped. */
    @Test
    void butANodeDoesNotWaitForThemOnceTheNetworkHasGoneOn() throws Exception {
        unpack(Moment.VOTED);
        IntStream.range(0, LAGGARD).forEach(this::startWithoutOldBlocks);
        startProcess(LAGGARD);

        awaitOutput(LAGGARD, "under version 2");
        assertThat(old.node(LAGGARD).outputFile()).content().doesNotContain("fetched the last blocks");
    }

    @Test
    void aPeerThatGivesThemSlowlyLosesItsTurn() throws Exception {
        unpack(Moment.VOTED);
        var asked = new CopyOnWriteArrayList<Integer>();
        List.of(0, 1).forEach(id -> startSlowIfAskedFirst(id, 700, asked));
        startProcess(LAGGARD);

        awaitOutput(LAGGARD, "fetched the last blocks");
        assertThat(asked).contains(0, 1);
    }

    /** It takes just too little for any time limit. */
    @Test
    void soDoesOneThatIsOnlyALittleSlow() throws Exception {
        unpack(Moment.VOTED);
        var asked = new CopyOnWriteArrayList<Integer>();
        List.of(0, 1).forEach(id -> startSlowIfAskedFirst(id, 300, asked));

        startProcess(LAGGARD);
        awaitOutput(LAGGARD, "fetched the last blocks");

        assertThat(asked).contains(0, 1);
    }

    private void startSlowIfAskedFirst(int id, int millis, List<Integer> asked) {
        running.push(Node.start(old.config(id), false, new Tap() {
            @Override
            public void receive(Replica replica, int peer, Message message) {
                if (message instanceof Message.AskSkipped && peer == LAGGARD) {
                    asked.add(id);
                    if (asked.getFirst() == id) {
                        new CompletableFuture<Boolean>()
                                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                                .join();
                    }
                }
                replica.receive(peer, message);
            }
        }));
    }

    private void startWithoutOldBlocks(int id) {
        running.push(Node.start(old.config(id), false, new Tap() {
            @Override
            public void receive(Replica replica, int peer, Message message) {
                if (!(message instanceof Message.AskSkipped)) {
                    replica.receive(peer, message);
                }
            }
        }));
    }

    private BlockHeader newestBlockOf(int id) throws IOException {
        try (DataFolder data = old.data(id);
                V1Ledger ledger = V1Ledger.open(old.genesis(), data.ledger())) {
            return ledger.certified().header();
        }
    }

    private void rescueUpTo(String lastStep, int doneBy) {
        IntStream.range(0, nodes.size()).forEach(id -> rescue("offer", id, ""));
        String said = rescue("plan", 0, "").strip();
        String plan = " --plan " + said.substring(said.lastIndexOf(' ') + 1);
        List<String> steps = List.of("endorse", "lock", "sign", "finish");
        for (String step : steps.subList(0, steps.indexOf(lastStep) + 1)) {
            IntStream.range(0, step.equals(lastStep) ? doneBy : nodes.size())
                    .forEach(id -> rescue(step, id, plan + (step.equals("endorse") ? " --epoch 0" : "")));
        }
    }

    private String rescue(String step, int id, String options) {
        return terminal.succeeds(
                "net", "rescue " + step + " " + old.node(id).configFile() + " @net/move-to-version-2" + options);
    }

    private void assertGoesOnWithEveryReceipt() throws IOException {
        terminal.succeeds("net", "pay bob 1 --as alice --reference Afterwards --timeout 120");
        assertThat(terminal.succeeds("net", "roster show")).contains("under version 2");
        try (var client =
                LedgerClient.of(old.genesis().hash(), old.wallet().network().nodes(), Patience.STANDARD)) {
            // Each header holds the hash of the one before.
            Receipt newest = old.receipts().getLast().receipt();
            assertThat(client.entryAt(newest.position())
                            .join()
                            .receipt()
                            .block()
                            .header())
                    .isEqualTo(newest.block().header());
        }
    }

    private void unpack(Moment moment) throws IOException {
        old = Version1Folder.unpack(moment, folder.resolve("net"));
        nodes = new DemoNetwork(old.wallet(), Duration.ZERO)
                .resume(old.genesis(), Terminal.freePorts(Version1Folder.NODES));
    }

    /** What the old release goes by. */
    private Map<Path, Hash> dataOf(int id) throws IOException {
        Map<Path, Hash> contents = old.contentsOf(id);
        contents.keySet()
                .removeIf(file ->
                        !file.toString().matches("data/(ledger|events|version|restored|founded).*|.*[.]signed"));
        return contents;
    }

    private void awaitOutput(int id, String words) throws IOException, InterruptedException {
        while (!Files.readString(old.node(id).outputFile()).contains(words)) {
            Thread.sleep(100);
        }
    }

    private void start(int id) {
        running.push(Node.start(old.config(id), false));
    }

    private void startProcess(int id) throws IOException {
        Files.createDirectories(old.node(id).path().resolve("tmp"));
        Files.writeString(old.node(id).outputFile(), "");
        Process process = old.node(id).start(256, 1);
        running.push(() -> process.destroyForcibly().waitFor());
    }
}

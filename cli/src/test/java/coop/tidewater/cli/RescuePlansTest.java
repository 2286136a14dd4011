package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.tidewater.cli.demo.DemoNetwork;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.Node;
import coop.tidewater.node.Platform;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeFolder;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.rescue.GivenUpBlocks;
import coop.tidewater.node.rescue.LogAheadOfLedger;
import coop.tidewater.node.rescue.Rescue;
import coop.tidewater.node.rescue.ToldEpoch;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What liars and accidents can do to a rescue. Of four nodes, one went down before a post got its receipt, one has lost everything, and
 * one lies, and owns the shared folder. So one honest disk holds that post, and the other three are a supermajority.
 */
@Tag("long")
@Timeout(300)
class RescuePlansTest {
    private static final int STALE = 0;
    private static final int EMPTIED = 1;
    private static final int BEST = 2;
    private static final int LIAR = 3;
    private static final int[] ALL = {STALE, EMPTIED, BEST, LIAR};
    private static final int[] HONEST = {STALE, EMPTIED, BEST};
    private static final int[] BUT_THE_BEST = {STALE, EMPTIED, LIAR};
    private static final AtomicInteger PAYMENTS = new AtomicInteger();
    private static final String POST = "TheBeansAreUp";

    /** Each test has a copy of it. */
    private static Path wreck;

    private static String drilledPlan;

    private final Path folder;
    private final Terminal terminal;
    private String plan = "";
    private String without = "";
    private String epoch = "0";

    RescuePlansTest(@TempDir Path folder) {
        this.folder = folder;
        terminal = new Terminal(folder);
    }

    @BeforeAll
    @Timeout(300)
    static void loseADisk(@TempDir Path folder) throws IOException {
        var coops = new RescuePlansTest(folder);
        new DemoNetwork(new Wallet(folder.resolve("net")), Duration.ZERO).found(Terminal.freePorts(ALL.length));
        coops.whileRunning(List.of(newPayment()), ALL);
        copy(folder.resolve("net"), folder.resolve("sound"));
        // A drill, which stops short of locking.
        coops.each("offer", ALL);
        coops.plan(BEST);
        coops.each("endorse", ALL);
        drilledPlan = coops.plan;
        Files.move(folder.resolve("rescue"), folder.resolve("drill"));

        coops.whileRunning(List.of("space post 0 " + POST + " --as alice"), EMPTIED, BEST, LIAR);
        Files.delete(coops.node(EMPTIED).lastSigned().file());
        coops.loseState(EMPTIED);
        // The liar makes out that it is stale too.
        Files.move(coops.node(LIAR).data(), folder.resolve("hidden-data"));
        coops.lendLedger(coops.node(STALE).data(), LIAR);
        wreck = folder;
    }

    @BeforeEach
    void copyTheWreck() throws IOException {
        copy(wreck, folder);
    }

    @Test
    void aPlanThatLeavesOutAnOfferInTheFolderIsNotEndorsed() throws IOException {
        each("offer", ALL);
        planWithTheBestOfferHidden();

        without = "";
        assertThat(fails("endorse", STALE)).contains("goes without the nodes [2]");
        without = "2";
        assertThat(fails("endorse", STALE)).contains("would lose block");
        assertThat(fails("endorse", EMPTIED)).contains("would lose block");
        assertNobodySigns();
    }

    @Test
    void norIfThatOfferOnlyDecidesItsLastBlocks() throws IOException {
        lendLedger(node(STALE).data(), BEST);
        each("offer", ALL);
        planWithTheBestOfferHidden();

        assertThat(fails("endorse", STALE)).contains("decides more than the plan saves");
        assertNobodySigns();
    }

    @Test
    void aPlanThatNamesAnOfferAndLacksWhatIsInItIsNotSigned() throws IOException {
        each("offer", ALL);
        plan(BEST);
        byte[] whole = Files.readAllBytes(shared("plan"));
        planWithTheBestOfferHidden();
        byte[] thin = Files.readAllBytes(shared("plan"));
        byte[] forged = new Encoder()
                .raw(Arrays.copyOf(thin, startOfOffers(thin)))
                .raw(Arrays.copyOfRange(whole, startOfOffers(whole), whole.length))
                .toBytes();
        propose(forged);
        without = "";

        each("endorse", BUT_THE_BEST);
        assertThat(fails("endorse", BEST)).contains("would lose block");
        assertThat(fails("lock", STALE)).contains("[2] have not endorsed");
        assertNobodySigns();
    }

    /** Its blocks are true, and lead into the present epoch. But it would have the seats of the one before endorse them, with their keys. */
    @Test
    void aPlanThatKeepsBackAChangeOfRosterIsNotEndorsed() throws IOException {
        each("offer", ALL);
        plan(BEST);
        var earlier = new Decoder(Files.readAllBytes(shared("plan")));
        Stream.of("endorse", "lock", "sign", "finish", "offer").forEach(step -> each(step, ALL));
        plan(BEST);
        var present = new Decoder(Files.readAllBytes(shared("plan")));
        present.bytes(Integer.MAX_VALUE);
        propose(new Encoder()
                .bytes(earlier.bytes(Integer.MAX_VALUE))
                .list(
                        Stream.of(earlier, present)
                                .flatMap(in -> in.list(Integer.MAX_VALUE, BlockHeader::decode).stream())
                                .toList(),
                        BlockHeader::encode)
                .raw(present.raw(present.remaining()))
                .toBytes());
        for (int id : HONEST) {
            // Or it would refuse because it has signed the earlier restart, as after a plain change of roster it has
            // not.
            Files.deleteIfExists(node(id).lastSigned().file());
            assertThat(fails("endorse", id)).contains("but epoch 1 has begun");
        }
    }

    /** The others know nothing of epoch 1. The liar hides the best disk's offer, and plays that seat with its key of epoch 0. */
    @Test
    void norIfOnlyAnOperatorsWordTellsOfTheChange() throws IOException {
        epoch = hideAChangeOfRoster();
        for (int id : List.of(STALE, EMPTIED)) {
            assertThat(fails("endorse", id)).contains("but epoch 1 has begun");
            assertThat(fails("lock", id)).contains("nothing was locked");
            assertThat(fails("sign", id)).contains("nothing was signed");
        }
    }

    /** A limit in the guarantees: the node then has the very disk, folder and arguments of an honest rescue. */
    @Test
    void butItIsIfEveryOperatorPassesThatWordOver() throws IOException {
        hideAChangeOfRoster();

        assertThat(succeeds("endorse", STALE)).contains("ends epoch 0", "Endorsed");
    }

    /** Gives the epoch that is hidden. */
    private String hideAChangeOfRoster() throws IOException {
        copy(folder.resolve("net"), folder.resolve("before"));
        each("offer", ALL);
        plan(BEST);
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, ALL));
        String told = lastWord(succeeds("offer", BEST));

        Folders.delete(folder.resolve("rescue"));
        Folders.delete(folder.resolve("net"));
        Files.move(folder.resolve("before"), folder.resolve("net"));
        Folders.delete(node(BEST).data());
        lendLedger(node(STALE).data(), BEST);
        each("offer", ALL);
        plan(LIAR);
        each("endorse", BEST, LIAR);
        return told;
    }

    /** Its operator has told of epoch 0, which is as far as its ledger goes. */
    @Test
    void norIfOnlyAnEventLogDoes() throws IOException {
        copy(folder.resolve("net"), folder.resolve("before"));
        rescueBy(BEST, STALE, EMPTIED, LIAR);
        whileRunning(List.of(newPayment()), STALE, BEST, LIAR);
        Path log = Files.move(node(STALE).data().resolve("events"), folder.resolve("log"));
        goBackTo("before");
        Folders.delete(node(STALE).data().resolve("events"));
        copy(log, node(STALE).data().resolve("events"));
        Files.delete(node(STALE).lastSigned().file());

        each("offer", ALL);
        plan(BEST);

        assertThat(fails("endorse", STALE)).contains("event log shows that epoch 1 has begun");
    }

    @Test
    void twoRescuesFromOneBackupBeginTwoEpochsAndOneDoesNotPassForTheOther() throws IOException {
        copy(folder.resolve("net"), folder.resolve("before"));
        rescueBy(BEST, STALE, EMPTIED, LIAR);
        String first = lastWord(succeeds("offer", BEST));
        Path firstData = Files.move(node(BEST).data(), folder.resolve("first-data"));
        goBackTo("before");
        rescueBy(BEST, STALE, EMPTIED, LIAR);
        String second = lastWord(succeeds("offer", BEST));
        assertThat(second).startsWith("1:").isNotEqualTo(first);

        each("offer", ALL);
        plan(BEST);
        epoch = "1";
        assertThat(fails("endorse", STALE)).contains("is not an epoch as 'offer' prints it");
        epoch = first;
        assertThat(fails("endorse", EMPTIED)).contains("has another epoch 1");
        epoch = second;
        each("endorse", EMPTIED);
        lendLedger(firstData, STALE);
        assertThat(fails("endorse", STALE)).contains("are of two histories");
        each("offer", STALE);
        assertThat(fails("plan", BEST)).contains("0.offer is passed over: it is of another history");
    }

    /** The liar makes out that it is locked on the restart after which the emptied node has signed, before it lost all again. */
    @Test
    void aNodeThatHasForgottenDoesNotBeginTheEpochOfAnEarlierRescueAgain() throws IOException {
        rescueAndForget(EMPTIED);

        rescueWithTheSamePlanAgain();

        assertThat(takesItsDiskForOriginal(EMPTIED)).isFalse();
    }

    /** Its file beside the key is from before that rescue too. */
    @Test
    void norDoesOneWhoseMachineWasPutBackAndDeclared() throws IOException {
        rescueAndForget(STALE);
        node(STALE).lastSigned().doubt();

        rescueWithTheSamePlanAgain();

        assertThat(takesItsDiskForOriginal(STALE)).isFalse();
    }

    private void rescueAndForget(int signer) throws IOException {
        copy(folder.resolve("net"), folder.resolve("before"));
        endorseAPlanWithoutTheBest();
        each("lock", BUT_THE_BEST);
        Path lock = Files.copy(node(LIAR).data().resolve("rescue-lock"), folder.resolve("kept-lock"));
        Stream.of("sign", "finish").forEach(step -> each(step, BUT_THE_BEST));
        assertThat(takesItsDiskForOriginal(signer)).isTrue();
        goBackTo("before");
        Files.copy(lock, node(LIAR).data().resolve("rescue-lock"));
    }

    private void rescueWithTheSamePlanAgain() throws IOException {
        each("offer", BUT_THE_BEST);
        assertThat(plan(LIAR)).contains("the same one again");
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, BUT_THE_BEST));
    }

    @Test
    void butAfterANewPlanItBeginsAtOnce() throws IOException {
        node(STALE).lastSigned().doubt();
        endorseAPlanWithoutTheBest();

        Stream.of("lock", "sign", "finish").forEach(step -> each(step, BUT_THE_BEST));

        assertThat(takesItsDiskForOriginal(STALE)).isTrue();
    }

    private void goBackTo(String backup) throws IOException {
        Folders.delete(folder.resolve("rescue"));
        Folders.delete(folder.resolve("net"));
        Files.move(folder.resolve(backup), folder.resolve("net"));
    }

    @Test
    void anEarlierOfferDoesNotPassForANodesLastWord() throws IOException {
        each("offer", ALL);
        Files.copy(folder.resolve("drill/2.offer"), shared("2.offer"), REPLACE_EXISTING);
        plan(STALE);
        each("endorse", BUT_THE_BEST);
        Files.copy(folder.resolve("drill/2.endorsed"), shared("2.endorsed"));

        assertThat(fails("endorse", BEST)).contains("not made from a new offer");
        assertThat(fails("lock", STALE)).contains("[2] have not endorsed");
        assertNobodySigns();
    }

    @Test
    void norAPlanThatAllEndorsedOnThatOccasion() throws IOException {
        each("offer", STALE);
        copy(folder.resolve("drill"), folder.resolve("rescue"));
        plan = drilledPlan;

        for (int id : HONEST) {
            assertThat(fails("endorse", id)).contains("not made from a new offer");
        }
        assertNobodySigns();
    }

    @Test
    void aPlanIsReplacedAtNoCostUntilSomebodyLocksAndNobodyGoesBackToIt() throws IOException {
        endorseAPlanWithoutTheBest();
        String first = plan;
        copy(folder.resolve("rescue"), folder.resolve("first"));

        each("offer", BEST);
        assertThat(fails("lock", STALE)).contains("would lose block");
        without = "";
        plan(BEST);
        assertThat(fails("endorse", STALE)).contains("not made from a new offer");
        each("offer", ALL);
        plan(BEST);
        each("endorse", ALL);
        String second = plan;
        Files.move(folder.resolve("rescue"), folder.resolve("second"));

        Files.move(folder.resolve("first"), folder.resolve("rescue"));
        plan = first;
        without = "2";
        fails("endorse", EMPTIED);
        assertNobodySigns();

        copy(folder.resolve("second"), folder.resolve("rescue"));
        plan = second;
        each("lock", ALL);
        each("sign", HONEST);
        each("finish", ALL);
    }

    /** The operators have gone without a disk that then turns up, so what only it holds is lost. But the network goes on. */
    @Test
    void onceOneHasSignedNoOtherRestartIsSignedAndThatOneStillCanBe() throws IOException {
        endorseAPlanWithoutTheBest();
        each("lock", BUT_THE_BEST);
        each("sign", STALE, LIAR);
        Folders.delete(folder.resolve("rescue"));

        each("offer", ALL);
        without = "";
        plan(BEST);
        each("endorse", BEST);
        assertThat(fails("endorse", EMPTIED)).contains("is locked on another restart");
        assertThat(fails("endorse", STALE)).contains("has signed another restart");
        assertNobodySigns();

        each("offer", EMPTIED);
        without = "2";
        assertThat(plan(STALE)).contains("the same one again");
        assertThat(fails("endorse", EMPTIED)).contains("would lose block");
        Files.delete(shared("2.offer"));
        each("endorse", BUT_THE_BEST);
        each("lock", BUT_THE_BEST);
        each("sign", BUT_THE_BEST);
        each("finish", BUT_THE_BEST);
        assertThat(fails("finish", BEST)).contains("which the restart has lost");
    }

    /** The liar endorses both plans and signs neither, so it takes all three honest nodes to certify a restart. */
    @Test
    void honestNodesSignOneRestartEvenIfTheFirstSignerIsLeftOut() throws IOException {
        endorseAPlanWithoutTheBest();
        each("lock", STALE, EMPTIED);
        assertThat(fails("sign", STALE)).contains("[3] have not locked");
        each("lock", LIAR);
        each("sign", STALE);
        Files.delete(node(LIAR).data().resolve("rescue-lock"));

        planWithoutTheStaleNode();
        each("endorse", BEST, LIAR);
        assertThat(fails("endorse", EMPTIED)).contains("is locked on another restart");
        assertThat(fails("lock", BEST)).contains("[1] have not endorsed");
        assertThat(fails("sign", BEST)).contains("nothing was signed");

        giveUpTheBestDiskAndRestartBy(EMPTIED);
    }

    /** Nobody has signed, but the stale node cannot know that, and has only the emptied one's word for the order of the two plans. */
    @Test
    void ofTwoRestartsThatAreLockedTheLaterIsSigned() throws IOException {
        endorseAPlanWithoutTheBest();
        each("lock", STALE);
        planWithoutTheStaleNode();
        each("endorse", EMPTIED, BEST, LIAR);
        each("lock", BEST);

        Folders.delete(folder.resolve("rescue"));
        each("offer", HONEST);
        without = "3";
        assertThat(plan(BEST)).contains("the same one again");
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, HONEST));
        assertThat(whileRunning(List.of(newPayment(), "space read 0"), HONEST)).contains(POST);
    }

    /** The emptied node has locked, and the one honest state that leads to that restart has been shown the best disk's blocks. */
    @Test
    void aPlanThatComesToNothingMovesNoLedger() throws IOException {
        endorseAPlanWithoutTheBest();
        each("lock", EMPTIED);
        each("offer", HONEST);
        without = "3";
        plan(STALE);
        each("endorse", STALE, BEST);
        assertThat(fails("endorse", EMPTIED)).contains("is locked on another restart");

        giveUpTheBestDiskAndRestartBy(EMPTIED);
    }

    @Test
    void aLateDiskIsSavedWhileMoreThanCanBeLyingHaveNotLocked() throws IOException {
        endorseAPlanWithoutTheBest();
        each("lock", STALE);
        each("offer", ALL);
        without = "";
        plan(BEST);
        each("endorse", EMPTIED, BEST);
        assertThat(fails("endorse", STALE)).contains("is locked on another restart");
        each("endorse", LIAR, STALE);
        Stream.of("lock", "sign", "finish").forEach(step -> each(step, ALL));
    }

    /** Or a liar could choose which of two locks gives way. */
    @Test
    void aPlanIsDatedBetweenTheOfferAndTheEndorsement() throws IOException {
        long before = System.currentTimeMillis();
        each("offer", ALL);
        plan(BEST);
        byte[] whole = Files.readAllBytes(shared("plan"));
        byte[] undated = Arrays.copyOf(whole, whole.length - Encoder.varintBytes(before));

        propose(new Encoder().raw(undated).varint(before).toBytes());
        assertThat(fails("endorse", STALE)).contains("this node offered at");
        propose(new Encoder().raw(undated).varint(Long.MAX_VALUE).toBytes());
        assertThat(fails("endorse", STALE)).contains("still to come");
    }

    /** Its endorsement and the liar's would show two nodes leaving any plan of today's for another restart, even one that is signed. */
    @Test
    void aNodeWhoseClockWasFastEndorsesNoOtherRestartThatIsDatedEarlier() throws IOException {
        endorseTomorrowsPlanWithoutTheStaleNode();

        each("offer", BUT_THE_BEST);
        for (int id : List.of(EMPTIED, LIAR)) {
            Files.delete(shared(id + ".after"));
        }
        without = "2";
        plan(STALE);
        each("endorse", STALE);
        assertThat(fails("endorse", EMPTIED)).contains("its clock has gone back");
        assertNobodySigns();

        without = "";
        assertThat(rescueBy(BEST, STALE, EMPTIED, LIAR)).as("the same blocks").contains("Start the node.");
        assertThat(rescueBy(BEST, STALE, EMPTIED, LIAR)).as("the next epoch's").contains("Start the node.");
    }

    @Test
    void butItCanTakePartOnceItsClockIsRight() throws IOException {
        endorseTomorrowsPlanWithoutTheStaleNode();

        assertThat(rescueBy(BEST, STALE, EMPTIED, LIAR)).contains("Start the node.");
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-58: a lying planner has taken it to its clock's limit",
            withExceptions = AssertionError.class)
    void evenIfThatPlanWasDatedAThousandYearsAhead() throws IOException {
        endorseTomorrowWithoutTheStaleNode(
                (int) ChronoUnit.MILLENNIA.getDuration().toDays() + 1);

        assertThat(rescueBy(BEST, STALE, EMPTIED, LIAR)).contains("Start the node.");
    }

    @Test
    void aLiarCannotUseUpTheDates() throws IOException {
        long lastMillis =
                System.currentTimeMillis() + ChronoUnit.MILLENNIA.getDuration().toMillis() - 1;
        for (long askedMillis : List.of(lastMillis, Long.MAX_VALUE)) {
            each("offer", ALL);
            Files.write(
                    shared(LIAR + ".after"), new Encoder().varint(askedMillis).toBytes());
            plan(BEST);
            each("endorse", ALL);
        }

        assertThat(rescueBy(BEST, STALE, EMPTIED, LIAR)).contains("Start the node.");
    }

    private void endorseTomorrowsPlanWithoutTheStaleNode() throws IOException {
        endorseTomorrowWithoutTheStaleNode(1);
    }

    private void endorseTomorrowWithoutTheStaleNode(int plansDaysAhead) throws IOException {
        each("offer", EMPTIED, BEST, LIAR);
        try (Rescue rescue = daysAhead(plansDaysAhead, LIAR, said -> plan = lastWord(said))) {
            rescue.plan(Set.of(STALE));
        }
        for (int id : List.of(EMPTIED, LIAR)) {
            try (Rescue rescue = daysAhead(1, id, _ -> {})) {
                rescue.endorse(Hash.fromHex(plan), ToldEpoch.parse(epoch), Set.of(STALE));
            }
        }
        Files.move(folder.resolve("rescue"), folder.resolve("ahead"));
    }

    private Rescue daysAhead(int days, int id, Consumer<String> say) throws IOException {
        InstantSource clock = InstantSource.offset(InstantSource.system(), Duration.ofDays(days));
        return new Rescue(NodeConfig.read(node(id).configFile()), folder.resolve("rescue"), clock, say);
    }

    /** The network stopped when the emptied node had a snapshot's state, and not yet the page of posts that every block needs. */
    @Test
    void aNodeThatLacksTheNewestPageOfPostsTakesPartAsOneWithoutAState() throws IOException {
        Genesis genesis = NodeConfig.read(node(BEST).configFile()).readGenesis();
        copy(node(BEST).data().resolve("ledger"), folder.resolve("donor"));
        Files.createDirectories(node(EMPTIED).data());
        try (Ledger donor = ledgerIn(folder.resolve("donor"), genesis);
                Ledger ledger = ledgerIn(node(EMPTIED).data().resolve("ledger"), genesis)) {
            ledger.restore(donor.snapshots().getFirst(), List.of());
            while (ledger.isRestoring()) {
                ledger.takeShortfall()
                        .pieces()
                        .forEach(id -> ledger.take(id, donor.piece(id).orElseThrow()));
            }
            assertThat(ledger.certified().header()).isEqualTo(donor.certified().header());
            assertThatThrownBy(() -> ledger.restart(Hash.ZERO)).isInstanceOf(NotHeldException.class);
        }

        each("offer", HONEST);
        without = "3";
        assertThat(fails("plan", EMPTIED)).contains("Have another make the plan");
        rescueBy(BEST, STALE, EMPTIED);

        assertThat(whileRunning(List.of(newPayment(), "space read 0"), HONEST)).contains(POST);
    }

    /** It takes a snapshot at every block. */
    private static Ledger ledgerIn(Path folder, Genesis genesis) {
        return Ledger.open(genesis, Optional.empty(), folder, new Cadence(1, 1, 1, 1), Ledger.KEEP_ALL_HISTORY);
    }

    /** No ledger has the block that gives node 0 new keys, and node 3 is gone. So either roster needs node 0, each with other keys. */
    @Test
    void aChangeOfRosterInTheLastBlocksIsCertifiedFirstAndTheNewRosterRescuedThen() throws IOException {
        Folders.delete(folder.resolve("net"));
        copy(folder.resolve("sound"), folder.resolve("net"));
        NodeKeys next = NodeKeys.generate();
        Seat old = NodeConfig.read(node(0).configFile()).readGenesis().roster().seat(0);
        var seat =
                new Seat(0, next.nodeKey().publicKey(), next.blockKey().publicKey(), old.operatorKey(), old.address());
        HexFile.write(
                folder.resolve("descriptor"),
                "",
                new Candidate(seat, next.blockKey().provePossession())::encode);
        whileRunning(
                List.of(
                        "roster replace @descriptor --as operator0",
                        "roster approve 0 --as operator1",
                        "roster approve 0 --as operator2",
                        newPayment()),
                ALL);
        for (int id : HONEST) {
            Path before = new NetworkFolder(folder.resolve("sound")).node(id).data();
            lendLedger(before, id);
            // A log is trimmed only once its ledger has gone on.
            copy(before.resolve("events"), node(id).data().resolve("events"));
        }

        without = "3";
        assertThat(rescueBy(HONEST)).contains("begin again");
        Files.delete(node(0).keyFile());
        next.write(node(0).keyFile());
        Folders.delete(folder.resolve("rescue"));
        assertThat(rescueBy(HONEST)).contains("Start the node.");
        whileRunning(List.of(newPayment()), HONEST);
    }

    @Test
    void eventsThatDecideMoreThanACertifiedRestartKeepNobodyFromTheNextRescue() throws IOException {
        lendLedger(node(STALE).data(), BEST);
        endorseAPlanWithoutTheBest();
        Stream.of("lock", "sign").forEach(step -> each(step, BUT_THE_BEST));
        each("finish", STALE);

        each("offer", ALL);
        without = "";
        assertThat(plan(LIAR)).contains("ends epoch 1");
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, ALL));
    }

    /** The other two are no supermajority without it. */
    @Test
    void norFromComingBackWithoutAnyStepOfTheRescue() throws Exception {
        comeBackWithALogThatDecidesMore();

        assertThat(node(BEST).data().resolve("ledger-damaged")).doesNotExist();
    }

    /** A loss of power leaves a ledger behind its log in the same way. */
    @Test
    void aLateDiskListsWhatOnlyItsLogDecides() throws Exception {
        comeBackWithALogThatDecidesMore();

        assertThat(listGivenUp()).contains("posts", POST, "no certificate");
    }

    @Test
    void alsoIfItsOperatorFinishesTheRescueOnIt() throws IOException {
        rescueWithoutALogThatDecidesMore();

        assertThat(succeeds("finish", BEST)).contains("rescue given-up");
        assertThat(listGivenUp()).contains("posts", POST);
    }

    @Test
    void andNoSnapshotTakesItPastTheRestartBeforeThat() throws IOException {
        rescueWithoutALogThatDecidesMore();
        NodeConfig config = NodeConfig.read(node(BEST).configFile());
        Genesis genesis = config.readGenesis();
        var planned = new Decoder(Files.readAllBytes(shared("plan")));
        planned.bytes(Integer.MAX_VALUE);
        BlockHeader restart =
                planned.list(Integer.MAX_VALUE, BlockHeader::decode).getLast();
        List<Event> logged = loggedEvents(BEST);

        try (DataFolder data = DataFolder.open(node(BEST).data(), genesis.hash(), BEST);
                Ledger ledger = Recovery.openLedger(config, genesis, data, Platform.system(config))) {
            new LogAheadOfLedger(ledger, logged, restart.nextEpoch()).requireNothingGivenUpBy(restart);
            assertThatThrownBy(() -> new LogAheadOfLedger(ledger, logged, 0).requireNothingGivenUpBy(restart))
                    .isInstanceOfSatisfying(
                            DivergenceException.class,
                            stop -> assertThat(stop.firstGivenUpHeight()).hasValue(restart.height()));
        }
    }

    /** From then on it can be erased. */
    @Test
    void aTextLeavesThatListOnceItIsPostedAgain() throws Exception {

        comeBackWithALogThatDecidesMore();
        assertThat(Files.readString(givenUpFile(), ISO_8859_1)).contains(POST);

        List<Node> running = start(STALE, BEST, LIAR);
        try {
            terminal.succeeds("net", "space post 0 " + POST + " --as alice --timeout 200");
            while (Files.readString(givenUpFile(), ISO_8859_1).contains(POST)) {
                Thread.sleep(100);
            }
        } finally {
            running.forEach(Node::close);
        }
        assertThat(listGivenUp()).contains("posts").doesNotContain(POST);
    }

    private List<Event> loggedEvents(int id) throws IOException {
        Hash network = NodeConfig.read(node(id).configFile()).readGenesis().hash();
        try (DataFolder data = DataFolder.open(node(id).data(), network, id)) {
            Recovery log = Recovery.of(
                    data,
                    node(id).lastSigned(),
                    network,
                    false,
                    Platform.system(NodeConfig.read(node(id).configFile())));
            log.disk().close();
            return log.events();
        }
    }

    private String listGivenUp() throws IOException {
        return terminal.succeeds("net", "rescue given-up " + givenUpFile());
    }

    private Path givenUpFile() throws IOException {
        try (Stream<Path> files = Files.list(node(BEST).data())) {
            return files.filter(file -> file.getFileName().toString().startsWith("given-up-"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private void rescueWithoutALogThatDecidesMore() throws IOException {
        lendLedger(node(STALE).data(), BEST);
        endorseAPlanWithoutTheBest();
        Stream.of("lock", "sign", "finish").forEach(step -> each(step, BUT_THE_BEST));
    }

    private void comeBackWithALogThatDecidesMore() throws Exception {
        rescueWithoutALogThatDecidesMore();

        Files.createDirectories(node(BEST).path().resolve("tmp"));
        Process away = node(BEST).start(256, 1);
        try {
            whileRunning(List.of(newPayment()), STALE, LIAR);
        } finally {
            away.destroyForcibly().waitFor();
        }
    }

    /** It holds certified blocks at the restart's height and above, which are no longer the network's. */
    @Test
    void aLateDiskGivesUpTheBlocksThatTheRescueWentWithout() throws Exception {
        endorseAPlanWithoutTheBest();
        Stream.of("lock", "sign", "finish").forEach(step -> each(step, BUT_THE_BEST));

        Path aside = node(BEST).data().resolve("ledger-damaged");
        Files.createDirectories(node(BEST).path().resolve("tmp"));
        Process late = node(BEST).start(256, 1);
        List<Node> running = start(BUT_THE_BEST);
        try {
            for (int tries = 0; tries < 1200 && !Files.exists(aside); tries++) {
                Thread.sleep(100);
            }
        } finally {
            late.destroyForcibly().waitFor();
            running.forEach(Node::close);
        }
        assertThat(aside).exists();
        String said = Files.readString(node(BEST).outputFile());
        assertThat(said).contains("a rescue has given up");
        assertThat(said.substring(0, said.indexOf("a rescue has given up"))).doesNotContain("serving");

        Hash network = NodeConfig.read(node(BEST).configFile()).readGenesis().hash();
        try (DataFolder data = DataFolder.open(node(BEST).data(), network, BEST)) {
            assertThat(data.aside().emptySetAside(Instant.MAX)).contains(aside);
        }
        String advice = said.lines()
                .filter(line -> line.contains("rescue given-up"))
                .findFirst()
                .orElseThrow();
        Path record = Path.of(lastWord(advice));
        assertThat(terminal.succeeds("net", "rescue given-up " + record)).contains("posts", POST);
        byte[] whole = Files.readAllBytes(record);
        var dice = new SplittableRandom(1);
        for (int tries = 0; tries < 200; tries++) {
            byte[] spoiled = Arrays.copyOf(whole, dice.nextBoolean() ? whole.length : 1 + dice.nextInt(whole.length));
            spoiled[dice.nextInt(spoiled.length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
            assertThatThrownBy(() -> GivenUpBlocks.read(new ByteArrayInputStream(spoiled), network, (_, _) -> {}))
                    .isInstanceOfAny(MalformedException.class, UnprovedException.class);
        }
    }

    @Test
    void alsoIfThoseBlocksChangeTheRoster() throws Exception {
        rescueWithoutAChangeOfRoster();

        assertTheLateDiskIsSetAsideUnread();
    }

    @Test
    void andALiarHoldsMoreOfThem() throws Exception {
        rescueWithoutAChangeOfRoster();
        lendLedger(folder.resolve("later"), LIAR);

        assertTheLateDiskIsSetAsideUnread();
    }

    /** Its log holds the others' events of the abandoned epoch, in slots that they sign again in the true one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsLogNeitherStallsTheNetworkNorConvictsAnybody(boolean hasTheTrueLedger) throws Exception {
        rescueWithoutAChangeOfRoster();
        Folders.delete(node(BEST).data());
        copy(folder.resolve("late-node"), node(BEST).path());
        if (hasTheTrueLedger) {
            lendLedger(node(STALE).data(), BEST);
        }
        Files.createDirectories(node(BEST).path().resolve("tmp"));
        String throughIt =
                " --node http://" + NodeConfig.read(node(BEST).configFile()).api();

        Process late = node(BEST).start(256, 1);
        try {
            whileRunning(List.of(newPayment(), newPayment() + throughIt), BUT_THE_BEST);
            whileRunning(List.of(newPayment()), STALE, EMPTIED);
        } finally {
            late.destroyForcibly().waitFor();
        }

        try (Ledger ledger = Ledger.open(
                NodeConfig.read(node(STALE).configFile()).readGenesis(),
                Optional.empty(),
                node(STALE).data().resolve("ledger"),
                Cadence.STANDARD,
                Ledger.KEEP_ALL_HISTORY)) {
            assertThat(ledger.governance().convictions()).isEmpty();
        }
    }

    private static final class ServedWhatWasGivenUp extends AssertionError {
        private static final long serialVersionUID = 1;

        ServedWhatWasGivenUp(String answer) {
            super(answer, null);
        }
    }

    /** The others are back on their backups, and nobody remembers the change. So the restart begins a second epoch 1. */
    private void rescueWithoutAChangeOfRoster() throws IOException {
        Folders.delete(folder.resolve("net"));
        copy(folder.resolve("sound"), folder.resolve("net"));
        proposeAgain(LIAR);
        whileRunning(
                List.of(
                        "send @proposal",
                        "roster approve 0 --as operator0",
                        "roster approve 0 --as operator1",
                        newPayment(),
                        "space post 0 " + POST + " --as alice"),
                ALL);
        copy(node(BEST).data(), folder.resolve("late"));
        copy(node(BEST).path(), folder.resolve("late-node"));
        whileRunning(List.of(newPayment(), newPayment()), ALL);
        copy(node(LIAR).data(), folder.resolve("later"));

        Folders.delete(folder.resolve("net"));
        copy(folder.resolve("sound"), folder.resolve("net"));
        lendLedger(folder.resolve("late"), BEST);
        endorseAPlanWithoutTheBest();
        Stream.of("lock", "sign", "finish").forEach(step -> each(step, BUT_THE_BEST));
    }

    private void assertTheLateDiskIsSetAsideUnread() throws Exception {
        Path aside = node(BEST).data().resolve("ledger-damaged");
        Files.createDirectories(node(BEST).path().resolve("tmp"));
        String read = "space read 0 --timeout 2 --node http://"
                + NodeConfig.read(node(BEST).configFile()).api();
        Process late = node(BEST).start(256, 1);
        List<Node> running = start(BUT_THE_BEST);
        try {
            long endNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
            while (System.nanoTime() < endNanos && !Files.exists(aside)) {
                String answer = terminal.run("net", read).output();
                if (answer.contains(POST)) {
                    throw new ServedWhatWasGivenUp(answer);
                }
                Thread.sleep(100);
            }
        } finally {
            late.destroyForcibly().waitFor();
            running.forEach(Node::close);
        }
        assertThat(aside).exists();
    }

    /** If the restart comes to nothing, the next epoch may turn out to have begun long ago, and the node to have signed in it. */
    @Test
    void anEmptiedNodeCountsAsNewOnlyOnceTheRestartIsCertified() throws IOException {
        endorseAPlanWithoutTheBest();
        Stream.of("lock", "sign").forEach(step -> each(step, BUT_THE_BEST));
        assertThat(takesItsDiskForOriginal(EMPTIED)).isFalse();

        each("finish", EMPTIED);
        assertThat(takesItsDiskForOriginal(EMPTIED)).isTrue();
    }

    /** Nodes sign such a block without giving anything up, so their shares must not pass for signatures on a restart. */
    @Test
    void aPlanThatEndsInAnOrdinaryBlockIsNone() throws IOException {
        leaveTheLastCertificatesToTheLiar();
        each("offer", HONEST);
        without = "3";
        plan(STALE);
        var in = new Decoder(Files.readAllBytes(shared("plan")));
        var forged = new Encoder().bytes(in.bytes(Integer.MAX_VALUE));
        List<BlockHeader> headers = in.list(Integer.MAX_VALUE, BlockHeader::decode);
        propose(forged.list(headers.subList(0, headers.size() - 1), BlockHeader::encode)
                .raw(in.raw(in.remaining()))
                .toBytes());

        Stream.of("endorse", "lock", "sign", "finish")
                .forEach(step -> assertThat(fails(step, EMPTIED)).contains("does not end in a restart"));
    }

    @Test
    void rootLeavesNoFilesOfItsOwnInAServicesFolder() throws IOException {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a folder away");
        Files.setAttribute(node(BEST).data(), "unix:uid", 1234);

        assertThat(fails("offer", BEST)).contains("belongs to the user");
        assertThat(terminal.fails("net", "audit " + node(BEST).configFile())).contains("belongs to the user");
    }

    @Test
    void norADataFolderOfItsOwnWhereTheServiceHasLostIts() throws IOException {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a folder away");
        Folders.delete(node(EMPTIED).data());
        Files.setAttribute(node(EMPTIED).path(), "unix:uid", 1234);
        Files.setAttribute(node(EMPTIED).keyFile(), "unix:uid", 1234);

        assertThat(fails("offer", EMPTIED)).contains("belongs to the user");
        assertThat(node(EMPTIED).data()).doesNotExist();
    }

    @Test
    void norByStartingTheNodeOrGivingItNewKeys() throws IOException {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "only root can give a folder away");
        terminal.succeeds("coop", "coop init --id 4 --address none");
        Files.delete(folder.resolve("coop/node/node.key"));
        Files.setAttribute(folder.resolve("coop/node"), "unix:uid", 1234);
        Files.setAttribute(node(BEST).data(), "unix:uid", 1234);

        assertThat(terminal.fails("coop", "coop init --id 4 --address none --new-node-key"))
                .contains("belongs to the user");
        assertThatThrownBy(() -> Node.start(NodeConfig.read(node(BEST).configFile()), true)
                        .close())
                .hasMessageContaining("belongs to the user");
        assertThat(node(BEST).data().resolve("restored")).doesNotExist();
    }

    /** The emptied node could not take the restart in, and so still has its lock. */
    @Test
    void noTextStaysInALockThatBindsNoMore() throws Exception {
        without = "3";
        rescueBy(BEST, STALE, EMPTIED);
        Path lock = node(EMPTIED).data().resolve("rescue-lock");
        assertThat(Files.readString(lock, ISO_8859_1)).contains(POST);

        runUntilItIsGone(lock, HONEST);
    }

    /** A limit in the guarantees: no operator knows that it is the last to need the plan. */
    @Test
    void butTheSharedFolderKeepsItUntilTheOperatorsDeleteThat() throws Exception {
        without = "3";
        rescueBy(BEST, STALE, EMPTIED);

        assertThat(Files.readString(shared("plan"), ISO_8859_1).contains(POST)).isTrue();
    }

    /** The missing disks turn up, and a day later the others go on in the epoch that had stopped. */
    @Test
    void norInThatOfARescueThatWasGivenUp() throws Exception {
        runUntilItIsGone(lockOfAPlanDaysAhead(-1), ALL);
    }

    @Test
    void norIfAFastClockHadDatedItsPlan() throws Exception {
        Path lock = lockOfAPlanDaysAhead(400);
        Files.setLastModifiedTime(lock, FileTime.from(Instant.now().minus(Duration.ofDays(1))));

        runUntilItIsGone(lock, ALL);
    }

    private Path lockOfAPlanDaysAhead(int days) throws Exception {
        Folders.delete(folder.resolve("net"));
        copy(folder.resolve("sound"), folder.resolve("net"));
        for (int id : ALL) {
            try (Rescue rescue = daysAhead(-1, id, _ -> {})) {
                rescue.offer();
            }
        }
        try (Rescue rescue = daysAhead(days, BEST, said -> plan = lastWord(said))) {
            rescue.plan(Set.of());
        }
        each("endorse", ALL);
        each("lock", LIAR);
        return node(LIAR).data().resolve("rescue-lock");
    }

    private void runUntilItIsGone(Path lock, int... ids) throws InterruptedException {
        assertThat(lock).exists();
        List<Node> running = start(ids);
        try {
            while (Files.exists(lock)) {
                Thread.sleep(100);
            }
        } finally {
            running.forEach(Node::close);
        }
    }

    private boolean takesItsDiskForOriginal(int id) throws IOException {
        Hash network = NodeConfig.read(node(id).configFile()).readGenesis().hash();
        try (DataFolder data = DataFolder.open(node(id).data(), network, id)) {
            Recovery recovery = Recovery.of(
                    data,
                    node(id).lastSigned(),
                    network,
                    false,
                    Platform.system(NodeConfig.read(node(id).configFile())));
            recovery.disk().close();
            return recovery.diskIsOriginal();
        }
    }

    /** Returns what the first was told at the end. */
    private String rescueBy(int... ids) {
        each("offer", ids);
        plan(ids[0]);
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, ids));
        return succeeds("finish", ids[0]);
    }

    private void planWithoutTheStaleNode() throws IOException {
        Folders.delete(folder.resolve("rescue"));
        each("offer", EMPTIED, BEST, LIAR);
        without = "0";
        assertThat(plan(BEST)).doesNotContain("the same one again");
    }

    /** What only that disk holds is lost, but the honest nodes go on by themselves. */
    private void giveUpTheBestDiskAndRestartBy(int locked) throws IOException {
        Folders.delete(folder.resolve("rescue"));
        Folders.delete(node(BEST).data());
        lendLedger(node(STALE).data(), BEST);
        each("offer", HONEST);
        without = "3";
        assertThat(plan(locked)).contains("the same one again");
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, HONEST));
        whileRunning(List.of(newPayment()), HONEST);
    }

    @Test
    void nobodySignsUnlessMoreThanCanBeLyingHaveWorkedThePlanOut() throws IOException {
        loseState(STALE);
        loseState(LIAR);
        each("offer", ALL);
        plan(BEST);
        each("endorse", ALL);
        assertThat(fails("lock", BEST))
                .contains(
                        "fewer than 2 nodes have a current state",
                        "[" + BEST + "] run 'rescue lend'",
                        "at least 1 more");
        assertNobodySigns();

        each("lend", BEST);
        each("endorse", STALE);
        each("lock", ALL);
        each("sign", HONEST);
        assertThat(succeeds("finish", STALE)).contains("Start the node.");
    }

    @Test
    void aLentLedgerThatIsDamagedIsPassedOver() throws IOException {
        loseState(STALE);
        loseState(LIAR);
        each("offer", ALL);
        plan(BEST);
        each("lend", BEST);
        try (Stream<Path> files = Files.list(shared("ledger"))) {
            for (Path file :
                    files.filter(name -> name.toString().endsWith(".sst")).toList()) {
                Files.write(file, new byte[(int) Files.size(file)]);
            }
        }

        assertThat(succeeds("endorse", STALE)).contains("is passed over");
        each("endorse", EMPTIED, BEST, LIAR);
        assertThat(fails("lock", BEST)).contains("fewer than 2 nodes have a current state");
    }

    /** Or the others would give up their epoch for a restart that can never have enough signatures. */
    @Test
    void keysThatDoNotHoldTheirSeatAreFoundOutBeforeAnybodySigns() throws IOException {
        Files.delete(node(EMPTIED).keyFile());
        NodeKeys.generate().write(node(EMPTIED).keyFile());
        each("offer", HONEST);

        without = "3";
        assertThat(fails("plan", BEST)).contains("[1] have not offered with their seats' keys");
        without = "1,3";
        assertThat(fails("plan", BEST)).contains("only 2 nodes of epoch 0 would take part");
        each("offer", LIAR);
        without = "1";
        plan(BEST);
        assertThat(fails("endorse", EMPTIED)).contains("not the keys of seat 1");
    }

    /** It has the certificates of blocks that the plan has as only decided. */
    @Test
    void anOfferThatComesAfterThePlanKeepsNobodyFromTakingTheRestartIn() throws IOException {
        leaveTheLastCertificatesToTheLiar();
        each("offer", HONEST);
        without = "3";
        assertThat(plan(STALE)).containsPattern("saves [1-9]");
        each("offer", LIAR);
        each("endorse", HONEST);
        each("lock", HONEST);
        each("sign", HONEST);

        for (int id : List.of(STALE, BEST, LIAR, BEST)) {
            assertThat(succeeds("finish", id)).contains("Start the node.");
        }
    }

    /** The liar offers the post's block, which holds no text, and is not heard of again. The text is in the best disk's log. */
    @Test
    void aPostThatHasAReceiptKeepsItsText() throws IOException {
        leaveTheLastCertificatesToTheLiar();
        each("offer", ALL);
        without = "3";
        plan(STALE);
        each("endorse", HONEST);
        each("lock", HONEST);
        each("sign", HONEST);
        each("finish", HONEST);

        assertThat(whileRunning(List.of(newPayment(), "space read 0"), HONEST)).contains(POST);
    }

    /** The liar has the certificates of all that is decided, here from a rehearsal. Its plan has those blocks, and no event. */
    @Test
    void alsoIfTheLiarPlans() throws IOException {
        leaveTheLastCertificatesToTheLiar();
        copy(folder.resolve("net"), folder.resolve("before"));
        rescueBy(ALL);
        each("offer", LIAR);
        var offered = new Decoder(new Decoder(Files.readAllBytes(shared("3.offer"))).bytes(Integer.MAX_VALUE));
        offered.list(Integer.MAX_VALUE, EpochChange::decode);
        BlockHeader restart = Anchor.decode(offered).header();
        List<Block> blocks = offered.list(Integer.MAX_VALUE, Block::decode).stream()
                .filter(block -> block.header().height() < restart.height())
                .toList();
        var remains = new Encoder().varint(0);
        Anchor.of(blocks.getLast().certified()).encode(remains);
        remains.list(blocks, Block::encode).varint(0);

        Folders.delete(folder.resolve("rescue"));
        Folders.delete(folder.resolve("net"));
        Files.move(folder.resolve("before"), folder.resolve("net"));
        each("offer", ALL);
        plan(LIAR);
        var honest = new Decoder(Files.readAllBytes(shared("plan")));
        honest.bytes(Integer.MAX_VALUE);
        propose(new Encoder()
                .bytes(remains.toBytes())
                .list(
                        List.of(honest.list(Integer.MAX_VALUE, BlockHeader::decode)
                                .getLast()),
                        BlockHeader::encode)
                .raw(honest.raw(honest.remaining()))
                .toBytes());
        Stream.of("endorse", "lock", "sign", "finish").forEach(step -> each(step, ALL));

        assertThat(whileRunning(List.of(newPayment(), "space read 0"), HONEST)).contains(POST);
    }

    /** It begins an epoch with the same seats. The command would refuse to propose that. */
    private void proposeAgain(int id) throws IOException {
        NodeKeys next = NodeKeys.read(node(id).keyFile());
        Seat old = NodeConfig.read(node(id).configFile()).readGenesis().roster().seat(id);
        var seat =
                new Seat(id, next.nodeKey().publicKey(), next.blockKey().publicKey(), old.operatorKey(), old.address());
        var wallet = new Wallet(folder.resolve("net"));
        Wallet.Key operator = wallet.key("operator" + id);
        Action proposal = Action.sign(
                wallet.network().id(),
                4 + id, // The operators follow the four members.
                operator.secret(),
                0,
                System.currentTimeMillis() + 300_000,
                new Operation.Propose(
                        new Change.Replace(new Candidate(seat, next.blockKey().provePossession()))));
        Files.writeString(folder.resolve("proposal"), HexFormat.of().formatHex(proposal.bytes()));
    }

    private void leaveTheLastCertificatesToTheLiar() throws IOException {
        lendLedger(folder.resolve("hidden-data"), LIAR);
        lendLedger(node(STALE).data(), BEST);
    }

    private void endorseAPlanWithoutTheBest() {
        each("offer", BUT_THE_BEST);
        without = "2";
        plan(STALE);
        each("endorse", BUT_THE_BEST);
    }

    /** No check in the command binds a liar. */
    private void planWithTheBestOfferHidden() throws IOException {
        Path hidden = Files.move(shared("2.offer"), folder.resolve("hidden-offer"));
        without = "2";
        plan(LIAR);
        Files.move(hidden, shared("2.offer"));
    }

    private void propose(byte[] forged) throws IOException {
        Files.write(shared("plan"), forged);
        Hash network = NodeConfig.read(node(LIAR).configFile()).readGenesis().hash();
        plan = Hash.of(new Encoder()
                        .text("commons/rescue-plan/2")
                        .raw(network.bytes())
                        .raw(forged))
                .toString();
    }

    private void assertNobodySigns() {
        for (int id : HONEST) {
            assertThat(fails("lock", id)).contains("nothing was locked");
            assertThat(fails("sign", id)).contains("nothing was signed");
        }
    }

    private static int startOfOffers(byte[] plan) {
        var in = new Decoder(plan);
        in.bytes(Integer.MAX_VALUE);
        in.list(Integer.MAX_VALUE, BlockHeader::decode);
        EpochId.decode(in);
        Hash.decode(in);
        return in.position();
    }

    private String plan(int id) {
        String said = succeeds("plan", id).strip();
        plan = lastWord(said);
        return said;
    }

    private static String lastWord(String said) {
        return said.substring(said.lastIndexOf(' ') + 1).strip();
    }

    private void each(String step, int... ids) {
        Arrays.stream(ids).forEach(id -> succeeds(step, id));
    }

    private String succeeds(String step, int id) {
        return terminal.succeeds("net", line(step, id));
    }

    private String fails(String step, int id) {
        return terminal.fails("net", line(step, id));
    }

    private String line(String step, int id) {
        return "rescue " + step + " " + node(id).configFile() + " @rescue"
                + (step.matches("endorse|lock|sign|finish") ? " --plan " + plan : "")
                + (step.equals("endorse") ? " --epoch " + epoch : "")
                + (step.matches("plan|endorse") && !without.isEmpty() ? " --without " + without : "");
    }

    private static String newPayment() {
        return "pay bob 1 --as alice --public --reference " + PAYMENTS.incrementAndGet();
    }

    /** Returns what the last command said. */
    private String whileRunning(List<String> commands, int... ids) {
        List<Node> running = start(ids);
        try {
            return commands.stream()
                    .map(command -> terminal.succeeds("net", command + " --timeout 120"))
                    .toList()
                    .getLast();
        } finally {
            // In turn, the others could leave the first further behind than an offer's blocks reach.
            running.parallelStream().forEach(Node::close);
        }
    }

    private List<Node> start(int... ids) {
        return Arrays.stream(ids)
                .mapToObj(id -> Node.start(NodeConfig.read(node(id).configFile()), false))
                .toList();
    }

    /** Even the founding state, from which a young network's blocks could all be worked out. */
    private void loseState(int id) throws IOException {
        Folders.delete(node(id).data());
        Path config = node(id).configFile();
        Files.writeString(config, Files.readString(config).replaceAll("(?m)^founding-state.*", ""));
    }

    private void lendLedger(Path data, int to) throws IOException {
        Path ledger = Files.createDirectories(node(to).data().resolve("ledger"));
        Folders.delete(ledger);
        copy(data.resolve("ledger"), ledger);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = to.resolve(from.relativize(file));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy, REPLACE_EXISTING);
            }
        }
    }

    private Path shared(String name) {
        return folder.resolve("rescue").resolve(name);
    }

    private NodeFolder node(int id) {
        return new NetworkFolder(folder.resolve("net")).node(id);
    }
}

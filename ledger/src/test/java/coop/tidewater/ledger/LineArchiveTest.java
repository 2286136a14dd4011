package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.ledger.archive.MemoryArchive;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.lines.ArchivedLines;
import coop.tidewater.ledger.lines.LineArchive;
import coop.tidewater.ledger.lines.LineAudit;
import coop.tidewater.ledger.lines.SortedGroups;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive that has only the blocks, against the naive state's lines. Three volumes make one of the next level. */
class LineArchiveTest {
    private static final int BLOCKS = 100;
    private static final int BLOCKS_PER_VOLUME = 2;
    private static final RandomHistory HISTORY = new RandomHistory(3, BLOCKS);

    private final Ledger ledger = HISTORY.town.open();
    private final MemoryArchive store = new MemoryArchive();
    private final LongAdder chainsAsked = new LongAdder();
    private boolean isNetworkDown;

    private LineArchive open() {
        var network = new LineArchive.Network() {
            @Override
            public Answer account(long account, long minPosition) {
                if (isNetworkDown) {
                    throw new IllegalStateException("no node answers");
                }
                return ledger.read(new Query.OfAccount(account));
            }

            @Override
            public LineChain chainAt(long account, long position) {
                chainsAsked.increment();
                LineChain chain = LineChain.EMPTY;
                for (StatementLine line : linesOf(account)) {
                    chain = line.position() <= position ? chain.extend(line, new Encoder()) : chain;
                }
                return chain;
            }

            @Override
            public List<Block> blocksFrom(long height) {
                return ledger.blocks(height, BLOCKS_PER_VOLUME, Long.MAX_VALUE);
            }
        };
        return new LineArchive(store, network, new LineArchive.Shape(3, 50));
    }

    private static List<StatementLine> linesOf(long account) {
        return HISTORY.naive.lines.getOrDefault(account, List.of());
    }

    /** The ledger goes no further than the archive needs. */
    private List<Block> blocksAfter(long height) {
        while (ledger.applied().height() < height + BLOCKS_PER_VOLUME) {
            ledger.certify(Town.certified(HISTORY.applyNext(ledger)));
        }
        return ledger.blocks(height + 1, BLOCKS_PER_VOLUME, Long.MAX_VALUE);
    }

    private void fill(LineArchive archive, long height) {
        while (archive.height() < height) {
            archive.add(archive.height(), blocksAfter(archive.height()));
        }
    }

    /** As far back as the archive can prove them. */
    private List<StatementLine> read(long account, LineChain end) {
        var source = new ArchivedLines(store);
        var lines = new ArrayList<StatementLine>();
        for (LineChain chain = end; !chain.isEmpty(); ) {
            long position = chain.position();
            Optional<LinePage> page = source.volumeAt(position)
                    .flatMap(volume -> volume.reaching(account, position))
                    .map(group -> group.page().through(position))
                    .filter(found -> found.walk(_ -> {}).position() == position);
            if (page.isEmpty()) {
                break;
            }
            lines.addAll(0, page.get().open(chain));
            chain = page.get().before();
        }
        return lines;
    }

    private void assertHasLinesAfter(long position) {
        for (int account = 0; account < HISTORY.naive.accountList.size(); account++) {
            List<StatementLine> wanted = linesOf(account).stream()
                    .filter(line -> line.position() > position)
                    .toList();
            assertThat(read(account, HISTORY.naive.accountList.get(account).lines()).stream()
                            .filter(line -> line.position() > position))
                    .containsExactlyElementsOf(wanted);
        }
    }

    private void audit() {
        var audit = new LineAudit(store);
        ledger.blocks(1, Long.MAX_VALUE).forEach(audit::check);
        audit.requireAllChecked();
    }

    @Test
    void itHasEveryLineThroughRestartsAndFailedMerges() {
        var random = new Random(1);
        LineArchive archive = open();
        int failures = 0;
        while (archive.height() < BLOCKS) {
            archive = random.nextInt(4) == 0 ? open() : archive;
            isNetworkDown = random.nextBoolean();
            try {
                archive.add(archive.height(), blocksAfter(archive.height()));
            } catch (IllegalStateException e) {
                failures++;
            }
        }
        assertThat(failures).isPositive();
        assertHasLinesAfter(0);
        audit();
        assertThat(store.names().stream().filter(name -> name.endsWith("/index")))
                .as("5 final volumes, 1 of the middle level and 2 new ones")
                .hasSize(8);
    }

    @Test
    void anOldPeriodHasAProofSoonAfterItAndAnOldNumberIsFoundDirectly() {
        fill(open(), BLOCKS);
        var source = new ArchivedLines(store);
        long account = 1;
        long timeMillis = HISTORY.step(20).timeMillis();

        Answer proof = source.proofSince(account, timeMillis).orElseThrow();
        assertThat(proof.anchor().header().height()).isBetween(36L, 54L);
        LineChain chain = proof.open(new Query.OfAccount(account)).orElseThrow().lines();
        assertThat(read(account, chain))
                .isEqualTo(linesOf(account).stream()
                        .filter(line -> line.position() <= proof.position())
                        .toList());
        assertThat(source.proofSince(account, HISTORY.step(BLOCKS).timeMillis()))
                .isEmpty();

        StatementLine signed = read(account, chain).stream()
                .filter(line -> line.number() != StatementLine.NOT_SIGNED)
                .findFirst()
                .orElseThrow();
        assertThat(source.likelyPositionOf(account, signed.number())).hasValue(signed.position());
    }

    /** Each read of a far archive takes a round trip, so it must not go through those volumes one after another. */
    @Test
    void anActionIsSoughtInAllVolumesThatAreNotFinalAtOnce() {
        fill(open(), 16);
        long account = 1;
        StatementLine signed = linesOf(account).stream()
                .filter(line -> line.number() != StatementLine.NOT_SIGNED)
                .findFirst()
                .orElseThrow();
        var volumesOpened = new CountDownLatch(4);
        var far = new ArchivedLines((name, offset, length) -> {
            if (name.endsWith("index")) {
                volumesOpened.countDown();
                assertThatCode(() -> assertThat(volumesOpened.await(1, TimeUnit.MINUTES))
                                .isTrue())
                        .doesNotThrowAnyException();
            }
            return store.range(name, offset, length);
        });

        assertThat(far.likelyPositionOf(account, signed.number())).hasValue(signed.position());
        assertThat(new ArchivedLines(store).likelyPositionOf(account, 1 << 20)).isEmpty();
    }

    @Test
    void anyObjectThatIsDamagedIsWrittenAgain() {
        LineArchive archive = open();
        fill(archive, BLOCKS);
        var random = new Random(2);
        for (int round = 0; round < 12; round++) {
            List<String> names = store.names();
            String name = round == 0 ? "lines/catalogue" : names.get(random.nextInt(names.size()));
            byte[] bytes = store.get(name).orElseThrow();
            if (bytes.length == 0 || random.nextBoolean()) {
                store.delete(name);
            } else {
                bytes[random.nextInt(bytes.length)] ^= 1;
                store.put(name, bytes);
            }
            archive.check((_, step) -> step.run());
            fill(archive, BLOCKS);
            assertHasLinesAfter(0);
        }
    }

    @Test
    void anAuditAndASpotCheckFindAChangedLine() {
        fill(open(), BLOCKS);
        Block first = ledger.blocks(1, Long.MAX_VALUE).stream()
                .filter(block -> block.header().actionCount() > 0)
                .findFirst()
                .orElseThrow();
        new ArchivedLines(store).spotCheck(first, new Random(1));

        // Every line of that block becomes a millisecond earlier or later.
        String name = "lines/2/000000000018/part-0";
        var hex = HexFormat.of();
        long time = first.header().timeMillis();
        store.put(
                name,
                hex.parseHex(hex.formatHex(store.get(name).orElseThrow())
                        .replace(
                                hex.formatHex(new Encoder().varint(time).toBytes()),
                                hex.formatHex(new Encoder().varint(time ^ 1).toBytes()))));

        assertThatThrownBy(this::audit).isInstanceOfAny(UnprovedException.class, MalformedException.class);
        assertThatThrownBy(() -> new ArchivedLines(store).spotCheck(first, new Random(1)))
                .isInstanceOf(UnprovedException.class);
    }

    @Test
    void aVolumeMayBeLongerThanWhatIsReadAtOnce() {
        var run = new PaymentRun("x".repeat(100), Collections.nCopies(40_000, new Operation.Transfer(2, 1)));
        List<BlockBody.Entry> entries = IntStream.range(0, run.id().batches())
                .mapToObj(batch -> new BlockBody.Entry(HISTORY.town.action(1, run.batch(batch)), Outcome.DONE))
                .toList();
        int positions = 40_000 + entries.size();
        var header = new BlockHeader(
                1,
                0,
                0,
                positions,
                positions,
                5,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Optional.empty());
        var block = new Block(
                Town.certified(new Applied(header, ledger.roster())), new BlockBody(List.of(), entries).bytes());

        open().add(0, List.of(block));

        assertThat(store.names()).anyMatch(name -> name.endsWith("part-1"));
        new LineAudit(store).check(block);
        SortedGroups volume = new ArchivedLines(store).volumeAt(1).orElseThrow();
        assertThat(volume.positionOf(1, entries.getLast().action().number()))
                .hasValue(positions - 40_000 % RunId.BATCH_ROWS);
        assertThat(volume.reaching(2, positions)).isPresent();
    }

    @Test
    void itGoesOnAfterBlocksThatWereLetGo() {
        LineArchive archive = open();
        fill(archive, 10);
        List<Block> afterGap = blocksAfter(30);
        archive.add(10, afterGap);
        fill(archive, 34);
        fill(open(), BLOCKS);

        assertHasLinesAfter(afterGap.getFirst().header().firstPosition() - 1);
    }

    /** Between the gaps few accounts have lines, and a table of chains is saved that knows nothing of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoGapsAreFilledInAnyOrder(boolean isInOrder) {
        LineArchive archive = open();
        fill(archive, 16);
        archive.add(16, blocksAfter(30));
        archive.add(32, blocksAfter(50));
        fill(archive, 90);
        List<Gaps.Stretch> gaps = archive.gaps();
        chainsAsked.reset();

        (isInOrder ? gaps : gaps.reversed()).forEach(gap -> {
            archive.fill(gap);
            audit();
        });
        assertThat(chainsAsked.sum() == 0).isEqualTo(isInOrder);
        chainsAsked.reset();
        store.names().stream().filter(name -> name.endsWith("/index")).forEach(store::delete);
        archive.check((_, step) -> step.run());

        assertThat(chainsAsked.sum()).isZero();
        assertThat(archive.gaps()).isEmpty();
        fill(open(), BLOCKS);
        assertHasLinesAfter(0);
        audit();
    }

    @Test
    void everyVolumeAfterAGapIsWrittenAgainWithoutAskingForAChainAndTheGapCanBeFilled() {
        LineArchive archive = open();
        fill(archive, 10);
        List<Block> afterGap = blocksAfter(30);
        archive.add(10, afterGap);
        fill(archive, 80);
        chainsAsked.reset();

        store.names().stream().filter(name -> name.endsWith("/index")).forEach(store::delete);
        archive.check((_, step) -> step.run());
        assertThat(chainsAsked.sum()).isZero();
        assertThat(archive.height()).isEqualTo(80);
        assertThat(new LineAudit(store).gaps()).hasToString("11 to 30");
        audit();

        archive.gaps().forEach(archive::fill);
        fill(open(), BLOCKS);
        assertHasLinesAfter(0);
        assertThat(new LineAudit(store).gaps().isEmpty()).isTrue();
        audit();
        assertThat(store.names()).allMatch(name -> name.matches("lines/([012]/|catalogue).*"));
    }
}

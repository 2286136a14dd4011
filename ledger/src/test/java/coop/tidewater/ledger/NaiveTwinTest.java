package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.lines.SortedGroups;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real ledger against the naive state, while certificates lag, the disk lags, and the power fails. */
class NaiveTwinTest {
    private static final Cadence OFTEN = new Cadence(5, 11, 300, 1 << 20);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void agreesAtEveryBlockThroughPowerLosses(long seed) {
        assertThat(compare(seed)).as("power losses that undid certified blocks").isPositive();
    }

    @Test
    @Tag("long")
    void agreesOnManySeeds() {
        LongStream.range(100, 400).forEach(NaiveTwinTest::compare);
    }

    private static int compare(long seed) {
        var history = new RandomHistory(seed, 80);
        var random = new Random(seed);
        MemoryStore store = history.town.founded.copy();
        var disk = new SlowDisk();
        var uncertified = new ArrayDeque<Applied>();
        Ledger ledger = disk.open(history.town.genesis, store);
        int setbacks = 0;
        while (ledger.certified().header().height() < history.blocks()) {
            int choice = random.nextInt(100);
            if (choice < 30 && ledger.applied().height() < history.blocks()) {
                uncertified.add(history.applyNext(ledger));
            } else if (choice < 60 && !uncertified.isEmpty()) {
                ledger.certify(Town.certified(uncertified.remove()));
            } else if (choice < 90) {
                disk.step();
            } else if (choice < 93) {
                long durable = ledger.durable().header().height();
                long certified = ledger.certified().header().height();
                store.losePower(random.nextInt(store.unsyncedWrites() + 1));
                uncertified.clear();
                ledger = disk.open(history.town.genesis, store);
                assertThat(ledger.certified().header().height()).isBetween(durable, certified);
                setbacks += ledger.certified().header().height() < certified ? 1 : 0;
            } else if (choice < 95) {
                assertThat(new NaiveState(ledger).root())
                        .isEqualTo(ledger.certified().header().stateRoot());
            }
        }
        checkEverything(history, ledger);
        checkLines(history, ledger);
        return setbacks;
    }

    /** The index has every line, and the lines explain every balance. */
    static void checkLines(RandomHistory history, Ledger ledger) {
        for (long account = 0; account < history.naive.accountList.size(); account++) {
            Account record = history.naive.accountList.get((int) account);
            var lines = new ArrayList<StatementLine>();
            for (LineChain chain = record.lines(); !chain.isEmpty(); ) {
                SortedGroups volume = ledger.lines().volumeAt(chain.position()).orElseThrow();
                LinePage page = volume.reaching(account, chain.position())
                        .orElseThrow()
                        .page()
                        .through(chain.position());
                for (StatementLine line : page.open(chain).reversed()) {
                    lines.addFirst(line);
                    if (line.number() != StatementLine.NOT_SIGNED) {
                        assertThat(volume.positionOf(account, line.number())).hasValue(line.position());
                    }
                }
                chain = page.before();
            }
            assertThat(lines).isEqualTo(history.naive.lines.getOrDefault(account, List.of()));
            assertThat(lines.stream().mapToLong(StatementLine::change).sum())
                    .isEqualTo(record.balance() - (account < Town.MEMBERS ? Town.BALANCE : 0));
        }
    }

    static void checkEverything(RandomHistory history, Ledger ledger) {
        var read = new NaiveState(ledger);
        assertThat(read.root()).isEqualTo(history.naive.root());
        assertThat(read.bodies).containsExactlyElementsOf(history.naive.bodies);
        assertThat(read.accountList.stream().mapToLong(Account::balance).sum())
                .isEqualTo(ledger.governance().supply());
        long position = 0;
        Hash root = history.town.genesis.stateRoot();
        assertThat(ledger.stateHashAt(0)).contains(root);
        for (int height = 1; height <= history.blocks(); height++) {
            RandomHistory.Step step = history.step(height);
            Hash folded = root;
            root = step.stateRoot();
            List<BlockBody.Leaf> leaves = new BlockBody(List.of(), step.entries()).leaves();
            for (BlockBody.Leaf leaf : leaves) {
                Receipt receipt = ledger.receipt(leaf.transaction().id()).orElseThrow();
                assertThat(receipt.position()).isEqualTo(++position);
                assertThat(receipt.outcome()).isEqualTo(leaf.outcome());
                assertThat(receipt.inclusion().isIn(receipt.block().header())).isTrue();
                folded = Merkle.nodeHash(folded, leaf.hash());
                assertThat(ledger.stateHashAt(position)).contains(leaf == leaves.getLast() ? root : folded);
            }
        }
        assertThat(ledger.stateHashAt(position + 1)).isEmpty();
    }

    @Test
    void readersOnOtherThreadsAlwaysGetProofsAndNeverGoBack() throws InterruptedException, ExecutionException {
        var history = new RandomHistory(7, 150);
        var done = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool();
                Ledger ledger = Ledger.open(history.town.genesis, history.town.founded.copy(), threads, OFTEN)) {
            Future<?> reader = threads.submit(() -> {
                long position = 0;
                for (int i = 0; !done.get(); i++) {
                    Query<?> query = List.of(
                                    new Query.OfNewestPost(0),
                                    new Query.OfAccount(i % 5),
                                    new Query.OfPost(i % Town.OLD_POSTS))
                            .get(i % 3);
                    Answer answer = ledger.read(query);
                    assertThat(answer.open(query)).isPresent();
                    assertThat(answer.position()).isGreaterThanOrEqualTo(position);
                    position = answer.position();
                }
            });
            try {
                IntStream.range(0, history.blocks())
                        .forEach(block -> ledger.certify(Town.certified(history.applyNext(ledger))));
            } finally {
                done.set(true);
            }
            reader.get();
        }
    }

    /** A disk thread that runs only when the test says so, except while a ledger opens. */
    private static final class SlowDisk implements Executor {
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private boolean opening;

        Ledger open(Genesis genesis, Store store) {
            waiting.clear();
            opening = true;
            Ledger ledger = Ledger.open(genesis, store, this, OFTEN);
            opening = false;
            return ledger;
        }

        @Override
        public void execute(Runnable work) {
            waiting.add(work);
            if (opening) {
                step();
            }
        }

        void step() {
            Optional.ofNullable(waiting.poll()).ifPresent(Runnable::run);
        }
    }
}

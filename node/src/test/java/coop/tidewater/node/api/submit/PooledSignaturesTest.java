package coop.tidewater.node.api.submit;

import static coop.tidewater.node.api.submit.PooledSignatures.GATHERING_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.node.WatchedVerifier;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PooledSignaturesTest implements IoThread {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);
    private static final Action FORGED =
            Action.create(Hash.ZERO, 0, KEY.publicKey(), 1, 0, PAYMENT, _ -> KEY.sign(new byte[0]));
    private static final int DENSE_REQUESTS = 20;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Long> delaysNanos = new ArrayList<>();
    private final AtomicLong nanos = new AtomicLong();
    private final List<Integer> sizes = new ArrayList<>();
    private final List<PooledSignatures.Verdicts> verdicts = new ArrayList<>();
    private int lastNumber;
    private int seats = 4;

    @Test
    void aForgeryCostsNoOtherTurnItsTime() {
        PooledSignatures pool = poolOn(slowIfSpoilt());
        List.of(good(), good(), good(), FORGED).forEach(action -> offer(pool, action));

        runTasks();

        assertThat(nanos).as("the second batch was spoilt").hasValue(6);
        assertThat(verdicts).map(PooledSignatures.Verdicts::nanos).startsWith(1L, 1L, 1L);
    }

    @Test
    void norInTheVeryFirstBatch() {
        PooledSignatures pool = poolOn(slowIfSpoilt());
        List.of(good(), FORGED).forEach(action -> offer(pool, action));

        runTasks();

        assertThat(nanos).as("the batch was spoilt").hasValue(4);
        assertThat(verdicts.getFirst().nanos()).isLessThanOrEqualTo(1);
    }

    private Ed25519Verifier slowIfSpoilt() {
        return new Ed25519Verifier() {
            @Override
            public int goodBatchSize() {
                return 2;
            }

            @Override
            public boolean[] verify(List<SignedMessage> signed) {
                nanos.addAndGet(signed.size() * (signed.stream().allMatch(SignedMessage::holds) ? 1L : 2L));
                return Ed25519Verifier.ONE_BY_ONE.verify(signed);
            }
        };
    }

    @Test
    void turnsThatComeTogetherShareBatchesAndEachGetsItsOwnVerdicts() {
        PooledSignatures pool = poolOn(new WatchedVerifier(4, sizes));
        offer(pool, good());
        offer(pool, FORGED, good());
        offer(pool, FORGED);
        offer(pool, good());
        pool.execute(() -> {});

        runTasks();

        assertThat(sizes).containsExactly(4, 1);
        assertThat(verdicts)
                .map(PooledSignatures.Verdicts::isGood)
                .containsExactly(new boolean[][] {{true}, {false, true}, {false}, {true}});
    }

    @Test
    void nothingWaitsOnAQuietNodeAndLittleOnAVeryBusyOne() {
        PooledSignatures pool = poolOn(new WatchedVerifier(100, sizes));
        pool.noteRequests(DENSE_REQUESTS);
        long tenthNanos = GATHERING_NANOS / 10;
        for (long pauseNanos : new long[] {GATHERING_NANOS, GATHERING_NANOS, tenthNanos}) {
            nanos.addAndGet(pauseNanos);
            offer(pool, good());
            runTasks();
        }
        assertThat(delaysNanos).containsExactly(0L, 0L, 9 * tenthNanos);

        for (int turn = 0; turn < 3; turn++) {
            pool.execute(() -> pool.noteRequests(1000));
            runTasks();
        }
        assertThat(delaysNanos.getLast()).isEqualTo(tenthNanos);
    }

    @Test
    void turnsGatherForLongerWhereRoundsAreLonger() {
        seats = 300;
        PooledSignatures pool = poolOn(new WatchedVerifier(100, sizes));
        pool.noteRequests(DENSE_REQUESTS);
        for (long pauseNanos : new long[] {GATHERING_NANOS, 0}) {
            nanos.addAndGet(pauseNanos);
            offer(pool, good());
            runTasks();
        }

        assertThat(delaysNanos).containsExactly(0L, seats * PooledSignatures.GATHERING_NANOS_PER_SEAT);
    }

    @Test
    void theFewClientsOfAUsualNodeAmongManyDoNotWait() {
        seats = 300;
        PooledSignatures pool = poolOn(new WatchedVerifier(100, sizes));
        for (int request = 0; request < 5; request++) {
            nanos.addAndGet(3 * PooledSignatures.SPARSE_NANOS);
            offer(pool, good());
            runTasks();
        }

        assertThat(delaysNanos).containsOnly(0L);
    }

    @Test
    void aTurnThatFailsStrandsNoOther() {
        PooledSignatures pool = poolOn(new WatchedVerifier(4, sizes));
        offer(pool, good());
        pool.execute(() -> {
            throw new IllegalStateException();
        });
        offer(pool, good());

        assertThatThrownBy(this::runTasks).isInstanceOf(IllegalStateException.class);
        runTasks();

        assertThat(verdicts).hasSize(2);
    }

    private Action good() {
        return Action.sign(Hash.ZERO, 0, KEY, ++lastNumber, PAYMENT);
    }

    private PooledSignatures poolOn(Ed25519Verifier verifier) {
        return new PooledSignatures(
                this, tasks::add, new ActionVerifier(Hash.ZERO, verifier, new GoodActions(1)), () -> seats);
    }

    private void offer(PooledSignatures pool, Action... actions) {
        pool.execute(() -> {
            pool.noteRequests(actions.length);
            var _ = pool.check(List.of(actions)).thenAccept(verdicts::add);
        });
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void post(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void postAfter(long delayNanos, Runnable task) {
        delaysNanos.add(delayNanos);
        post(() -> {
            nanos.addAndGet(delayNanos);
            task.run();
        });
    }

    @Override
    public boolean isCurrent() {
        return true;
    }

    @Override
    public DoorClock clock() {
        return nanos::get;
    }
}

package coop.tidewater.node.api.submit;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.node.WatchedVerifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PooledSignaturesTest {
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final Operation PAYMENT = new Operation.Transfer(1, 1);
    private static final Action GOOD = Action.sign(Hash.ZERO, 0, KEY, 1, PAYMENT);
    private static final Action FORGED =
            Action.create(Hash.ZERO, 0, KEY.publicKey(), 1, 0, PAYMENT, _ -> KEY.sign(new byte[0]));

    @Test
    void aForgeryCostsNoOtherTurnItsTime() {
        var tasks = new ArrayList<Runnable>();
        var nanos = new AtomicLong();
        var charged = new ArrayList<Long>();
        var slowIfSpoilt = new Ed25519Verifier() {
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
        var pool = new PooledSignatures(tasks::add, Hash.ZERO, slowIfSpoilt, nanos::get);
        for (Action action : List.of(GOOD, GOOD, GOOD, FORGED)) {
            pool.execute(() -> pool.check(List.of(action)).thenAccept(found -> charged.add(found.nanos())));
        }

        tasks.forEach(Runnable::run);

        assertThat(nanos).as("the second batch was spoilt").hasValue(6);
        assertThat(charged).startsWith(1L, 1L, 1L);
    }

    @Test
    void turnsThatComeTogetherShareBatchesAndEachGetsItsOwnVerdicts() {
        var tasks = new ArrayList<Runnable>();
        var sizes = new ArrayList<Integer>();
        var verdicts = new ArrayList<boolean[]>();
        var pool = new PooledSignatures(tasks::add, Hash.ZERO, new WatchedVerifier(4, sizes), () -> 0);
        for (List<Action> turn : List.of(List.of(GOOD), List.of(FORGED, GOOD), List.of(FORGED), List.of(GOOD))) {
            pool.execute(() -> pool.check(turn).thenAccept(found -> verdicts.add(found.isGood())));
        }
        pool.execute(() -> {});

        tasks.forEach(Runnable::run);

        assertThat(sizes).containsExactly(4, 1);
        assertThat(verdicts).containsExactly(new boolean[][] {{true}, {false, true}, {false}, {true}});
    }
}

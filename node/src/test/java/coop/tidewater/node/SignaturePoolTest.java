package coop.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.CheckedEvent;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The pool's threads are played by hand, so that they can be as late as a busy node's. */
class SignaturePoolTest {
    private static final Genesis GENESIS = Genesis.fromBytes(HexFormat.of()
            .parseHex(JsonMapper.shared()
                    .readTree(Path.of("../docs/vectors.json"))
                    .get("genesis")
                    .asString()));
    private static final Hash NETWORK = GENESIS.hash();
    private static final Roster ROSTER = GENESIS.roster();
    private static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    private static final int THREADS = 2;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final SignaturePool pool = new SignaturePool(NETWORK, turns::add, THREADS);
    private final List<Event> vouchedFor = new ArrayList<>();

    @Test
    void vouchesOnlyForWhatItHasCheckedAndFoundGood() {
        Event good = check(0, NETWORK);
        check(1, Hash.ZERO);
        pool.trust(check(2, NETWORK), ROSTER);

        takeAllTurns();

        assertThat(vouchedFor).containsExactly(good);
    }

    @Test
    void anEventThatNoThreadHasReachedIsCheckedWhenItIsApplied() {
        CheckedEvent checked = pool.finish(List.of(check(0, Hash.ZERO)), ROSTER).getFirst();

        assertThat(checked.actions()).isEmpty();
        assertThat(checked.evidence()).hasSize(1);
    }

    @Test
    void threadsThatNeverCatchUpLeaveNoAppliedEventsBehind() {
        for (int round = 0; round < 20; round++) {
            Event passedOver = check(2 * round, NETWORK);
            Event newest = check(2 * round + 1, NETWORK);
            turns.remove().run();
            pool.trust(passedOver, ROSTER);
            turns.remove().run();
            pool.finish(List.of(passedOver, newest), ROSTER);
            pool.forgetBelow(0, 0);
        }

        assertThat(pool.checksQueued()).isZero();
    }

    @Test
    void threadsThatGetNoTimeAtAllHaveOneTurnEachWaiting() {
        for (int round = 0; round < 20; round++) {
            Event event = check(round, NETWORK);
            pool.trust(event, ROSTER);
            pool.finish(List.of(event), ROSTER);
            pool.forgetBelow(0, 0);
        }
        assertThat(turns).hasSize(THREADS);
        assertThat(pool.checksQueued()).isZero();

        List<Event> later =
                IntStream.range(20, 30).mapToObj(round -> check(round, NETWORK)).toList();
        takeAllTurns();
        assertThat(vouchedFor).containsExactlyElementsOf(later.reversed());
    }

    private void takeAllTurns() {
        while (!turns.isEmpty()) {
            turns.remove().run();
        }
    }

    private Event check(int round, Hash signedFor) {
        Action action = Action.sign(signedFor, 0, KEY, round + 1L, new Operation.Transfer(1, 1));
        Payload payload = Payload.of(List.of(action.toItem()));
        Event event =
                Event.create(NETWORK, 0, new Slot(0, round, 0), List.of(), 1, payload, hash -> KEY.sign(hash.bytes()));
        pool.check(event, ROSTER, -round, () -> vouchedFor.add(event));
        return event;
    }
}

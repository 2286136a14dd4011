package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block that is made before its round is decided changes no result, whether the forecast was right or wrong. */
class PreparedBlocksTest {
    private static final Hash OTHER_EVENT = Hash.of(new byte[1]);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void rightAndWrongForecastsGiveTheBlocksOfALedgerWithoutAny(long seed) {
        var history = new RandomHistory(seed, 60);
        var random = new Random(seed);
        Ledger plain = history.town.open();
        Ledger ledger = history.town.open();
        var uncertified = new ArrayDeque<Applied>();

        for (int height = 1; height <= history.blocks(); height++) {
            Applied expected = history.applyNext(plain);
            var block = new Block(Town.certified(expected), plain.uncertifiedBody(height));
            plain.certify(block.certified());
            for (int forecasts = random.nextInt(3); forecasts > 0; forecasts--) {
                forecast(history, ledger, random);
                assertThat(ledger.applied().height()).isEqualTo(height - 1);
                while (uncertified.size() > random.nextInt(4)) {
                    ledger.certify(Town.certified(uncertified.remove()));
                }
            }
            if (random.nextInt(4) == 0) {
                assertThat(ledger.replay(block).header()).isEqualTo(expected.header());
            } else {
                assertThat(history.applyNext(ledger)).isEqualTo(expected);
            }
            uncertified.add(expected);
        }
    }

    @Test
    void norDoTheyChangeWhatIsReadOrSaved() {
        var history = new RandomHistory(5, 60);
        var random = new Random(5);
        MemoryStore store = history.town.founded.copy();
        try (Ledger ledger =
                Ledger.open(history.town.genesis, store, Runnable::run, new Cadence(5, 11, 300, 1 << 20))) {
            forecast(history, ledger, random);
            for (int height = 1; height <= history.blocks(); height++) {
                Applied applied = history.applyNext(ledger);
                forecast(history, ledger, random);
                ledger.certify(Town.certified(applied));
            }
            NaiveTwinTest.checkEverything(history, ledger);
        }

        Ledger reopened = Ledger.open(history.town.genesis, store);
        NaiveTwinTest.checkEverything(history, reopened);
        NaiveTwinTest.checkLines(history, reopened);
    }

    /** It is right, or has the wrong time, or has the actions of this block and the next in any order. */
    private static void forecast(RandomHistory history, Ledger ledger, Random random) {
        long round = ledger.applied().nextRound();
        RandomHistory.Step step = history.step(Math.min(round + 1, history.blocks()));
        var actions = new ArrayList<>(step.actions());
        int kind = random.nextInt(4);
        if (kind > 1) {
            actions.addAll(history.step(Math.min(round + 2, history.blocks())).actions());
            Collections.shuffle(actions, random);
        }
        var event = new CheckedEvent(kind > 1 ? OTHER_EVENT : Hash.ZERO, 0, actions, List.of());
        ledger.prepare(0, round, step.timeMillis() + (kind == 1 ? 1 : 0), 0, List.of(event));
    }

    @Test
    void aForecastThatWouldEndTheEpochChangesNoRoster() {
        var town = new Town(5, Genesis.Discipline.STANDARD);
        Ledger ledger = town.open();
        Change change = new Change.Remove(4);
        long proposal = town.perform(ledger, Town.operator(0), new Operation.Propose(change))
                .created()
                .orElseThrow();
        for (int seat = 1; seat < 4; seat++) {
            town.perform(ledger, Town.operator(seat), new Operation.Approve(proposal, change));
        }
        Action enactment = town.action(Town.operator(0), new Operation.Enact(proposal, change));
        List<CheckedEvent> events = List.of(new CheckedEvent(OTHER_EVENT, 0, List.of(enactment), List.of()));
        Committee committee = ledger.committee();

        ledger.prepare(0, ledger.applied().nextRound(), town.nowMillis(), 0, events);
        assertThat(ledger.committee()).isEqualTo(committee);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ledger.uncertifiedBody(ledger.applied().height() + 1));
        assertThat(town.apply(ledger, List.of()).nextRoster()).isEqualTo(committee.roster());

        ledger.prepare(0, ledger.applied().nextRound(), town.nowMillis(), 0, events);
        assertThat(town.apply(ledger, events).header().endsEpoch()).isTrue();
        assertThat(ledger.committee().roster().size()).isEqualTo(4);
    }
}

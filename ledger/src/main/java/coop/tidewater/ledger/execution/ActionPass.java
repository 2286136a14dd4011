package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.BlockRules;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.block.BlockBody;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** One pass of a version's rules through a block's actions. */
final class ActionPass {
    /** Actions are applied, chained into statements and encoded again in waves, whose records stay in the processor's cache meanwhile. */
    private static final int WAVE_POSITIONS = 16;

    private record Applying(int place, BlockBody.Entry entry) {}

    final BlockRules rules;
    final BlockDraft draft;

    /** Which of the actions took a position. */
    final BitSet placed;

    private final State state;
    private final List<Action> actions;
    private final RuleFailures failures;

    /**
     * Leaves the block open. A pass in which a rule has thrown may have left anything behind, so it is undone, and followed by another.
     *
     * @param finishEarlier waits for the roots of the block before
     */
    static ActionPass run(
            State state, BlockContext block, List<Action> actions, RuleFailures failures, Runnable finishEarlier) {
        while (true) {
            var pass = new ActionPass(state, block, actions, failures);
            pass.applyAll();
            if (!failures.needAnotherPass()) {
                return pass;
            }
            finishEarlier.run();
            var _ = state.seal(block.last().position(), block.last().position());
            state.undoNewest();
        }
    }

    private ActionPass(State state, BlockContext block, List<Action> actions, RuleFailures failures) {
        this.state = state;
        this.actions = actions;
        this.failures = failures;
        this.rules = Rulebook.of(block.committee().roster()).open(state, block);
        this.draft = new BlockDraft(state.accounts(), block.last().position(), block.timeMillis(), actions.size());
        this.placed = new BitSet(actions.size());
    }

    private void applyAll() {
        rules.begin();
        for (int first = 0; first < actions.size(); ) {
            int end = endOfWaveFrom(first);
            for (Applying done : applyWave(first, end)) {
                try {
                    draft.add(done.entry);
                } catch (RuntimeException e) {
                    failures.note(done.place, done.entry.action(), e);
                }
            }
            first = end;
        }
    }

    private int endOfWaveFrom(int first) {
        int end = first;
        for (int positions = 0; positions < WAVE_POSITIONS && end < actions.size(); end++) {
            positions += 1 + actions.get(end).operation().payments();
        }
        return end;
    }

    private List<Applying> applyWave(int first, int end) {
        state.waves().begin(actions.subList(first, end));
        var entries = new ArrayList<Applying>(end - first);
        for (int place = first; place < end; place++) {
            Optional<Outcome> outcome = apply(place);
            if (outcome.isPresent()) {
                entries.add(new Applying(place, new BlockBody.Entry(actions.get(place), outcome.get())));
                placed.set(place);
            }
        }
        rules.endWave();
        return entries;
    }

    private Optional<Outcome> apply(int place) {
        Action action = actions.get(place);
        try {
            if (failures.leavesOut(place, action)) {
                return Optional.empty();
            }
            return failures.has(place) ? rules.fail(action) : rules.apply(action);
        } catch (RuntimeException e) {
            failures.note(place, action, e);
            return Optional.empty();
        }
    }
}

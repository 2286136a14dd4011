package coop.tidewater.node.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A search of every rescue of four nodes with up to three plans, under the rules in the comment on its package. It shares no code with {@link Rescue}.
 *
 * <p>The liar makes the plans, owns the folder, and endorses, locks and signs whatever does harm. At some point two honest nodes may run
 * with it and give out a receipt, after which one of them loses its disk. A node may offer at any time, so all that is left of offers is that it endorses plans
 * in the order of their times, and none from before it last ran. Left out: who has a state, and clocks that are set back.
 */
class RescueModelTest {
    private static final int STALE = 0;
    private static final int EMPTIED = 1;
    private static final int BEST = 2;
    private static final int LIAR = 3;
    private static final int HONEST = 3;
    private static final int NOBODY = 4;
    private static final int SUPERMAJORITY = 3;
    private static final int PLANS = 3;
    private static final int NONE = -1;

    private enum Rule {
        ALL_WHO_TAKE_PART_ENDORSE,
        A_RUN_TAKES_ENDORSEMENTS_BACK,
        OPERATORS_TELL_THE_EPOCH,
        LOCKS_BIND,
        LOCKS_ARE_RELEASED,
        ONLY_LATER_PLANS_RELEASE,
        EARLIER_LOCKS_ARE_KEPT
    }

    private enum Harm {
        /** Though the operators went without no honest node that has data. */
        LOST_RECEIPT,
        TWO_HISTORIES,
        /** The honest nodes cannot finish by themselves, even by giving up the best disk. */
        DEAD_END,
        /** They can only by giving it up, though the operators never went without it. */
        FORCED_LOSS
    }

    /** The last holds the receipt. */
    private enum Restart {
        ONE,
        ANOTHER,
        WHOLE
    }

    private record Plan(Restart restart, int without) {}

    /**
     * @param plans in the order of their times
     * @param afterTheRun the first of them that is dated after the run
     * @param changesRoster whether the run also replaces the best node's key, and leaves the old one to the liar
     */
    private record Story(List<Plan> plans, int afterTheRun, boolean changesRoster) {}

    /** All that each honest node has ever said: one bit for each node and plan. */
    private record State(int endorsed, int locked, int signed, boolean hasRun) {}

    @Test
    void theRulesAllowNoHarm() {
        assertThat(stories())
                .hasSizeGreaterThan(1_000)
                .allSatisfy(story -> assertThat(new Search(EnumSet.allOf(Rule.class), story).harms())
                        .isEmpty());
    }

    @ParameterizedTest(name = "{2}")
    @CsvSource({
        "ALL_WHO_TAKE_PART_ENDORSE, LOST_RECEIPT, operate-2",
        "A_RUN_TAKES_ENDORSEMENTS_BACK, LOST_RECEIPT, operate-3",
        "OPERATORS_TELL_THE_EPOCH, LOST_RECEIPT, rescue-2",
        "LOCKS_BIND, DEAD_END, rescue-3",
        "LOCKS_ARE_RELEASED, DEAD_END, two locks block each other",
        "LOCKS_ARE_RELEASED, FORCED_LOSS, a lock in a drill costs later receipts",
        "ONLY_LATER_PLANS_RELEASE, DEAD_END, an old endorsement releases a signer's partner",
        "EARLIER_LOCKS_ARE_KEPT, DEAD_END, a second lock hides the one that was signed"
    })
    void eachRuleIsNeeded(Rule lacking, Harm harm, String story) {
        Set<Rule> rules = EnumSet.complementOf(EnumSet.of(lacking));

        assertThat(stories().stream()
                        .anyMatch(each -> new Search(rules, each).harms().contains(harm)))
                .as(story)
                .isTrue();
    }

    private static List<Story> stories() {
        var stories = new ArrayList<Story>();
        for (int afterTheRun = 0; afterTheRun <= PLANS; afterTheRun++) {
            extend(new ArrayList<>(), afterTheRun, stories);
        }
        return stories;
    }

    private static void extend(List<Plan> plans, int afterTheRun, List<Story> stories) {
        if (plans.size() == PLANS) {
            stories.add(new Story(List.copyOf(plans), afterTheRun, false));
            if (afterTheRun == 0) {
                stories.add(new Story(List.copyOf(plans), 0, true));
            }
            return;
        }
        for (Restart restart : Restart.values()) {
            boolean isMirror =
                    restart == Restart.ANOTHER && plans.stream().noneMatch(plan -> plan.restart == Restart.ONE);
            if (isMirror || (restart == Restart.WHOLE && plans.size() < afterTheRun)) {
                continue;
            }
            for (int without = 0; without <= NOBODY; without++) {
                plans.add(new Plan(restart, without));
                extend(plans, afterTheRun, stories);
                plans.removeLast();
            }
        }
    }

    private static int bit(int node, int plan) {
        return 1 << (PLANS * node + plan);
    }

    private static boolean has(int said, int node, int plan) {
        return (said & bit(node, plan)) != 0;
    }

    private static int newest(int said, int node) {
        int plan = PLANS - 1;
        while (plan > NONE && !has(said, node, plan)) {
            plan--;
        }
        return plan;
    }

    private record Search(Set<Rule> rules, Story story) {
        Set<Harm> harms() {
            Set<Harm> harms = EnumSet.noneOf(Harm.class);
            var start = new State(0, 0, 0, story.afterTheRun == 0);
            var seen = new HashSet<>(Set.of(start));
            for (var open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
                State state = open.pop();
                judge(state, harms);
                steps(state, next -> {
                    if (seen.add(next)) {
                        open.push(next);
                    }
                });
            }
            return harms;
        }

        private void steps(State now, Consumer<State> next) {
            if (!now.hasRun && newest(now.locked, EMPTIED) == NONE && newest(now.locked, BEST) == NONE) {
                next.accept(new State(now.endorsed, now.locked, now.signed, true));
            }
            for (int node = 0; node < HONEST; node++) {
                int endorsed = newest(now.endorsed, node);
                for (int plan = endorsed + 1; plan < (now.hasRun ? PLANS : story.afterTheRun); plan++) {
                    if (mayEndorse(now, node, plan)) {
                        next.accept(new State(now.endorsed | bit(node, plan), now.locked, now.signed, now.hasRun));
                    }
                }
                if (endorsed != NONE
                        && allHave(now.endorsed, endorsed)
                        && !(hasRunSince(now, node, endorsed) && rules.contains(Rule.A_RUN_TAKES_ENDORSEMENTS_BACK))) {
                    next.accept(new State(now.endorsed, now.locked | bit(node, endorsed), now.signed, now.hasRun));
                }
                int locked = newest(now.locked, node);
                if (locked != NONE && allHave(now.locked, locked) && maySign(now, node, restart(locked))) {
                    next.accept(new State(now.endorsed, now.locked, now.signed | bit(node, locked), now.hasRun));
                }
            }
        }

        private boolean mayEndorse(State now, int node, int plan) {
            return takesPart(node, plan)
                    && !lies(node, plan)
                    && !hasRunSince(now, node, plan)
                    && !(node == BEST && now.hasRun && restart(plan) != Restart.WHOLE)
                    && !(isForTheOldRoster(plan) && rules.contains(Rule.OPERATORS_TELL_THE_EPOCH))
                    && maySign(now, node, restart(plan))
                    && isFree(now, node, restart(plan), now.endorsed | bit(LIAR, PLANS), 0);
        }

        private boolean maySign(State now, int node, Restart restart) {
            int signed = newest(now.signed, node);
            return signed == NONE || restart(signed) == restart;
        }

        /**
         * @param shown the endorsements that it is shown. The liar's bit beyond the plans stands for any that the liar can make up
         * @param fresh a bit for each node that has just endorsed this restart, in a plan later than all
         */
        private boolean isFree(State now, int node, Restart restart, int shown, int fresh) {
            int newest = newest(now.locked, node);
            if (newest == NONE || restart(newest) == restart || !rules.contains(Rule.LOCKS_BIND)) {
                return true;
            }
            for (int plan = newest; plan > NONE; plan--) {
                if (has(now.locked, node, plan)) {
                    if (restart(plan) != restart(newest)
                            || (plan < newest && !rules.contains(Rule.EARLIER_LOCKS_ARE_KEPT))) {
                        break;
                    }
                    if (!isGivenUp(plan, shown, fresh)) {
                        return false;
                    }
                }
            }
            return true;
        }

        private boolean isGivenUp(int locked, int shown, int fresh) {
            int gone = 0;
            for (int node = 0; node <= LIAR; node++) {
                boolean hasGone = (fresh & (1 << node)) != 0 || (node == LIAR && has(shown, LIAR, PLANS));
                for (int plan = rules.contains(Rule.ONLY_LATER_PLANS_RELEASE) ? locked + 1 : 0; plan < PLANS; plan++) {
                    hasGone |= has(shown, node, plan) && restart(plan) != restart(locked);
                }
                gone += hasGone && takesPart(node, locked) ? 1 : 0;
            }
            return gone > 1 && rules.contains(Rule.LOCKS_ARE_RELEASED);
        }

        private boolean allHave(int said, int plan) {
            int count = count(said, plan);
            return rules.contains(Rule.ALL_WHO_TAKE_PART_ENDORSE)
                    ? count == (story.plans.get(plan).without == NOBODY ? NOBODY : SUPERMAJORITY)
                    : count >= SUPERMAJORITY;
        }

        private int count(int said, int plan) {
            int count = 0;
            for (int node = 0; node <= LIAR; node++) {
                count += takesPart(node, plan) && (lies(node, plan) || has(said, node, plan)) ? 1 : 0;
            }
            return count;
        }

        private void judge(State now, Set<Harm> harms) {
            boolean isCareful = isCareful(now);
            int certified = 0;
            for (Restart restart : Restart.values()) {
                int signers = story.changesRoster && restart != Restart.WHOLE ? 2 : 1;
                for (int node = 0; node < HONEST; node++) {
                    int signed = newest(now.signed, node);
                    signers += signed != NONE && restart(signed) == restart ? 1 : 0;
                }
                if (signers >= SUPERMAJORITY) {
                    certified++;
                    if (isCareful && now.hasRun && restart != Restart.WHOLE) {
                        harms.add(Harm.LOST_RECEIPT);
                    }
                }
            }
            if (certified > 1) {
                harms.add(Harm.TWO_HISTORIES);
            }
            boolean canKeepAll = now.hasRun && canFinish(now, Restart.WHOLE);
            if (!canKeepAll && !canFinish(now, Restart.ONE) && !canFinish(now, Restart.ANOTHER)) {
                harms.add(Harm.DEAD_END);
            } else if (!canKeepAll && now.hasRun && isCareful) {
                harms.add(Harm.FORCED_LOSS);
            }
        }

        /** Whether no operator has agreed to go without an honest node that had data. */
        private boolean isCareful(State now) {
            for (int plan = 0; plan < PLANS; plan++) {
                int without = story.plans.get(plan).without;
                boolean hadData = without < HONEST && (without != EMPTIED || plan < story.afterTheRun);
                if (hadData && (now.endorsed & (bit(STALE, plan) | bit(EMPTIED, plan) | bit(BEST, plan))) != 0) {
                    return false;
                }
            }
            return true;
        }

        /** The honest nodes take a new folder, in which each puts the grounds of its newest lock, and endorse in any order. */
        private boolean canFinish(State now, Restart restart) {
            int shown = 0;
            for (int node = 0; node < HONEST; node++) {
                int locked = newest(now.locked, node);
                for (int other = 0; locked != NONE && other <= LIAR; other++) {
                    shown |= takesPart(other, locked) ? bit(other, locked) : 0;
                }
            }
            int fresh = 0;
            for (int turn = 0; turn < HONEST * HONEST; turn++) {
                int node = turn % HONEST;
                fresh |= maySign(now, node, restart) && isFree(now, node, restart, shown, fresh) ? 1 << node : 0;
            }
            return Integer.bitCount(fresh) == HONEST;
        }

        private boolean hasRunSince(State now, int node, int plan) {
            return now.hasRun && node != STALE && plan < story.afterTheRun;
        }

        private boolean isForTheOldRoster(int plan) {
            return story.changesRoster && restart(plan) != Restart.WHOLE;
        }

        private boolean lies(int node, int plan) {
            return node == LIAR || (node == BEST && isForTheOldRoster(plan));
        }

        private boolean takesPart(int node, int plan) {
            return story.plans.get(plan).without != node;
        }

        private Restart restart(int plan) {
            return story.plans.get(plan).restart;
        }
    }
}

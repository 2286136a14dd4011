package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.Places;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.rules.quotas.TouchRation;
import coop.tidewater.ledger.state.State;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.roster.Committee;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the actions of a round that its block tries. A block that is run again needs none of this, since its body has only those. */
public record RoundActions(List<Action> all, BitSet deferred) {
    /** With more than this in a block, fetching at admission may have fallen behind, and the applier must not read page after page. */
    private static final int MANY_TOUCHES = 1_500;

    static RoundActions of(List<CheckedEvent> events, long judgeMillis, State state, BlockContext block) {
        var actions = new ArrayList<Action>();
        events.forEach(event -> actions.addAll(event.actions()));
        state.waves().prefetchAccounts(signersInSpaces(actions));
        RoundTouches rationed = Rulebook.of(block.committee().roster()).ration(events, judgeMillis, state, block);
        List<Touch> allowed = state.pages().areAllInMemory()
                ? List.of()
                : rationed.allowed(worthFetchingFor(
                        action -> state.standing(action, block.committee().histories())));
        if (allowed.size() > MANY_TOUCHES) {
            byOwner(allowed.stream()).parallelStream().forEach(state.certifiedTrees()::fetch);
        }
        return new RoundActions(actions, rationed.deferred());
    }

    /** Their roles are about to be read. */
    private static long[] signersInSpaces(List<Action> actions) {
        var signers = new long[actions.size()];
        int count = 0;
        for (Action action : actions) {
            if (action.operation() instanceof Operation.InSpace) {
                signers[count++] = action.signer();
            }
        }
        return Arrays.copyOf(signers, count);
    }

    List<Action> tried() {
        return deferred.isEmpty() ? all : placesOfTried().mapToObj(all::get).toList();
    }

    /** Turns places among those that were tried into places among all. */
    BitSet amongAll(BitSet amongTried) {
        if (deferred.isEmpty()) {
            return amongTried;
        }
        int[] places = placesOfTried().toArray();
        return amongTried.stream().map(tried -> places[tried]).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private IntStream placesOfTried() {
        return IntStream.range(0, all.size()).filter(place -> !deferred.get(place));
    }

    /** Any thread may call it. */
    public static Optional<Runnable> prefetchOf(CheckedEvent event, State state, Committee committee) {
        if (state.pages().areAllInMemory()) {
            return Optional.empty();
        }
        Touches touches = certifiedTouches(state, committee);
        Collection<List<Touch>> wanted =
                byOwner(toPrefetch(event, touches, action -> state.standing(action, committee.histories())).stream());
        return wanted.isEmpty() ? Optional.empty() : Optional.of(() -> wanted.forEach(state.certifiedTrees()::fetch));
    }

    static Touches certifiedTouches(State state, Committee committee) {
        return new Touches(
                state::certifiedAccount,
                state::certifiedSpace,
                state.anchor().header().timeMillis(),
                committee.roster().mends());
    }

    /** It stops at a quarter of a block's ration, since nothing has rationed a liar's event yet. */
    public static List<Touch> toPrefetch(CheckedEvent event, Touches touches, Function<Action, Standing> standings) {
        Predicate<Action> isWanted = worthFetchingFor(standings);
        var wanted = new ArrayList<Touch>();
        int left = TouchRation.LEAST_PER_BLOCK / 4;
        for (var actions = event.actions().iterator(); left > 0 && actions.hasNext(); ) {
            Action action = actions.next();
            Places own = touches.of(action);
            if (own.count() > 0 && isWanted.test(action)) {
                own.listed().limit(left).forEach(wanted::add);
            }
            left -= Math.max(own.count(), touches.toCount(action).count());
        }
        return wanted;
    }

    /**
     * No quota pays for the pages of an action that takes no position: one that is closed, or all but one of the rivals for a number. This
     * is only a guess, for one pass through some actions. If it is wrong, the applier reads those pages itself.
     */
    public static Predicate<Action> worthFetchingFor(Function<Action, Standing> standings) {
        var numbers = new HashSet<List<Long>>();
        return action ->
                standings.apply(action) == Standing.OPEN && numbers.add(List.of(action.signer(), action.number()));
    }

    static Collection<List<Touch>> byOwner(Stream<Touch> touches) {
        return touches.collect(Collectors.groupingBy(Touch::owner)).values();
    }
}

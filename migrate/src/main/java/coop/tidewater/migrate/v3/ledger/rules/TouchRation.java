package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.access.Motion;
import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Which of a round's actions must wait, because the block may {@linkplain Touches touch} only so many places in trees. A touch counts
 * whether a node has the page in memory or not, so all decide alike. What is left out takes no position, and its node sends it again.
 *
 * <p>The room goes in equal parts to the nodes that carried the actions, each node's to its co-ops, and each co-op's to its accounts. What
 * one does not need goes to the others. So liars can take only what nobody else asks for.
 */
public final class TouchRation {
    /** Nearly twice what the joins and roles of three times the peak need, and about a fifth of the applier's time. */
    public static final int PER_SECOND = 24_000;

    public static final int LEAST_PER_BLOCK = 2_048;
    private static final long MOST_SAVED_MILLIS = 2_000;
    /** Locks and recoveries have a quarter as much again, to themselves. */
    private static final int RESERVE_DIVISOR = 4;

    private static final List<ToLongFunction<Claim>> SHARERS =
            List.of(Claim::creator, Claim::coop, claim -> claim.action.signer());

    /** @param place among the round's actions */
    public record Claim(int place, int creator, int coop, Action action, int touches) {
        boolean isUrgent() {
            return action.operation() instanceof Operation.BringsKey
                    || action.operation() instanceof Operation.Vote(long _, Motion.Halt _)
                    || action.operation() instanceof Operation.Vote(long _, Motion.Revoke _);
        }
    }

    private record Turn(Claim claim, long touchesSoFar) {}

    private TouchRation() {}

    /** Gives the places of those that must wait. */
    public static BitSet deferred(List<Claim> claims, long height, long sinceLastBlockMillis) {
        long room = Math.max(LEAST_PER_BLOCK, PER_SECOND * Math.min(sinceLastBlockMillis, MOST_SAVED_MILLIS) / 1000);
        var deferred = new BitSet();
        claims.stream()
                .collect(Collectors.partitioningBy(Claim::isUrgent))
                .forEach((isUrgent, some) -> beyond(isUrgent ? room / RESERVE_DIVISOR : room, some, height)
                        .forEach(claim -> deferred.set(claim.place)));
        return deferred;
    }

    private static List<Claim> beyond(long room, List<Claim> claims, long height) {
        if (claims.stream().mapToLong(claim -> claim.touches).sum() <= room) {
            return List.of();
        }
        List<Claim> waiting = turnsOf(inFairOrder(claims, 0)).stream()
                .filter(turn -> turn.touchesSoFar > room)
                .map(Turn::claim)
                .toList();
        // A batch may need more than a node's whole part. So the nodes take turns to have their largest let in.
        List<Integer> creators =
                waiting.stream().map(Claim::creator).distinct().sorted().toList();
        int favoured = creators.get(Math.floorMod(height, creators.size()));
        int spared = waiting.stream()
                .filter(claim -> claim.creator == favoured)
                .max(Comparator.<Claim>comparingInt(claim -> claim.touches).thenComparingInt(claim -> -claim.place))
                .orElseThrow()
                .place;
        return waiting.stream().filter(claim -> claim.place != spared).toList();
    }

    private static List<Claim> inFairOrder(List<Claim> claims, int level) {
        if (level == SHARERS.size() || claims.size() == 1) {
            return claims;
        }
        return claims.stream().collect(Collectors.groupingBy(SHARERS.get(level)::applyAsLong)).values().stream()
                .flatMap(own -> turnsOf(inFairOrder(own, level + 1)).stream())
                .sorted(Comparator.comparingLong(Turn::touchesSoFar).thenComparingInt(turn -> turn.claim.place))
                .map(Turn::claim)
                .toList();
    }

    private static List<Turn> turnsOf(List<Claim> ordered) {
        var turns = new ArrayList<Turn>(ordered.size());
        long touches = 0;
        for (Claim claim : ordered) {
            touches += claim.touches;
            turns.add(new Turn(claim, touches));
        }
        return turns;
    }
}

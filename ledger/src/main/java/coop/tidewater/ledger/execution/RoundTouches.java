package coop.tidewater.ledger.execution;

import coop.tidewater.ledger.rules.Places;
import coop.tidewater.ledger.rules.Places.Touch;
import coop.tidewater.ledger.rules.Touches;
import coop.tidewater.ledger.rules.quotas.TouchRation;
import coop.tidewater.ledger.rules.quotas.TouchRation.Claim;
import coop.tidewater.protocol.action.Action;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a round's actions ask of the {@link TouchRation}, and its answer.
 *
 * @param deferred the places of the actions that must wait
 */
public record RoundTouches(List<Claim> claims, BitSet deferred) {
    /** Batches are first rationed among themselves, by their bytes. Or liars could have a million accounts read in a second, for nothing. */
    public static RoundTouches of(List<CheckedEvent> events, Touches touches, long height, long sinceLastBlockMillis) {
        List<Claim> batches = claimsOf(events, touches, new BitSet(), touches::toCount);
        BitSet deferred = TouchRation.deferred(batches, height, sinceLastBlockMillis);
        List<Claim> claims = claimsOf(events, touches, deferred, touches::of);
        deferred.or(TouchRation.deferred(claims, height, sinceLastBlockMillis));
        return new RoundTouches(claims, deferred);
    }

    private static List<Claim> claimsOf(
            List<CheckedEvent> events, Touches touches, BitSet deferred, Function<Action, Places> counted) {
        var claims = new ArrayList<Claim>();
        int place = 0;
        for (CheckedEvent event : events) {
            for (Action action : event.actions()) {
                Places own = deferred.get(place) ? Places.NONE : counted.apply(action);
                if (own.count() > 0) {
                    claims.add(new Claim(place, event.creator(), touches.coopOf(action.signer()), action, own));
                }
                place++;
            }
        }
        return claims;
    }

    public List<Touch> allowed(Predicate<Action> isWanted) {
        return claims.stream()
                .filter(claim -> !deferred.get(claim.place()) && isWanted.test(claim.action()))
                .flatMap(claim -> claim.touches().listed())
                .toList();
    }
}

package coop.tidewater.migrate.v3.ledger;

import coop.tidewater.migrate.v3.ledger.rules.LateBallots;
import coop.tidewater.migrate.v3.ledger.rules.TouchRation;
import coop.tidewater.migrate.v3.ledger.rules.TouchRation.Claim;
import coop.tidewater.migrate.v3.ledger.rules.Touches;
import coop.tidewater.migrate.v3.ledger.rules.Touches.Touch;
import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.state.Account;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * What a round's actions ask of the {@link TouchRation}, and its answer.
 *
 * @param deferred the places of the actions that must wait
 */
public record RoundTouches(List<Claim> claims, BitSet deferred) {
    /** One event's actions, with the time by its creator's clock. */
    public record Carried(int creator, long timeMillis, List<Action> actions) {}

    /** It reads only the polls of ballots that the ration allows. */
    public void deferLateBallots(List<Carried> events, LateBallots late) {
        int place = 0;
        for (Carried event : events) {
            for (Action action : event.actions()) {
                if (!deferred.get(place) && late.mustWait(action, event.timeMillis())) {
                    deferred.set(place);
                }
                place++;
            }
        }
    }

    /** Batches are first rationed among themselves, by their bytes. Or liars could have a million accounts read in a second, for nothing. */
    public static RoundTouches of(List<Carried> events, Touches touches, long height, long sinceLastBlockMillis) {
        List<Claim> batches = claimsOf(events, touches, new BitSet(), RoundTouches::leastOfABatch);
        BitSet deferred = TouchRation.deferred(batches, height, sinceLastBlockMillis);
        List<Claim> claims = claimsOf(events, touches, deferred, touches::of);
        deferred.or(TouchRation.deferred(claims, height, sinceLastBlockMillis));
        return new RoundTouches(claims, deferred);
    }

    private static List<Touch> leastOfABatch(Action action) {
        return action.operation() instanceof Operation.PayBatch batch
                ? Touches.leastOf(action.signer(), batch)
                : List.of();
    }

    private static List<Claim> claimsOf(
            List<Carried> events, Touches touches, BitSet deferred, Function<Action, List<Touch>> counted) {
        var claims = new ArrayList<Claim>();
        int place = 0;
        for (Carried event : events) {
            for (Action action : event.actions()) {
                List<Touch> own = deferred.get(place) ? List.of() : counted.apply(action);
                if (!own.isEmpty()) {
                    int coop = touches.accounts()
                            .apply(action.signer())
                            .map(Account::coop)
                            .orElse(-1);
                    claims.add(new Claim(place, event.creator(), coop, action, own.size()));
                }
                place++;
            }
        }
        return claims;
    }
}

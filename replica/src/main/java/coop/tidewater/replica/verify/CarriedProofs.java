package coop.tidewater.replica.verify;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import java.util.List;
import java.util.stream.Stream;

/**
 * The proofs of forks that each creator has carried. Every node checks those itself, whoever vouches for them, and liars can make
 * any number against each other. An honest node carries one for each forker, and again after each start.
 */
final class CarriedProofs {
    private static final int SAVED_PER_SEAT = 4;
    private static final int PER_SECOND = 1;

    private final Clock clock;
    private final List<TokenBucket> byCreator;

    CarriedProofs(int seats, Clock clock) {
        this.clock = clock;
        this.byCreator = Stream.generate(TokenBucket::new).limit(seats).toList();
    }

    void admitted(Event event) {
        refill(event.creator());
        byCreator.get(event.creator()).spend(event.payload().countOfKind(ForkProof.ITEM_KIND));
    }

    boolean areTooMany(int creator) {
        return refill(creator) < 0;
    }

    private double refill(int creator) {
        return byCreator.get(creator).refill(clock.nowMillis(), PER_SECOND, SAVED_PER_SEAT * byCreator.size());
    }
}

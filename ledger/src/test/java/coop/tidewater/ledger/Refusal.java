package coop.tidewater.ledger;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Ends a deed in the {@link PaymentModel}, which then keeps nothing of it. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** There are several where the manual does not say which comes first. */
    final transient List<Outcome> outcomes;

    private Refusal(List<Outcome> outcomes) {
        super(null, null, false, false);
        this.outcomes = outcomes;
    }

    static void when(boolean applies, Verdict... oneOf) {
        if (applies) {
            throw new Refusal(Stream.of(oneOf).map(Outcome::of).toList());
        }
    }

    static Refusal paidMeanwhile(long paid) {
        return new Refusal(List.of(new Outcome(Verdict.PAID_MEANWHILE, OptionalLong.of(paid))));
    }
}

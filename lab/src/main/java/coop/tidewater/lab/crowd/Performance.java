package coop.tidewater.lab.crowd;

import java.util.List;
import java.util.OptionalDouble;

/** How one share of the load went, and when it had drained. */
public record Performance(Tally tally, List<Payout> payouts, List<Comeback> comebacks, double endSeconds) {

    /** One treasury's part of a batch, timed from the batch's start to its last receipt. */
    public record Payout(int batch, int payees, int paid, double seconds) {}

    /** When, on the run's clock, a node served again after a fault; empty if it never did. */
    public record Comeback(int fault, int node, OptionalDouble servedSeconds) {}
}

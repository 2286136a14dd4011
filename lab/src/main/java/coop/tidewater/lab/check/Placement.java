package coop.tidewater.lab.check;

import coop.tidewater.protocol.action.Outcome;

/**
 * Where an action stands in the order and what came of it, as a receipt or a block has it.
 *
 * @param outcome a digest of the whole outcome
 */
public record Placement(long position, int outcome, boolean succeeded) {
    public static Placement of(long position, Outcome outcome) {
        int digest = (int) outcome.created().orElse(-1) << Byte.SIZE
                | outcome.verdict().code();
        return new Placement(position, digest, outcome.succeeded());
    }
}

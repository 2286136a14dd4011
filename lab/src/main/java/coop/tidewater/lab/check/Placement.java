package coop.tidewater.lab.check;

/**
 * Where an action stands in the order and what came of it, as a receipt or a block has it.
 *
 * @param outcome a digest of the whole outcome
 */
public record Placement(long position, int outcome, boolean succeeded) {}

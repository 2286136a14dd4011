package coop.tidewater.ledger;

/**
 * The co-op that answers for an account.
 *
 * @param weight the co-op's share of a node's capacity, relative to the other co-ops'; at least 1
 */
public record Affiliation(int coop, long weight) {}

package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.protocol.roster.Roster;

/** How a period's bytes are spread over the seats. */
final class StripeLayout {
    private StripeLayout() {}

    /** The honest seats of any supermajority hold so many, even without a sixteenth of them, or after one is removed. */
    static int dataShardsOf(int seats) {
        int honest = Roster.supermajority(seats) - Roster.tolerated(seats);
        int afterARemoval = Roster.supermajority(seats) - 1 - Roster.tolerated(seats - 1);
        return Math.clamp(afterARemoval, 1, honest - honest / 16);
    }
}

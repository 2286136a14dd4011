package coop.tidewater.ledger.rules.payments;

/** What a payment's signer says that they have searched the statement for. It lifts only that doubt of the {@link LostRecords}. */
enum Searched {
    NOTHING,
    /** Older libraries say so by themselves, so it is no word about what a later version lost. */
    REQUESTS_OF_VERSION_1,
    EVERYTHING;

    static Searched everythingIf(boolean holds) {
        return holds ? EVERYTHING : NOTHING;
    }
}

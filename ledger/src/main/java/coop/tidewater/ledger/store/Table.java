package coop.tidewater.ledger.store;

/** What a ledger keeps on its disk. Every table maps a number to bytes. */
public enum Table {
    // As of the last checkpoint:
    ACCOUNTS,
    SPACES,
    GOVERNANCE,
    POST_PAGES,
    POST_PAGE_ROOTS,
    RECEIPT_INDEX,

    // As of the last certified block:
    POST_BODIES,
    BLOCK_HEADERS,
    BLOCK_BODIES,
    EPOCH_CHANGES,

    /** One record, which names the last checkpoint. It comes last, so a store that has it is wholly founded. */
    CHECKPOINT
}

package coop.tidewater.migrate.v1.ledger.store;

/** What a ledger keeps on its disk. Every table maps a number to bytes. */
public enum Table {
    // As of the last checkpoint:
    ACCOUNTS,
    SPACES,
    GOVERNANCE,
    COOPS,
    NUMBER_PAGES,
    RUNS,
    POST_PAGES,
    POST_PAGE_ROOTS,
    ERASURES,
    /** The roots of the first so many volumes of posts, whose pages' roots this node has dropped. */
    VOLUME_ROOTS,
    /** One record: the page below which this node has dropped the posts. */
    FIRST_KEPT_PAGE,
    /** By an erased post, the height at which its body was deleted, until no file holds that any more. */
    UNSHREDDED,
    RECEIPT_INDEX,
    LINE_SHEETS,
    LINE_VOLUMES,

    // As of the last certified block:
    POST_BODIES,
    /** The pages of posts that have not arrived yet, or whose bodies have not. */
    MISSING_PAGES,
    BLOCK_HEADERS,
    BLOCK_BODIES,
    RECEIPT_PAGES,
    EPOCH_CHANGES,
    /** By a checkpoint's height, the bytes of the blocks since the one before. */
    HISTORY_SIZES,
    /** By the last height of a gap that a snapshot left, the first block of it that is still to be fetched. */
    SKIPPED_BLOCKS,
    SKIPPED_RECEIPT_INDEX,
    /** By the checkpoint of a snapshot, the heights that it skipped and that still lack their lines. */
    SKIPPED_LINES,
    /** By that checkpoint and an account, its chain as it was at the last of those heights. */
    SKIPPED_CHAINS,

    /** The pieces of a snapshot that is being fetched beside a good state. */
    STAGED_PIECES,
    /** One record, which names that snapshot, from when it is whole until it has replaced the state. */
    STAGED_SNAPSHOT,

    /** One record, which names the last checkpoint. It comes last, so a store that has it is wholly founded. */
    CHECKPOINT;
}

package coop.tidewater.ledger.execution;

/** A block whose actions have run, and whose roots other threads may still be hashing. The writer may begin the next one meanwhile. */
public interface BegunBlock {
    /**
     * Waits for the roots. Only then may the block be certified.
     *
     * @throws DivergenceException if it was replayed, and this node computes another block
     */
    Applied finish();
}

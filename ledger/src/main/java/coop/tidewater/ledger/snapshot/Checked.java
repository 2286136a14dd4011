package coop.tidewater.ledger.snapshot;

/** A peer's answer whose costly checks are done. The rest is short, and for the ledger's writer. */
public interface Checked {
    /** The ledger may have gone on since the check, and then keeps only what it still lacks. */
    Delivery keep();

    /** What the check has built, and holds until then. */
    default long heapBytes() {
        return 0;
    }

    static Checked weighing(long heapBytes, Checked checked) {
        return new Checked() {
            @Override
            public Delivery keep() {
                return checked.keep();
            }

            @Override
            public long heapBytes() {
                return heapBytes;
            }
        };
    }
}

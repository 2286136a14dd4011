package coop.tidewater.lab.crowd;

/** One treasury's part of a batch: it pays each of its members once. */
interface PayRun {
    /** Each batch has a range of the treasury's numbers to itself, far above those of the mix. */
    static long firstNumberOf(int batch) {
        return (batch + 1L) << Integer.SIZE;
    }

    void begin();

    boolean isOver();

    Performance.Payout payout();
}

package coop.tidewater.ledger.state;

import java.util.stream.IntStream;

/** Cuts so many records into portions, for idle processors to take. A few records stay on the caller's thread. */
record Portions(int records) {
    private static final int RECORDS_EACH = 2048;

    interface Work {
        void on(int portion, int from, int to);
    }

    int size() {
        return Math.ceilDiv(records, RECORDS_EACH);
    }

    void forEach(Work work) {
        IntStream.range(0, size())
                .parallel()
                .forEach(portion ->
                        work.on(portion, portion * RECORDS_EACH, Math.min(records, (portion + 1) * RECORDS_EACH)));
    }
}

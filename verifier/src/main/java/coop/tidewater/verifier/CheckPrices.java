package coop.tidewater.verifier;

/**
 * What each way of checking takes on this machine.
 *
 * @param libraryNanos for one good signature
 * @param groupNanos for an equation in each lane, however many of them are in use
 * @param sumNanos for a joint equation, apart from its terms
 * @param termNanos for each signature in it
 */
record CheckPrices(int lanes, long libraryNanos, long groupNanos, long sumNanos, long termNanos) {
    CheckPrices forKnownKeys() {
        return new CheckPrices(lanes, libraryNanos, groupNanos * 3 / 5, sumNanos, termNanos);
    }

    long byLibrary(int count) {
        return count * libraryNanos;
    }

    long together(int count) {
        return sumNanos + count * termNanos;
    }

    /** How many of them are best given to the lanes, and not to the library. */
    int forLanes(int count) {
        if (groupNanos >= byLibrary(lanes)) {
            return 0;
        }
        return groupNanos < byLibrary(count % lanes) ? count : count - count % lanes;
    }

    long apart(int count) {
        return Math.ceilDiv(forLanes(count), lanes) * groupNanos + byLibrary(count - forLanes(count));
    }
}

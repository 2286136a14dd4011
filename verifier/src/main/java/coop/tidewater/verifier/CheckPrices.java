package coop.tidewater.verifier;

/**
 * What each way of checking takes on this machine.
 *
 * @param libraryNanos for one good signature
 * @param groups for an equation in each lane, by the lanes in use
 * @param knownGroups the same, if the keys are known
 * @param deals for a sum in each lane, by its rows
 * @param joint for a joint equation, by its signatures
 */
record CheckPrices(int lanes, long libraryNanos, Price groups, Price knownGroups, Price deals, Price joint) {
    record Price(long fixedNanos, long eachNanos) {
        /** From the times of two sizes. They are noisy, so no more than half of the larger is taken to be fixed. */
        static Price through(int few, long fewNanos, int many, long manyNanos) {
            long eachNanos = Math.clamp(
                    (manyNanos - fewNanos) / Math.max(1, many - few), manyNanos / (2L * many), manyNanos / many);
            return new Price(manyNanos - many * eachNanos, eachNanos);
        }

        long of(int count) {
            return count == 0 ? 0 : fixedNanos + count * eachNanos;
        }
    }

    CheckPrices forKnownKeys() {
        return new CheckPrices(lanes, libraryNanos, knownGroups, knownGroups, deals, joint);
    }

    long byLibrary(int count) {
        return count * libraryNanos;
    }

    long together(int count) {
        return joint.of(count);
    }

    private long ofAGroup(int count) {
        return groups.of(count == 0 ? 0 : LaneSums.lanesFor(count));
    }

    /** How many of them are best given a lane each, and not to the library. */
    int forLanes(int count) {
        if (ofAGroup(lanes) >= byLibrary(lanes)) {
            return 0;
        }
        return ofAGroup(count % lanes) < byLibrary(count % lanes) ? count : count - count % lanes;
    }

    long apart(int count) {
        int inLanes = forLanes(count);
        return inLanes / lanes * ofAGroup(lanes) + ofAGroup(inLanes % lanes) + byLibrary(count - inLanes);
    }

    /** With the cost of checking apart those in doubt, if each forgery spoils a lane of its own. */
    long byLane(int count, double forgeries) {
        int rows = Math.ceilDiv(count, lanes);
        int dealCount = Math.ceilDiv(rows, Equations.MAX_ROWS);
        long doubtNanos = (long) Math.min(apart(count), forgeries * apart(Math.min(rows, Equations.MAX_ROWS)));
        return dealCount * deals.fixedNanos + rows * deals.eachNanos + doubtNanos;
    }

    boolean favoursByLane(int count, double forgeries) {
        return count > lanes && byLane(count, forgeries) < apart(count);
    }

    /** One forgery wastes a joint equation. No order of so many can waste more of them than this reckons with. */
    boolean favoursTogether(int count, double forgeries) {
        long otherwiseNanos = Math.min(byLane(count, forgeries), apart(count));
        long ifSpoiltNanos = Math.min(byLane(count, Math.max(1, forgeries)), apart(count));
        return together(count) + Math.min(1, forgeries) * ifSpoiltNanos < otherwiseNanos;
    }
}

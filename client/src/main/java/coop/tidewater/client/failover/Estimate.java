package coop.tidewater.client.failover;

/** How long something usually takes, smoothed as TCP smooths its round trips (RFC 6298), in whole numbers. */
final class Estimate {
    private static final int SCALE = 16;

    private long scaledMean = -1;
    private long scaledDeviation;

    void add(long millis) {
        long sample = SCALE * millis;
        if (scaledMean < 0) {
            scaledMean = sample;
        } else {
            scaledDeviation = (3 * scaledDeviation + Math.abs(sample - scaledMean)) / 4;
            scaledMean = (7 * scaledMean + sample) / 8;
        }
    }

    long meanMillis(long ifUnknown) {
        return scaledMean < 0 ? ifUnknown : scaledMean / SCALE;
    }

    /** When it is overdue: after one and a half times the usual, or later if it varies much. */
    long overdueMillis(long ifUnknown) {
        return scaledMean < 0 ? ifUnknown : (scaledMean + Math.max(scaledMean / 2, 4 * scaledDeviation)) / SCALE;
    }
}

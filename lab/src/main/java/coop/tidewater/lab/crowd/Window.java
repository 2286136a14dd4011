package coop.tidewater.lab.crowd;

/**
 * How many transfers a bulk sender may have unreceipted. It doubles with each round trip until the first trouble, halves then,
 * and from there grows by an eighth with each.
 */
final class Window {
    private static final int INITIAL_SIZE = 8;
    private static final double CAUTIOUS_GROWTH = 0.125;

    private final int limit;
    private double size;
    private double growth = 1;
    private double shrunkSeconds = Double.NEGATIVE_INFINITY;

    Window(int limit) {
        this.limit = limit;
        size = Math.min(INITIAL_SIZE, limit);
    }

    int size() {
        return (int) size;
    }

    void grow() {
        size = Math.min(size + growth, limit);
    }

    /** Trouble with a transfer that was sent before the last shrinking is the same trouble, and counts once. */
    void shrink(double sentSeconds, double nowSeconds) {
        if (sentSeconds > shrunkSeconds) {
            size = Math.max(1, size / 2);
            growth = CAUTIOUS_GROWTH;
            shrunkSeconds = nowSeconds;
        }
    }
}

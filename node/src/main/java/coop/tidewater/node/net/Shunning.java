package coop.tidewater.node.net;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The seats that are not heard for a while, since they have abused TLS. Only the mesh's thread uses it. */
final class Shunning {
    /** Keys outside the roster cost nothing, so they are shunned all together, as this seat. */
    static final int STRANGERS = -1;

    /** One TLS record of key updates takes the thread of all links for some 50 ms. A third of the seats then get a twelfth of it. */
    private static final Duration SEAT_SHUNNED = Duration.ofMinutes(1);

    private static final Duration STRANGERS_SHUNNED = Duration.ofSeconds(1);

    private final Map<Integer, Long> untilNanos = new HashMap<>();

    void shun(int seat) {
        untilNanos.put(seat, System.nanoTime() + (seat == STRANGERS ? STRANGERS_SHUNNED : SEAT_SHUNNED).toNanos());
    }

    boolean hasEverShunned() {
        return !untilNanos.isEmpty();
    }

    boolean shuns(int seat) {
        Long until = untilNanos.get(seat);
        return until != null && until - System.nanoTime() > 0;
    }
}

package coop.tidewater.node.api.submit;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The bytes that each account has had this node carry, and that no quota has counted: those of actions that still wait, and of
 * those that came to nothing, because they expired or a rival took their number. The ledger cannot charge for them, or a liar
 * could drain an account by replays. Only the desk's thread uses it.
 */
final class Debts {
    /** As much as the quotas let one member post at once. */
    static final long MAX_BYTES = 4 << 20;

    /** This much is carried for nothing, for ever. An honest account gets out of debt sooner, by {@linkplain #placed using its quota}. */
    private static final long FORGIVEN_BYTES_PER_SECOND = MAX_BYTES / TimeUnit.DAYS.toSeconds(1);

    /** A thief who runs up the debt must not silence the owner, so each key still gets one short action through in this time. */
    private static final long EXCUSED_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** If that one comes to nothing too. */
    private static final long EXCUSED_AFTER_WASTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** More than any vote. */
    private static final int MAX_EXCUSED_BYTES = 1 << 10;

    private record Excuse(Hash action, long untilNanos) {}

    private final Map<Long, Long> waitingBytes = new HashMap<>();
    private final Map<Long, Long> wastedBytes = new HashMap<>();
    private final Map<PublicKey, Excuse> excuses = new HashMap<>();
    private long forgivenNanos;

    /** If so, it counts until it has {@linkplain #ended ended}. */
    boolean admits(Action action, long nowNanos) {
        Long account = action.signer();
        long debtBytes = waitingBytes.getOrDefault(account, 0L) + wastedBytes.getOrDefault(account, 0L);
        if (debtBytes >= MAX_BYTES
                && (action.bytes().length > MAX_EXCUSED_BYTES
                        || excuses.putIfAbsent(action.key(), new Excuse(action.id(), nowNanos + EXCUSED_EVERY_NANOS))
                                != null)) {
            return false;
        }
        add(waitingBytes, account, action.bytes().length);
        return true;
    }

    void ended(Action action) {
        add(waitingBytes, action.signer(), -action.bytes().length);
    }

    /** A quota has counted it, and so it pays off as much. */
    void placed(Action action) {
        wastedBytes.computeIfPresent(action.signer(), (_, bytes) -> Math.max(0, bytes - action.bytes().length));
    }

    void wasted(Action action, long nowNanos) {
        add(wastedBytes, action.signer(), action.bytes().length);
        excuses.computeIfPresent(
                action.key(),
                (_, last) -> last.action.equals(action.id())
                        ? new Excuse(last.action, nowNanos + EXCUSED_AFTER_WASTE_NANOS)
                        : last);
    }

    void fade(long nowNanos) {
        long seconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - forgivenNanos);
        if (seconds > 0) {
            forgivenNanos += TimeUnit.SECONDS.toNanos(seconds);
            wastedBytes.replaceAll((_, bytes) -> bytes - seconds * FORGIVEN_BYTES_PER_SECOND);
            wastedBytes.values().removeIf(bytes -> bytes <= 0);
            excuses.values().removeIf(excuse -> nowNanos - excuse.untilNanos >= 0);
        }
    }

    private static void add(Map<Long, Long> debts, Long account, long bytes) {
        debts.merge(account, bytes, (old, more) -> old + more == 0 ? null : old + more);
    }
}

package coop.tidewater.node.runtime;

import coop.tidewater.replica.host.TokenBucket;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.logging.Filter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Keeps strangers and liars from filling the disk through the log. They can cause lines without end, also in libraries, so
 * the limit is on all of it. Each logger has its own, so that a flood in one hides nothing of the others.
 */
public final class LogLimiter implements Filter {
    /** Enough for every link of a large network to come, go and come back. */
    private static final int LINES_AT_ONCE = 2_000;

    private static final int LINES_PER_SECOND = 1;
    private static final int LINES_PER_STACK_TRACE = 20;

    private final Map<String, TokenBucket> linesByLogger = new HashMap<>();
    private final LongSupplier nowMillis;

    private LogLimiter(LongSupplier nowMillis) {
        this.nowMillis = nowMillis;
    }

    public static void install(Logger root, LongSupplier nowMillis) {
        for (Handler handler : root.getHandlers()) {
            handler.setFilter(new LogLimiter(nowMillis));
        }
    }

    @Override
    public synchronized boolean isLoggable(LogRecord entry) {
        int lines = entry.getThrown() == null ? 1 : LINES_PER_STACK_TRACE;
        return linesByLogger
                .computeIfAbsent(String.valueOf(entry.getLoggerName()), _ -> new TokenBucket())
                .take(lines, nowMillis.getAsLong(), LINES_PER_SECOND, LINES_AT_ONCE);
    }
}

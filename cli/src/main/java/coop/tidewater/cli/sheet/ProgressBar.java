package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.Home;
import java.time.Duration;
import java.util.Locale;

/** Redrawn in place on a terminal. Anywhere else, such as in a job's log, it is a line each second. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;

    private final Home home;
    private final int rows;

    @SuppressWarnings("SystemConsoleNull") // It is null again since JDK 25.
    private final boolean isTerminal =
            System.console() != null && System.console().isTerminal();

    private long shownNanos = System.nanoTime();

    public ProgressBar(Home home, int rows) {
        this.home = home;
        this.rows = rows;
    }

    public void show(int doneRows) {
        if (doneRows < rows
                && System.nanoTime() - shownNanos
                        < Duration.ofMillis(isTerminal ? 100 : 1_000).toNanos()) {
            return;
        }
        shownNanos = System.nanoTime();
        int filled = (int) ((long) WIDTH * doneRows / rows);
        String bar = String.format(
                Locale.ROOT,
                "[%s%s] %3d%%  %,d of %,d",
                "#".repeat(filled),
                " ".repeat(WIDTH - filled),
                100L * doneRows / rows,
                doneRows,
                rows);
        home.show(isTerminal ? "\r" + bar : bar + System.lineSeparator());
    }

    @Override
    public void close() {
        home.show(isTerminal ? System.lineSeparator() : "");
    }
}

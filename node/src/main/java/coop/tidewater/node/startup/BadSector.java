package coop.tidewater.node.startup;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells a bad sector from an error that passes: one file of the ledger opens and cannot be read, time after time, while all others can. */
public final class BadSector {
    private static final Duration PAUSE = Duration.ofSeconds(3);
    private static final int LOOKS = 20;

    private BadSector() {}

    /**
     * It takes a minute to say yes.
     *
     * @param failure the store's words. The tables are too large to read them all to their ends, so it does that only with those named here
     */
    public static boolean isIn(Path ledger, String failure) {
        Optional<Path> first = onlyUnreadableIn(ledger, failure);
        try {
            for (int look = 0; look < LOOKS && first.isPresent(); look++) {
                Thread.sleep(PAUSE);
                if (!onlyUnreadableIn(ledger, failure).equals(first)) {
                    return false;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
        return first.isPresent();
    }

    private static Optional<Path> onlyUnreadableIn(Path ledger, String failure) {
        try (Stream<Path> files = Files.list(ledger)) {
            List<Path> unreadable = new ArrayList<>();
            for (Path file : files.toList()) {
                String name = String.valueOf(file.getFileName());
                if (!canRead(file, !name.endsWith(".sst") || failure.contains(name))) {
                    unreadable.add(file);
                }
            }
            return unreadable.size() == 1 ? Optional.of(unreadable.getFirst()) : Optional.empty();
        } catch (IOException | UncheckedIOException notOfASector) {
            return Optional.empty();
        }
    }

    private static boolean canRead(Path file, boolean toItsEnd) throws IOException {
        InputStream in = Files.newInputStream(file);
        try (in) {
            var _ = toItsEnd ? in.transferTo(OutputStream.nullOutputStream()) : in.read();
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}

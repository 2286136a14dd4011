package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.crypto.Hash;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.Stream;

/** What a wallet remembers of one run of a {@link Sheet}, under the run's name. */
public record RunFolder(Path path) {
    private static final int MAX_NAME_BYTES = 100;

    public static RunFolder of(Wallet wallet, String name) {
        if (!name.matches("[^./\\\\\\p{Cc}][^/\\\\\\p{Cc}]*") || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw new CommandException("a run's name has 1 to " + MAX_NAME_BYTES
                    + " bytes, no slash, and no dot at its start; give one with --run");
        }
        return new RunFolder(wallet.path().resolve("runs").resolve(name));
    }

    String title() {
        return "the run \"" + path.getFileName() + "\"";
    }

    /** When its results were last written, if every row has had its answer. */
    Optional<Long> finishedMillis() throws IOException {
        return Files.exists(resultsFile())
                ? Optional.of(Files.getLastModifiedTime(resultsFile()).toMillis())
                : Optional.empty();
    }

    Path planFile() {
        return path.resolve("plan");
    }

    public Path receiptsFile() {
        return path.resolve("receipts");
    }

    /** It is written once every row has its answer. */
    public Path resultsFile() {
        return path.resolve("results.csv");
    }

    Optional<RunPlan> plan() {
        return Files.exists(planFile()) ? Optional.of(RunPlan.read(planFile())) : Optional.empty();
    }

    /** A wallet makes one run at a time. */
    Closeable lock() throws IOException {
        Files.createDirectories(path.resolveSibling(""));
        var lock = FileChannel.open(path.resolveSibling(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new CommandException("another run is going on in " + path.resolveSibling(""));
        }
        return lock;
    }

    /** Guards against the two likely ways to pay twice: a renamed file, and a mended copy of one that was half paid. */
    void refuseLookalikes(long account, Hash sheet, SheetRun.Wish wish) throws IOException {
        try (Stream<Path> folders = Files.list(path.resolveSibling(""))) {
            folders.map(RunFolder::new)
                    .forEach(other -> other.plan()
                            .filter(plan -> plan.account() == account)
                            .ifPresent(plan -> other.refuseIfLike(plan.sheet().equals(sheet), wish)));
        }
    }

    private void refuseIfLike(boolean hasSameRows, SheetRun.Wish wish) {
        if (!Files.exists(resultsFile()) && !wish.asWell()) {
            throw new CommandException(
                    title() + " is unfinished. Finish it first, or if this run is meant as well, add --as-well");
        }
        if (hasSameRows && !wish.isNamed() && !wish.asWell()) {
            throw new CommandException(title() + " had the very same rows. " + SheetRun.HOW_TO_BEGIN);
        }
    }
}

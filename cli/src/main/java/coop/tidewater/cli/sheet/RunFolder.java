package coop.tidewater.cli.sheet;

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

/** What a wallet remembers of the run of one {@link Sheet}, under the name of its file. */
public record RunFolder(Path path) {
    public static RunFolder of(Wallet wallet, Path sheet) {
        return new RunFolder(wallet.path().resolve("runs").resolve(sheet.getFileName()));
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
        var lock = FileChannel.open(path.resolveSibling("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new CommandException("another run is going on in " + path.resolveSibling(""));
        }
        return lock;
    }

    /** Guards against the two likely ways to pay twice: a renamed file, and a mended copy of one that was half paid. */
    void refuseLookalikes(long account, Hash sheet) throws IOException {
        try (Stream<Path> folders = Files.list(path.resolveSibling(""))) {
            folders.map(RunFolder::new)
                    .forEach(other -> other.plan()
                            .filter(plan -> plan.account() == account)
                            .ifPresent(plan -> other.refuseIfLike(plan.sheet().equals(sheet))));
        }
    }

    private void refuseIfLike(boolean hasSameRows) {
        if (hasSameRows || !Files.exists(resultsFile())) {
            throw new CommandException("the run of " + path.getFileName()
                    + (hasSameRows ? " had the very same rows" : " is unfinished")
                    + ". If this file is meant to be done as well, add --as-well");
        }
    }
}

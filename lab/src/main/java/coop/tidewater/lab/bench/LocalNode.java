package coop.tidewater.lab.bench;

import coop.tidewater.lab.disk.Backup;
import coop.tidewater.lab.disk.Folders;
import coop.tidewater.lab.disk.SlowDisk;
import coop.tidewater.lab.disk.VolatileDisk;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's process on this machine, through any number of restarts. */
final class LocalNode {
    private static final int LAST_WORDS_LINES = 12;

    private final NodeFolder folder;
    private final List<String> command;
    private final Consumer<String> onCrash;
    private final Scratch scratch;
    private Optional<VolatileDisk> volatileDisk = Optional.empty();
    private Optional<SlowDisk> slowDisk = Optional.empty();
    private Optional<ProcessorQuota> throttle = Optional.empty();
    private @Nullable Process process;
    private boolean isPaused;
    private boolean isRetired;

    /** @param onCrash told if the process ends without having been killed from here */
    LocalNode(NodeFolder folder, List<String> command, Scratch scratch, Consumer<String> onCrash) {
        this.scratch = scratch;
        this.folder = folder;
        this.command = command;
        this.onCrash = onCrash;
    }

    NodeFolder folder() {
        return folder;
    }

    synchronized long pid() {
        return Objects.requireNonNull(process).pid();
    }

    /** Call it before the first start, if the node is ever to {@link #losePower}. */
    synchronized void noteSyncs(Path shim) throws IOException {
        volatileDisk = Optional.of(new VolatileDisk(folder.data(), shim));
    }

    /** The same, if it is ever to {@link #delaySyncs}. */
    synchronized void passSyncsThrough(Path shim) {
        slowDisk = Optional.of(new SlowDisk(shim, folder.path().resolve("sync-micros")));
    }

    synchronized void delaySyncs(double millis) throws IOException {
        slowDisk.orElseThrow().delaySyncs(millis);
    }

    synchronized void throttle(double cores) throws IOException {
        if (process != null) {
            throttle = Optional.of(new ProcessorQuota(process.toHandle(), cores));
        }
    }

    synchronized void endThrottle() {
        throttle.ifPresent(ProcessorQuota::close);
        throttle = Optional.empty();
    }

    synchronized void start() throws IOException {
        if (!isRetired && process == null) {
            List<String> words = new ArrayList<>(command);
            slowDisk.ifPresent(disk -> words.addAll(0, disk.commandPrefix()));
            volatileDisk.ifPresent(disk -> words.addAll(0, disk.commandPrefix()));
            isPaused = false;
            process = new ProcessBuilder(words)
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(folder.outputFile().toFile()))
                    .start();
            var _ = process.onExit().thenAccept(this::ended);
        }
    }

    void kill() {
        Process doomed;
        synchronized (this) {
            endThrottle();
            doomed = process;
            process = null;
        }
        if (doomed != null) {
            doomed.destroyForcibly().onExit().join();
        }
    }

    /** Kills it for good: a fault that ends after this does not start it again. */
    void retire() {
        synchronized (this) {
            isRetired = true;
        }
        kill();
    }

    synchronized void pause() throws IOException {
        if (process != null) {
            scratch.thawAtTheEnd(process.pid());
            Shell.run("sh", "-c", "kill -STOP " + process.pid());
            isPaused = true;
        }
    }

    synchronized void resume() throws IOException {
        if (process != null) {
            Shell.run("sh", "-c", "kill -CONT " + process.pid());
            isPaused = false;
        }
    }

    /** Kills it, and returns how many bytes of each file had not been synced. */
    Map<Path, Long> losePower() throws IOException {
        kill();
        return volatileDisk.orElseThrow().losePower();
    }

    synchronized Backup backUp() throws IOException {
        boolean wasPaused = isPaused;
        pause();
        Backup backup = new Backup(folder.data());
        if (!wasPaused) {
            resume();
        }
        backup.finish();
        return backup;
    }

    /** The node is not told that its disk is old. */
    void startOn(Backup backup) throws IOException {
        backup.restore();
        startOnNewDisk();
    }

    void forgetFoundingState() throws IOException {
        List<String> others = Files.readAllLines(folder.configFile()).stream()
                .filter(line -> !line.startsWith("founding-state"))
                .toList();
        Files.write(folder.configFile(), others);
    }

    void startOnEmptyDisk() throws IOException {
        Folders.delete(folder.data());
        startOnNewDisk();
    }

    private void startOnNewDisk() throws IOException {
        if (volatileDisk.isPresent()) {
            volatileDisk.get().syncAll();
        }
        start();
    }

    List<String> log() {
        try {
            return new String(Files.readAllBytes(folder.outputFile()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException unreadable) {
            return List.of();
        }
    }

    private synchronized void ended(Process ended) {
        if (ended.equals(process)) {
            process = null;
            List<String> log = log();
            String lastWords =
                    String.join("\n    ", log.subList(Math.max(0, log.size() - LAST_WORDS_LINES), log.size()));
            onCrash.accept("%s ended by itself with exit code %d:%n    %s"
                    .formatted(folder.path().getFileName(), ended.exitValue(), lastWords));
        }
    }
}

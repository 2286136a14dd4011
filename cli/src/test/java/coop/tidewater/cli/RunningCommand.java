package coop.tidewater.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A command that goes on until it is killed. */
record RunningCommand(Process process, Path log) implements AutoCloseable {
    static RunningCommand start(SmallNetwork network, String line) throws IOException {
        Path log = Files.createTempFile(network.folder, "command", ".log");
        ProcessBuilder command = network.process(
                line, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Djava.io.tmpdir=" + network.folder);
        return new RunningCommand(command.redirectError(log.toFile()).start(), log);
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        System.err.print(Files.readString(log));
    }
}

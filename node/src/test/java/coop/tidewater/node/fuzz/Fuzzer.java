package coop.tidewater.node.fuzz;

import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What {@code lab/fuzz} runs. */
public final class Fuzzer {
    private static FuzzTarget target;

    private Fuzzer() {}

    /** Writes each target's seeds into a folder of its name, under the one given. */
    public static void main(String[] arguments) throws IOException {
        for (FuzzTarget each : FuzzTarget.values()) {
            Path corpus = Files.createDirectories(Path.of(arguments[0], each.name()));
            for (byte[] seed : each.seeds()) {
                Files.write(corpus.resolve(Hash.of(seed).toString()), seed);
            }
        }
    }

    /** Jazzer calls this, and the next. */
    public static void fuzzerInitialize(String[] arguments) {
        target = FuzzTarget.valueOf(arguments[0]);
        target.seeds();
    }

    public static void fuzzerTestOneInput(byte[] input) {
        target.check(input);
    }
}

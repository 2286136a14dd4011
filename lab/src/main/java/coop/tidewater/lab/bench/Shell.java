package coop.tidewater.lab.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** The few local tools that Java has no call for. */
final class Shell {
    private Shell() {}

    static String run(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /** The commit that is being measured, marked if the working tree differs from it. */
    static String commit() {
        try {
            return run(
                    "git",
                    "-C",
                    System.getProperty("commons.root", "."),
                    "describe",
                    "--always",
                    "--dirty",
                    "--abbrev=40",
                    "--exclude=*");
        } catch (IOException noRepository) {
            return "unknown";
        }
    }
}

package coop.tidewater.lab.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/** Libraries that are preloaded into a node, to change what its disk seems to do. */
final class Shims {
    private Shims() {}

    /** Compiles the resource NAME.c into that folder. */
    static Path build(String name, Path folder) throws IOException, InterruptedException {
        Path shim = folder.resolve(name + ".so").toAbsolutePath();
        try (InputStream source = Objects.requireNonNull(Shims.class.getResourceAsStream(name + ".c"))) {
            Process compiler = new ProcessBuilder(
                            "cc", "-shared", "-fPIC", "-O1", "-o", shim.toString(), "-xc", "-", "-ldl")
                    .redirectErrorStream(true)
                    .start();
            try (OutputStream input = compiler.getOutputStream()) {
                source.transferTo(input);
            }
            String complaints = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (compiler.waitFor() != 0) {
                throw new IOException(complaints.strip());
            }
            return shim;
        }
    }
}

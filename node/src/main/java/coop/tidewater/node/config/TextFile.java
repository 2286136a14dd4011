package coop.tidewater.node.config;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import org.apache.commons.io.input.XmlStreamReader;

/** A file that people edit. It is UTF-8, unless a byte order mark says otherwise, as Notepad's and PowerShell's do. */
public final class TextFile {
    private TextFile() {}

    /** Bytes that are not text are no error here, since they may be in a comment: see {@link #isIntact}. */
    public static String read(Path file) throws IOException {
        try (Reader text = open(file)) {
            return text.readAllAsString();
        }
    }

    public static Reader open(Path file) throws IOException {
        return XmlStreamReader.builder().setPath(file).get();
    }

    /** False if this part of a file had bytes that could not be decoded. */
    public static boolean isIntact(String text) {
        return text.indexOf('\uFFFD') < 0;
    }
}

package coop.tidewater.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.apache.commons.io.input.XmlStreamReader;

/** A file that people edit. It is UTF-8, unless a byte order mark says otherwise, as Notepad's and PowerShell's do. */
public final class TextFile {
    private TextFile() {}

    /** Bytes that are not text are no error here, since they may be in a comment: see {@link #isIntact}. */
    public static String read(Path file) throws IOException {
        try (Reader text = open(file, UTF_8)) {
            return text.readAllAsString();
        }
    }

    /** @param encoding that of a file without a byte order mark */
    public static Reader open(Path file, Charset encoding) throws IOException {
        return XmlStreamReader.builder().setPath(file).setCharset(encoding).get();
    }

    /** False if this part of a file had bytes that could not be decoded. */
    public static boolean isIntact(String text) {
        return text.indexOf('\uFFFD') < 0;
    }
}

package coop.tidewater.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.tukaani.xz.XZInputStream;

/** One archive of migrate/fixtures, which has a folder for each moment. */
final class PackedFolders {
    private final SortedMap<String, byte[]> entries = new TreeMap<>();

    PackedFolders(String name) {
        Path archive = Path.of("../migrate/fixtures", name);
        try (var tar = new TarArchiveInputStream(new XZInputStream(Files.newInputStream(archive)))) {
            for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
                entries.put(entry.getName(), tar.readAllBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Path unpack(Enum<?> moment, Path into) throws IOException {
        String prefix = "./" + moment.name().toLowerCase(Locale.ROOT).replace('_', '-') + "/";
        for (Map.Entry<String, byte[]> entry :
                entries.subMap(prefix, prefix + Character.MAX_VALUE).entrySet()) {
            Path file = into.resolve(entry.getKey().substring(prefix.length()));
            if (entry.getKey().endsWith("/")) {
                Files.createDirectories(file);
            } else {
                Files.write(file, entry.getValue());
            }
        }
        return into;
    }
}

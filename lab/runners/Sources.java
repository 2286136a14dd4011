import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The project's files. The system property "root" says where it is. */
final class Sources {
    static final Path ROOT = Path.of(System.getProperty("root"));
    static final List<Path> PRODUCT = javaFilesUnder("src/main/java");
    static final List<Path> TESTS = javaFilesUnder("src/test/java");

    private Sources() {}

    static Path moduleOf(Path source) {
        return ROOT.resolve(ROOT.relativize(source).getName(0));
    }

    static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static String read(Path file) {
        try {
            return new String(Files.readAllBytes(file));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static void delete(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            files.sorted(Comparator.reverseOrder())
                    .forEach(file -> file.toFile().delete());
        }
    }

    private static List<Path> javaFilesUnder(String folder) {
        return list(ROOT).stream()
                .map(module -> module.resolve(folder))
                .flatMap(Sources::filesUnder)
                .filter(file -> file.toString().endsWith(".java"))
                .toList();
    }

    private static Stream<Path> filesUnder(Path path) {
        return Files.isDirectory(path) ? list(path).stream().flatMap(Sources::filesUnder) : Stream.of(path);
    }
}

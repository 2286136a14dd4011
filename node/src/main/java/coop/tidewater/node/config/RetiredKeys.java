package coop.tidewater.node.config;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node's former keys. They are needed until the new ones have the seat, and a danger from then on: whoever collects a supermajority of
 * a past roster's block keys can certify another history.
 */
public record RetiredKeys(Path keyFile) {
    private static final String SUFFIX = ".retired";

    /** The file of the present keys, if that one has former keys, and else itself. */
    public static Path presentBeside(Path file) {
        return file.resolveSibling(
                String.valueOf(file.getFileName()).replaceFirst("\\.\\p{XDigit}{8}" + Pattern.quote(SUFFIX) + "$", ""));
    }

    /** A configuration may still name former keys when they have been destroyed. */
    public static Path orPresent(Path file) {
        return Files.exists(file) ? file : presentBeside(file);
    }

    /** Makes room for new keys, and gives the file where the present ones wait. */
    public Path retire() throws IOException {
        String name = NodeKeys.read(keyFile).nodeKey().publicKey().toString().substring(0, 8);
        Path waiting = Files.move(keyFile, keyFile.resolveSibling(keyFile.getFileName() + "." + name + SUFFIX));
        FolderDisk.syncWithItsFolder(waiting);
        return waiting;
    }

    public Optional<Path> seatedIn(Roster roster) throws IOException {
        return waiting().stream()
                .filter(file -> NodeKeys.read(file).haveASeatIn(roster))
                .findFirst();
    }

    /** The present keys' file, and then the former ones. */
    public List<Path> all() throws IOException {
        return Stream.concat(Stream.of(keyFile), waiting().stream().sorted()).toList();
    }

    private List<Path> waiting() throws IOException {
        try (Stream<Path> files =
                Files.list(keyFile.toAbsolutePath().resolveSibling(".").normalize())) {
            return files.filter(file -> isRetired(String.valueOf(file.getFileName())))
                    .toList();
        }
    }

    /** Overwrites and deletes those that wait, if the present keys have a seat in that roster, and gives their files. */
    public List<Path> destroyIfReplacedIn(Roster roster) throws IOException {
        List<Path> waiting = waiting();
        if (waiting.isEmpty()
                || !Files.exists(keyFile)
                || !NodeKeys.read(keyFile).haveASeatIn(roster)) {
            return List.of();
        }
        for (Path file : waiting) {
            // An operator who went back to the old keys may have done so with a link.
            if (Files.isSameFile(file, keyFile)) {
                return List.of();
            }
            Files.write(file, new byte[Math.toIntExact(Files.size(file))], WRITE, SYNC);
            Files.delete(file);
        }
        return waiting;
    }

    private boolean isRetired(String name) {
        return name.startsWith(keyFile.getFileName() + ".") && name.endsWith(SUFFIX);
    }
}

package coop.tidewater.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes a file whole or not at all, and durably. Only its owner can read it, unless it is {@linkplain #publish published}. */
public final class WholeFile {
    private static final String PRIVATE = "rw-------";
    private static final String AS_THE_UMASK_ALLOWS = "rw-rw-rw-";

    public interface Contents {
        void writeTo(Path draft) throws IOException;
    }

    private WholeFile() {}

    public static void write(Path file, String text) throws IOException {
        write(file, text.getBytes(UTF_8));
    }

    public static void write(Path file, byte[] bytes) throws IOException {
        write(file, draft -> Files.write(draft, bytes));
    }

    public static void write(Path file, Contents contents) throws IOException {
        write(file, PRIVATE, contents);
    }

    /** A symbolic link stays, and so does a device or a pipe, which can only be written as it is. */
    private static void write(Path file, String permissions, Contents contents) throws IOException {
        if (Files.isRegularFile(file)) {
            if (standsForAnOpenFile(file)) {
                throw new IOException(file + " stands for a file that is open, which would be replaced; name a file");
            }
            replace(file.toRealPath(), permissions, contents);
        } else if (Files.isSymbolicLink(file) && Files.notExists(file)) {
            write(file.resolveSibling(Files.readSymbolicLink(file)), permissions, contents);
        } else if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
                && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            contents.writeTo(file);
        } else {
            replace(file, permissions, contents);
        }
    }

    /** Such as /dev/stdout, behind which may be a file that the shell is appending to. */
    public static boolean standsForAnOpenFile(Path file) {
        Path named = file.toAbsolutePath().normalize();
        return Files.isSymbolicLink(file) && (named.startsWith("/dev") || named.startsWith("/proc"));
    }

    public static void publish(Path file, byte[] bytes) throws IOException {
        publish(file, draft -> Files.write(draft, bytes));
    }

    /** For a file that is meant for others. It is no more open than the umask, or the file that it replaces, allows. */
    public static void publish(Path file, Contents contents) throws IOException {
        String permissions = Files.isRegularFile(file)
                ? PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                : AS_THE_UMASK_ALLOWS;
        write(file, permissions, contents);
    }

    private static void replace(Path file, String permissions, Contents contents) throws IOException {
        Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
        Path draft = Files.createTempFile(
                folder, null, null, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (var written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            contents.writeTo(draft);
            written.force(true);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        try (var entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }
}

package coop.tidewater.mirror.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;

/** Where the database is. Its text has no password. */
public sealed interface DatabaseAddress {
    Connection connect() throws SQLException, IOException;

    /** From a file's name, or from {@code postgresql://USER@HOST:PORT/DATABASE?OPTIONS}, with or without {@code jdbc:}. */
    static DatabaseAddress parse(String text) {
        if (!text.contains("://") && !text.startsWith("jdbc:")) {
            return new Sqlite(Path.of(text));
        }
        try {
            var uri = new URI(text.replaceFirst("^jdbc:", ""));
            // A password with a slash would end the authority early, and be shown as a part of the address.
            if (uri.getRawAuthority() != null
                    && !uri.getRawPath().contains("@")
                    && uri.getRawAuthority().matches("(.*@)?(\\[.*]|[^:]+)(:\\d+)?")
                    && String.valueOf(uri.getScheme()).matches("postgres(ql)?")) {
                return new Postgres(uri);
            }
        } catch (URISyntaxException _) {
            // Its message would show the password.
        }
        throw new IllegalArgumentException("a database is a file's name, or postgresql://USER@HOST:PORT/DATABASE");
    }

    record Sqlite(Path file) implements DatabaseAddress {
        static final int BUSY_MILLIS = 20_000;

        @Override
        public Connection connect() throws SQLException, IOException {
            // Readers and the writer do not wait for each other.
            return connect("normal", "wal", BUSY_MILLIS);
        }

        /**
         * From its first write on, no other connection can use the file. It does not wait for one that does. All that is committed is in that
         * one file, so whoever copies or moves it leaves nothing behind.
         */
        public Connection connectAlone() throws SQLException, IOException {
            return connect("exclusive", "truncate", 0);
        }

        private Connection connect(String locking, String journal, int busyMillis) throws SQLException, IOException {
            if (Files.notExists(file)) {
                Files.createFile(
                        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            }
            var pragmas = new Properties();
            pragmas.setProperty("journal_mode", journal);
            pragmas.setProperty("synchronous", "full");
            pragmas.setProperty("secure_delete", "true");
            pragmas.setProperty("busy_timeout", String.valueOf(busyMillis));
            pragmas.setProperty("locking_mode", locking);
            pragmas.setProperty("cache_size", "-131072"); // KiB
            return DriverManager.getConnection("jdbc:sqlite:" + file.toUri(), pragmas);
        }

        @Override
        public String toString() {
            return file.toString();
        }
    }

    /** {@link URI} gives no host or user if the host's name has an underscore, as a container's often has. */
    record Postgres(URI uri) implements DatabaseAddress {
        @Override
        public Connection connect() throws SQLException {
            var options = new Properties();
            options.setProperty("stringtype", "unspecified"); // Dates are sent as text.
            options.setProperty("reWriteBatchedInserts", "true");
            options.setProperty("socketTimeout", "300");
            options.setProperty("logServerErrorDetail", "false"); // Or errors would quote members' data.
            Optional.ofNullable(System.getenv("PGPASSWORD")).ifPresent(given -> options.setProperty("password", given));
            if (startOfHost() > 0) {
                String[] parts = uri.getRawAuthority()
                        .substring(0, startOfHost() - 1)
                        .replace("+", "%2B")
                        .split(":", 2);
                for (int index = 0; index < parts.length; index++) {
                    options.setProperty(index == 0 ? "user" : "password", URLDecoder.decode(parts[index], UTF_8));
                }
            }
            return DriverManager.getConnection(
                    "jdbc:" + this + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery()), options);
        }

        private int startOfHost() {
            return uri.getRawAuthority().lastIndexOf('@') + 1;
        }

        @Override
        public String toString() {
            return "postgresql://" + uri.getRawAuthority().substring(startOfHost())
                    + (uri.getRawPath().isEmpty() ? "/" : uri.getRawPath());
        }
    }
}

package coop.tidewater.node.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of {@code name = value} lines and {@code #} comments. A value may be in quotes, and a {@code #} after it begins a comment if it has
 * a space on both sides. Every complaint about the file names it and the line.
 */
public final class Settings {
    private static final Pattern QUOTED = Pattern.compile("([\"'])(.+?)\\1(\\s+#.*)?");
    private static final Pattern COMMENT = Pattern.compile("\\s#\\s.*");

    private record Line(int number, String value) {}

    private final Path file;
    private final Map<String, Line> unread = new LinkedHashMap<>();

    public Settings(Path file) {
        this.file = file;
        List<String> lines;
        try {
            lines = TextFile.read(file).lines().toList();
        } catch (IOException e) {
            throw SetupException.cannot("read " + file + " as text", e);
        }
        for (int i = 0; i < lines.size(); i++) {
            add(i + 1, lines.get(i).replace('\u00a0', ' ').strip());
        }
    }

    private void add(int number, String text) {
        if (text.isEmpty() || text.startsWith("#")) {
            return;
        }
        String[] sides = text.split("\\s*=\\s*", 2);
        if (sides.length < 2 || sides[1].isEmpty()) {
            throw complaint(number, "expected name = value");
        }
        Matcher quoted = QUOTED.matcher(sides[1]);
        String value = quoted.matches()
                ? quoted.group(2)
                : COMMENT.matcher(sides[1]).replaceFirst("").strip();
        if (!TextFile.isIntact(value)) {
            throw complaint(number, "it is not UTF-8: save the file as UTF-8");
        }
        if (unread.put(sides[0].toLowerCase(Locale.ROOT), new Line(number, value)) != null) {
            throw complaint(number, sides[0] + " is set twice");
        }
    }

    /** @param parse throws IllegalArgumentException to say what is wrong with a value */
    public <T> Optional<T> optional(String name, Function<String, T> parse) {
        return Optional.ofNullable(unread.remove(name)).map(line -> {
            try {
                return parse.apply(line.value());
            } catch (IllegalArgumentException e) {
                throw complaint(line.number(), name + ": " + e.getMessage());
            }
        });
    }

    public <T> T required(String name, Function<String, T> parse) {
        return optional(name, parse).orElseThrow(() -> new SetupException(file + ": " + name + " is not set"));
    }

    /** A relative path starts at the file's own folder. */
    Path path(String name) {
        return required(name, this::resolve);
    }

    Optional<Path> optionalPath(String name) {
        return optional(name, this::resolve);
    }

    private Path resolve(String path) {
        return file.toAbsolutePath().resolveSibling(path).normalize();
    }

    List<String> namesMatching(String pattern) {
        return unread.keySet().stream().filter(name -> name.matches(pattern)).toList();
    }

    public void rejectUnread() {
        unread.forEach((name, line) -> {
            throw complaint(line.number(), "there is no setting called " + name);
        });
    }

    public static Function<String, Integer> wholeNumber(int min, int max) {
        return text -> {
            if (!text.matches("-?\\d{1,10}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
                throw new IllegalArgumentException(text + " is not a whole number from " + min + " to " + max);
            }
            return Integer.parseInt(text);
        };
    }

    private SetupException complaint(int line, String problem) {
        return new SetupException(file + ", line " + line + ": " + problem);
    }
}

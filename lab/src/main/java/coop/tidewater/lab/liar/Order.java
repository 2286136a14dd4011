package coop.tidewater.lab.liar;

import coop.tidewater.lab.workload.Fault;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The lie that a {@link LyingNode} is to tell, as one line in a file in its folder: the lie's name, its branches, then
 * the gang. With no such file the node behaves.
 */
public record Order(Fault.Lie lie, List<Integer> gang) {
    private static final String FILE = "lie";

    public void giveTo(NodeFolder node) throws IOException {
        String name = switch (lie) {
            case Fault.Fork(int branches) -> "fork " + branches;
            case Fault.ForkBomb _ -> "fork_bomb 0";
            case Fault.Withhold _ -> "withhold 0";
            case Fault.Forge _ -> "forge 0";
        };
        String line = gang.stream().map(String::valueOf).collect(Collectors.joining(" ", name + " ", "\n"));
        Path draft = Files.writeString(node.path().resolve(FILE + ".new"), line);
        Files.move(draft, node.path().resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    public static void withdraw(NodeFolder node) throws IOException {
        Files.deleteIfExists(node.path().resolve(FILE));
    }

    static Optional<Order> of(NodeFolder node) throws IOException {
        try {
            List<String> words =
                    List.of(Files.readString(node.path().resolve(FILE)).strip().split(" ", -1));
            Fault.Lie lie = switch (words.getFirst()) {
                case "fork" -> new Fault.Fork(Integer.parseInt(words.get(1)));
                case "fork_bomb" -> new Fault.ForkBomb();
                case "withhold" -> new Fault.Withhold();
                case "forge" -> new Fault.Forge();
                default -> throw new IOException("there is no lie called " + words.getFirst());
            };
            return Optional.of(
                    new Order(lie, words.stream().skip(2).map(Integer::valueOf).toList()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}

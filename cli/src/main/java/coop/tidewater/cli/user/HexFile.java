package coop.tidewater.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.node.config.TextFile;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Function;

/** A file of bytes in hexadecimal, which survives being mailed. Lines that start with # are only for people. */
public final class HexFile {
    private HexFile() {}

    public static <T> T read(Path file, String what, Function<byte[], T> decode) throws IOException {
        String hex = TextFile.read(file).replaceAll("#.*|[\\h\\v]", "");
        try {
            return decode.apply(HexFormat.of().parseHex(hex));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new CommandException(file + " is not " + what + ": " + e.getMessage(), e);
        }
    }

    public static void write(Path file, String comment, Consumer<Encoder> encode) throws IOException {
        var out = new Encoder();
        encode.accept(out);
        WholeFile.publish(
                file, ("# " + comment + "\n" + HexFormat.of().formatHex(out.toBytes()) + "\n").getBytes(UTF_8));
    }
}

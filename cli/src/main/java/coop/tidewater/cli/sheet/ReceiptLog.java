package coop.tidewater.cli.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coop.tidewater.cli.user.Session;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A run's receipts, one a line in Base64, as they came. Nothing depends on it for safety: a line that is lost or torn is
 * passed over, and its row is asked about again.
 */
public final class ReceiptLog implements Closeable {
    /** @param row or in a pay run, the batch */
    public record Entry(int row, Action action, Receipt receipt) {}

    private final Session session;
    private final FileChannel file;
    private final Writer lines;

    ReceiptLog(Path path, Session session) throws IOException {
        this.session = session;
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        lines = new BufferedWriter(Channels.newWriter(file, ISO_8859_1));
    }

    public static void read(Path path, Consumer<Entry> reader) throws IOException {
        if (Files.exists(path)) {
            try (Stream<String> written = Files.lines(path, ISO_8859_1)) {
                written.forEach(line -> parse(line).ifPresent(reader));
            }
        }
    }

    static Optional<Entry> parse(String line) {
        try {
            Entry entry = Decoder.whole(
                    Base64.getDecoder().decode(line),
                    in -> new Entry(in.varint(Integer.MAX_VALUE), Action.decode(in), Receipt.decode(in)));
            Receipt receipt = entry.receipt();
            boolean isWhole = receipt.actionId().equals(entry.action().id())
                    && receipt.inclusion().isIn(receipt.block().header());
            return isWhole ? Optional.of(entry) : Optional.empty();
        } catch (IllegalArgumentException | MalformedException torn) {
            return Optional.empty();
        }
    }

    /** The line break comes first, so that it also ends a line that was torn. */
    void append(Entry entry) throws IOException {
        session.keepPosition();
        var out = new Encoder().varint(entry.row());
        entry.action().encode(out);
        entry.receipt().encode(out);
        lines.append('\n').append(Base64.getEncoder().encodeToString(out.toBytes()));
    }

    void sync() throws IOException {
        lines.flush();
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        try (lines) {
            sync();
        }
    }
}

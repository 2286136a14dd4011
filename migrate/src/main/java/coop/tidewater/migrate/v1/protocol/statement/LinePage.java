package coop.tidewater.migrate.v1.protocol.statement;

import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * Some consecutive lines of one account. A page that leads to a chain which is known to be true proves its lines,
 * and proves {@code before}, against which the page before it is checked. So pages may come from anyone.
 *
 * @param lines encoded end to end, the oldest first
 */
public record LinePage(LineChain before, byte[] lines) {
    public static final int MAX_BYTES = 1 << 20;

    /** Pages that follow one another, as one. */
    public static LinePage joining(List<LinePage> oldestFirst) {
        var lines = new Encoder(
                oldestFirst.stream().mapToInt(page -> page.lines.length).sum());
        oldestFirst.forEach(page -> lines.raw(page.lines));
        return new LinePage(oldestFirst.getFirst().before, lines.buffer());
    }

    public static LinePage decode(Decoder in) {
        return new LinePage(LineChain.decode(in), in.bytes(MAX_BYTES));
    }

    public void encode(Encoder out) {
        before.encode(out);
        out.bytes(lines);
    }
}

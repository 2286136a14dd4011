package coop.tidewater.protocol.statement;

import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Some consecutive lines of one account. A page that {@linkplain #open leads to} a chain which is known to be true proves its lines,
 * and proves {@code before}, against which the page before it is checked. So pages may come from anyone.
 *
 * @param lines encoded end to end, the oldest first
 */
public record LinePage(LineChain before, byte[] lines) {
    public static final int MAX_BYTES = 1 << 20;

    /**
     * Its lines, the oldest first: at least one.
     *
     * @throws UnprovedException if they are not the last of that chain
     */
    public List<StatementLine> open(LineChain end) {
        var found = new ArrayList<StatementLine>();
        if (!walk(found::add).equals(end) || found.isEmpty()) {
            throw new UnprovedException("the lines do not lead to the account's chain");
        }
        return found;
    }

    /** Shows its lines, unproved, and gives the chain that they lead to. */
    public LineChain walk(Consumer<StatementLine> reader) {
        LineChain chain = before;
        for (var in = new Decoder(lines); in.remaining() > 0; ) {
            int start = in.position();
            StatementLine line = StatementLine.decode(in, chain.position());
            chain = chain.then(line.position(), lines, start, in.position());
            reader.accept(line);
        }
        return chain;
    }

    /** Without the lines above that position. */
    public LinePage through(long position) {
        var in = new Decoder(lines);
        int end = 0;
        for (long last = before.position(); in.remaining() > 0 && last < position; ) {
            last = StatementLine.decode(in, last).position();
            end = last <= position ? in.position() : end;
        }
        return end == lines.length ? this : new LinePage(before, Arrays.copyOf(lines, end));
    }

    /** Only the lines above that position. */
    public LinePage above(long position) {
        LinePage older = through(position);
        return new LinePage(older.walk(_ -> {}), Arrays.copyOfRange(lines, older.lines.length, lines.length));
    }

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

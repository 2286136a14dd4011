package coop.tidewater.protocol.history;

import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * How far history has been cut into periods, and which of those are being coded. Its table has this one record, from the first cut on.
 *
 * @param inherited what archives had released before the first cut. Its periods come first, and are <em>imported</em> from them
 * @param settled so many periods are sealed or released, without a break
 * @param open those that have an open edition, on which all seats work now. A doubted period's is not among them
 */
public record Sealing(Cut cut, Reach inherited, Queue imports, Queue fresh, long settled, List<Long> open)
        implements StateRecord {
    public static final int MAX_OPEN = 32;

    /**
     * @param position that the ledger had when blocks were last cut
     * @param periodsSinceLines since lines were last cut, at the block time {@code linesMillis}
     */
    public record Cut(Period.Span last, long position, int periodsSinceLines, long linesMillis) {}

    /** The periods from {@code next} until {@code end} have had no edition yet. */
    public record Queue(long next, long end) {}

    public static Sealing beginning(Archives archives, long timeMillis) {
        var none = new Queue(0, 0);
        return new Sealing(
                new Cut(Period.Span.at(archives.waived()), 0, 0, timeMillis),
                archives.released(),
                none,
                none,
                0,
                List.of());
    }

    public long periods() {
        return fresh.end;
    }

    public static Sealing decode(Decoder in) {
        return new Sealing(
                new Cut(Period.Span.decode(in), in.varint(), in.varint(Integer.MAX_VALUE), in.varint()),
                Reach.decode(in),
                new Queue(in.varint(), in.varint()),
                new Queue(in.varint(), in.varint()),
                in.varint(),
                in.list(MAX_OPEN, Decoder::varint));
    }

    @Override
    public void encode(Encoder out) {
        cut.last.encode(out);
        inherited.encode(out.varint(cut.position).varint(cut.periodsSinceLines).varint(cut.linesMillis));
        out.varint(imports.next).varint(imports.end).varint(fresh.next).varint(fresh.end);
        out.varint(settled).list(open, (period, periods) -> periods.varint(period));
    }
}

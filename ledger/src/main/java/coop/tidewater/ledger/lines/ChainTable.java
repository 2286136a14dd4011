package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * What an archive knows of each account: enough to go on writing its lines. It is saved with each final volume, a row of fixed width
 * at each account's place, so that a binary search over those volumes finds an old action, or an old proof, in a dozen short reads.
 */
final class ChainTable {
    private static final int ROW_BYTES = 72;
    private static final int ROWS_PER_PART = 1 << 16;
    private static final int SERIES_AT = 48;

    /**
     * @param nextNumber is above every number that the account has used
     * @param unproved how many lines it has had since its last proof
     */
    record Row(LineChain chain, long nextNumber, long unproved, Proof proof) {
        private static final Row EMPTY = new Row(LineChain.EMPTY, 0, 0, new Proof(0, 0, 0));

        /** The row at the account's place may be of another series, and so somebody else's. */
        private static Row of(long account, ByteBuffer row) {
            return seriesIn(row) != Numbering.seriesOf(account)
                    ? EMPTY
                    : new Row(
                            new LineChain(
                                    row.getLong(),
                                    new Hash(row.getLong(), row.getLong(), row.getLong(), row.getLong())),
                            row.getLong(),
                            (int) row.getLong(),
                            new Proof(row.getInt(), row.getLong(), row.getInt()));
        }

        private void putIn(long account, ByteBuffer row) {
            row.putLong(chain.position()).put(chain.head().bytes());
            row.putLong(nextNumber).putInt(Math.toIntExact(Numbering.seriesOf(account)));
            row.putInt(Math.clamp(unproved, 0, Integer.MAX_VALUE));
            row.putInt(proof.volumes).putLong(proof.offset).putInt(proof.bytes);
        }

        Row with(LineChain longer) {
            return new Row(longer, nextNumber, unproved, proof);
        }

        Row counting(LineGroup group) {
            return new Row(chain, Math.max(nextNumber, group.signed().until()), unproved + group.count(), proof);
        }

        Row provedBy(Proof newest) {
            return new Row(chain, nextNumber, 0, newest);
        }
    }

    /** Where the account's newest proof lies: in the last of the first so many final volumes, or nowhere if that is 0. */
    record Proof(int volumes, long offset, int bytes) {}

    private final List<byte[]> parts = new ArrayList<>();

    static ChainTable load(ArchiveReader archive, LineCatalogue.Volume volume) {
        var table = new ChainTable();
        int count = Decoder.whole(ArchivedLines.whole(archive, volume.name("chains")), in -> in.varint(1 << 15));
        for (int part = 0; part < count; part++) {
            table.parts.add(ArchivedLines.exactly(archive, partName(volume, part), 0, ROWS_PER_PART * ROW_BYTES));
        }
        return table;
    }

    /** A row of a table that was saved. An account beyond its end had no lines yet. */
    static Row read(ArchiveReader archive, LineCatalogue.Volume volume, long account) {
        long place = Numbering.placeOf(account);
        return Row.of(
                account,
                ByteBuffer.wrap(archive.range(partName(volume, place / ROWS_PER_PART), offsetOf(place), ROW_BYTES)
                        .filter(row -> row.length == ROW_BYTES)
                        .orElseGet(() -> new byte[ROW_BYTES])));
    }

    void save(VolumeObjects objects) {
        for (int part = 0; part < parts.size(); part++) {
            objects.put(partName(objects.volume(), part), parts.get(part).clone());
        }
        objects.put(
                objects.volume().name("chains"),
                new Encoder().varint(parts.size()).toBytes());
    }

    /** Under names that begin so, with checksums. */
    void save(ArchiveStore store, String prefix) {
        for (int part = 0; part <= parts.size(); part++) {
            store.put(prefix + "-" + part, Checksum.added(part < parts.size() ? parts.get(part) : new byte[0]));
        }
    }

    /** Empty unless all of it is there, and sound. */
    static Optional<ChainTable> load(ArchiveStore store, String prefix) {
        var table = new ChainTable();
        for (Optional<byte[]> part; (part = Checksum.read(store, prefix + "-" + table.parts.size())).isPresent(); ) {
            if (part.get().length == 0) {
                return Optional.of(table);
            }
            table.parts.add(part.get());
        }
        return Optional.empty();
    }

    /** Extends the chains by the block's lines, and gives those. */
    SortedGroups write(BlockLines lines) {
        return lines.write((account, extend) -> change(account, row -> row.with(extend.apply(row.chain()))));
    }

    /** Extends the chains by lines that were written before. Each group must follow the account's chain, unless it may leap from it over a gap. */
    void follow(SortedGroups volume, BiPredicate<LineGroup, LineChain> mayLeap) {
        volume.groups()
                .forEachRemaining(group -> change(group.account(), row -> {
                    MalformedException.require(
                            row.chain.equals(group.page().before()) || mayLeap.test(group, row.chain),
                            "an account's lines do not follow one another");
                    return row.counting(group).with(group.page().walk(_ -> {}));
                }));
    }

    /** Takes the chain after each group that is newer than the account's. */
    void takeNewer(SortedGroups volume) {
        volume.groups().forEachRemaining(group -> {
            LineChain end = group.page().walk(_ -> {});
            change(group.account(), row -> end.position() > row.chain.position() ? row.with(end) : row);
        });
    }

    /** Each that may have a row, in order of place. */
    LongStream accounts() {
        return LongStream.range(0, size()).map(place -> Numbering.numberOf(seriesIn(rowAt(place)), place));
    }

    private long size() {
        return (long) parts.size() * ROWS_PER_PART;
    }

    Row get(long account) {
        return Row.of(account, rowAt(Numbering.placeOf(account)));
    }

    void change(long account, UnaryOperator<Row> change) {
        ByteBuffer row = rowAt(Numbering.placeOf(account));
        long series = Numbering.seriesOf(account);
        MalformedException.require(
                seriesIn(row) == series || (row.getLong(row.position()) == 0 && series <= Integer.MAX_VALUE),
                "no account has that number");
        change.apply(get(account)).putIn(account, row);
    }

    private static int seriesIn(ByteBuffer row) {
        return row.getInt(row.position() + SERIES_AT);
    }

    private ByteBuffer rowAt(long place) {
        while (size() <= place) {
            parts.add(new byte[ROWS_PER_PART * ROW_BYTES]);
        }
        return ByteBuffer.wrap(parts.get((int) (place / ROWS_PER_PART)), offsetOf(place), ROW_BYTES);
    }

    private static int offsetOf(long place) {
        return (int) (place % ROWS_PER_PART) * ROW_BYTES;
    }

    private static String partName(LineCatalogue.Volume volume, long part) {
        return volume.name("chains-" + part);
    }
}

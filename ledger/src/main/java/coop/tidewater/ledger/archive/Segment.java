package coop.tidewater.ledger.archive;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One archive's object with 64 consecutive blocks. It begins with an index, of where each block ends and which position it reaches, so one
 * block can be read alone. A block that a vote has let go may be left out, and then takes no room. Nothing that is read here is checked yet.
 */
public final class Segment {
    public static final int BLOCKS = 64;
    private static final int INDEX_BYTES = BLOCKS * 2 * Long.BYTES;

    private final ArchiveReader archive;
    private final long number;
    private final long[] ends = new long[BLOCKS];
    private final long[] positions = new long[BLOCKS];

    /** @throws ArchivedException if the archive lacks it */
    public Segment(ArchiveReader archive, long number) {
        this.archive = archive;
        this.number = number;
        var index = new Decoder(read(0, INDEX_BYTES));
        for (int place = 0; place < BLOCKS; place++) {
            ends[place] = index.fixed64();
            positions[place] = index.fixed64();
            long length = ends[place] - startOf(place);
            require(length >= 0 && length <= Block.MAX_BODY_BYTES, "a segment's index is out of order");
        }
        require(ends[BLOCKS - 1] > INDEX_BYTES, "a segment is empty");
    }

    /** Heights count from 1. */
    public static long numberOf(long height) {
        return (height - 1) / BLOCKS;
    }

    public static long firstHeightOf(long number) {
        return number * BLOCKS + 1;
    }

    public static String nameOf(long number) {
        return String.format(Locale.ROOT, "blocks/%07d/%03d", number / 1000, number % 1000);
    }

    /** Of one segment, in order, and at least one. */
    public static byte[] bytesOf(List<Block> blocks) {
        var index = new Encoder(INDEX_BYTES);
        var out = new Encoder(INDEX_BYTES
                        + blocks.stream()
                                .mapToInt(block -> block.body().length + 512)
                                .sum())
                .raw(new byte[INDEX_BYTES]);
        long first = firstHeightOf(numberOf(blocks.getFirst().header().height()));
        long position = 0;
        for (int place = 0, next = 0; place < BLOCKS; place++) {
            if (next < blocks.size() && blocks.get(next).header().height() == first + place) {
                blocks.get(next).encode(out);
                position = blocks.get(next++).header().position();
            }
            index.fixed64(out.size()).fixed64(position);
        }
        System.arraycopy(index.buffer(), 0, out.buffer(), 0, INDEX_BYTES);
        return out.toBytes();
    }

    /**
     * By the archive's word, the first block that it holds and that reaches the position; or the last that may be meant, if none does. A
     * segment that is missing, and in none of its {@link Gaps}, is one that it has not come to.
     */
    public static long heightReaching(long position, long lastHeight, ArchiveReader archive) {
        long found = lastHeight;
        Gaps gaps = null;
        for (long low = 0, high = numberOf(lastHeight); low <= high; ) {
            long middle = (low + high) >>> 1;
            Optional<Segment> segment = ifHeld(archive, middle);
            if (segment.isEmpty()) {
                gaps = gaps == null ? Gaps.read(archive) : gaps;
                long after = gaps.firstHeldFrom(middle);
                segment = after > middle && after <= high ? ifHeld(archive, after) : Optional.empty();
            }
            if (segment.isPresent() && segment.get().positions[BLOCKS - 1] < position) {
                low = segment.get().number + 1;
            } else {
                found = segment.map(held -> held.firstReaching(position)).orElse(found);
                high = middle - 1;
            }
        }
        return Math.min(lastHeight, found);
    }

    private long firstReaching(long position) {
        return firstHeightOf(number)
                + LongStream.of(positions).filter(reached -> reached < position).count();
    }

    public static Optional<Segment> ifHeld(ArchiveReader archive, long number) {
        try {
            return Optional.of(new Segment(archive, number));
        } catch (ArchivedException lacking) {
            return Optional.empty();
        }
    }

    /** Whatever can still be decoded of a damaged one: each block is sought where the index says, and where the one before ends. */
    public static List<Block> remainsOf(byte[] bytes) {
        var starts = new TreeSet<Long>(List.of((long) INDEX_BYTES));
        for (int place = 0; place < BLOCKS && bytes.length > INDEX_BYTES; place++) {
            starts.add(new Decoder(bytes, place * 2 * Long.BYTES, Long.BYTES).fixed64());
        }
        var blocks = new ArrayList<Block>();
        for (Long start = (long) INDEX_BYTES; start != null && start < bytes.length; start = starts.higher(start)) {
            try {
                var in = new Decoder(bytes, start.intValue(), bytes.length - start.intValue());
                blocks.add(Block.decode(in));
                starts.add((long) in.position());
            } catch (MalformedException damaged) {
                // The next may be whole.
            }
        }
        return blocks;
    }

    public boolean isWhole() {
        return IntStream.range(0, BLOCKS).allMatch(this::has);
    }

    private boolean has(int place) {
        return ends[place] > startOf(place);
    }

    /** From that height on, as many consecutive blocks as fit in so many bytes, and at least one. */
    public List<Block> blocks(long fromHeight, long maxBytes) {
        int first = Math.toIntExact(fromHeight - firstHeightOf(number));
        if (!has(first)) {
            throw new ArchivedException("it lacks block " + fromHeight);
        }
        int end = first + 1;
        while (end < BLOCKS && has(end) && ends[end] - startOf(first) <= maxBytes) {
            end++;
        }
        var in = new Decoder(read(startOf(first), Math.toIntExact(ends[end - 1] - startOf(first))));
        var blocks = new ArrayList<Block>();
        for (int place = first; place < end; place++) {
            blocks.add(Block.decode(in));
            BlockHeader header = blocks.getLast().header();
            require(
                    header.height() == firstHeightOf(number) + place
                            && header.position() == positions[place]
                            && startOf(first) + in.position() == ends[place],
                    "a segment's blocks are not those of its index");
        }
        return blocks;
    }

    public List<Block> allBlocks() {
        var all = new ArrayList<Block>();
        for (int place = 0; place < BLOCKS; ) {
            List<Block> some =
                    has(place) ? blocks(firstHeightOf(number) + place, ArchiveReader.MAX_WHOLE_BYTES) : List.of();
            all.addAll(some);
            place += Math.max(1, some.size());
        }
        return all;
    }

    private long startOf(int place) {
        return place == 0 ? INDEX_BYTES : ends[place - 1];
    }

    private byte[] read(long offset, int length) {
        return archive.range(nameOf(number), offset, length)
                .orElseThrow(() -> new ArchivedException("it lacks the blocks from " + firstHeightOf(number)));
    }
}

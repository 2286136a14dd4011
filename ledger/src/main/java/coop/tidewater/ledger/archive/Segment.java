package coop.tidewater.ledger.archive;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One archive's object with 64 consecutive blocks. It begins with an index, of where each block ends and which position it reaches, so one
 * block can be read alone. Nothing that is read here is checked yet.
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
            require(length > 0 && length <= Block.MAX_BODY_BYTES, "a segment's index is out of order");
        }
    }

    /** Heights count from 1. */
    public static long numberOf(long height) {
        return (height - 1) / BLOCKS;
    }

    public static long firstHeightOf(long number) {
        return number * BLOCKS + 1;
    }

    public static String nameOf(long number) {
        return "blocks/%07d/%03d".formatted(number / 1000, number % 1000);
    }

    public static byte[] bytesOf(List<Block> blocks) {
        var index = new Encoder(INDEX_BYTES);
        var out = new Encoder(INDEX_BYTES
                        + blocks.stream()
                                .mapToInt(block -> block.body().length + 512)
                                .sum())
                .raw(new byte[INDEX_BYTES]);
        for (Block block : blocks) {
            block.encode(out);
            index.fixed64(out.size()).fixed64(block.header().position());
        }
        System.arraycopy(index.buffer(), 0, out.buffer(), 0, INDEX_BYTES);
        return out.toBytes();
    }

    /** By the archive's word, the first block that reaches the position; or the last that may be meant, if none does. */
    public static long heightReaching(long position, long lastHeight, ArchiveReader archive) {
        long low = 0;
        long high = numberOf(lastHeight);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (new Segment(archive, middle).positions[BLOCKS - 1] < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        long before = LongStream.of(new Segment(archive, low).positions)
                .filter(reached -> reached < position)
                .count();
        return Math.min(lastHeight, firstHeightOf(low) + before);
    }

    /** From that height on, as many of its blocks as fit in so many bytes, and at least one. */
    public List<Block> blocks(long fromHeight, long maxBytes) {
        int first = Math.toIntExact(fromHeight - firstHeightOf(number));
        int end = first + 1;
        while (end < BLOCKS && ends[end] - startOf(first) <= maxBytes) {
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
        while (all.size() < BLOCKS) {
            all.addAll(blocks(firstHeightOf(number) + all.size(), ArchiveReader.MAX_WHOLE_BYTES));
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

package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/**
 * An archive's volumes of lines, which follow one another from the genesis. It is the one object of theirs that is
 * ever replaced, and it is written after those that it names.
 *
 * @param retired volumes that the last change merged away. They are deleted with the next, when no reader has them open any more
 */
record LineCatalogue(List<Volume> volumes, List<Volume> retired) {
    static final LineCatalogue EMPTY = new LineCatalogue(List.of(), List.of());
    static final String NAME = "lines/catalogue";
    /** A volume of this level is never merged again, and has the accounts' {@link ChainTable} and their proofs beside it. */
    static final int FINAL_LEVEL = 2;

    /** A century's worth. */
    private static final int MAX_VOLUMES = 1 << 18;

    private static final int MAX_BYTES = 32 * MAX_VOLUMES;

    /**
     * It ends with the block of that height, position and time.
     *
     * @param gapEnd the last position so far whose block the archive never got, which only a vote allows; or 0
     */
    record Volume(int level, long height, long position, long timeMillis, long gapEnd) {
        Volume oneLevelUp() {
            return new Volume(level + 1, height, position, timeMillis, gapEnd);
        }

        String name(String object) {
            return "lines/%d/%012d/%s".formatted(level, height, object);
        }

        String indexName() {
            return name("index");
        }

        String partName(int part) {
            return name("part-" + part);
        }

        String proofsName() {
            return name("proofs");
        }

        private static Volume decode(Decoder in) {
            return new Volume(in.varint(FINAL_LEVEL), in.varint(), in.varint(), in.varint(), in.varint());
        }

        private void encode(Encoder out) {
            out.varint(level).varint(height).varint(position).varint(timeMillis).varint(gapEnd);
        }
    }

    static LineCatalogue read(ArchiveReader archive) {
        return archive.range(NAME, 0, MAX_BYTES)
                .map(bytes -> Decoder.whole(
                        bytes,
                        in -> new LineCatalogue(
                                in.list(MAX_VOLUMES, Volume::decode), in.list(MAX_VOLUMES, Volume::decode))))
                .orElse(EMPTY);
    }

    byte[] bytes() {
        return new Encoder()
                .list(volumes, Volume::encode)
                .list(retired, Volume::encode)
                .toBytes();
    }

    long height() {
        return volumes.isEmpty() ? 0 : volumes.getLast().height;
    }

    long gapEnd() {
        return volumes.isEmpty() ? 0 : volumes.getLast().gapEnd;
    }

    /** They come first. */
    List<Volume> finalVolumes() {
        return volumes.stream().takeWhile(volume -> volume.level == FINAL_LEVEL).toList();
    }
}

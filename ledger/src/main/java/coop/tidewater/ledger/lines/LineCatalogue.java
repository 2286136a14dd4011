package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An archive's volumes of lines, which follow one another from the genesis. It is the one object of theirs that is
 * ever replaced, and it is written after those that it names.
 *
 * @param retired volumes that the last change merged away. They are deleted with the next, when no reader has them open any more
 */
record LineCatalogue(List<Volume> volumes, List<Volume> retired, List<Gap> gaps) {
    static final LineCatalogue EMPTY = new LineCatalogue(List.of(), List.of(), List.of());
    static final String NAME = "lines/catalogue";
    /** The archive's own, with a checksum: lines that follow a gap could not be written again without it. */
    static final String COPY_NAME = "lines/catalogue-copy";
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
            return String.format(Locale.ROOT, "lines/%d/%012d/%s", level, height, object);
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

    /**
     * Blocks that the archive lacked when it wrote the volume after them, which only a vote allows: those above the first height and
     * position, up to the second.
     *
     * @param isFilled it has got them since, and that volume has their lines
     * @param firstNewAccount the first that is known to have been opened after them. No account from there on had a line in them
     */
    record Gap(
            long afterHeight, long afterPosition, long height, long position, boolean isFilled, long firstNewAccount) {
        /** No account has so high a number. */
        static final long NO_ACCOUNT = Long.MAX_VALUE;

        Gaps.Stretch heights() {
            return new Gaps.Stretch(afterHeight + 1, height + 1);
        }

        Gap filled() {
            return new Gap(afterHeight, afterPosition, height, position, true, firstNewAccount);
        }

        Gap withFirstNewAccount(long account) {
            return new Gap(afterHeight, afterPosition, height, position, isFilled, account);
        }

        private static Gap decode(Decoder in) {
            return new Gap(in.varint(), in.varint(), in.varint(), in.varint(), in.flag(), in.varint());
        }

        private void encode(Encoder out) {
            out.varint(afterHeight)
                    .varint(afterPosition)
                    .varint(height)
                    .varint(position)
                    .flag(isFilled)
                    .varint(firstNewAccount);
        }
    }

    static LineCatalogue read(ArchiveReader archive) {
        return archive.range(NAME, 0, MAX_BYTES).map(LineCatalogue::fromBytes).orElse(EMPTY);
    }

    static LineCatalogue fromBytes(byte[] bytes) {
        return Decoder.whole(
                bytes,
                in -> new LineCatalogue(
                        in.list(MAX_VOLUMES, Volume::decode),
                        in.list(MAX_VOLUMES, Volume::decode),
                        in.list(MAX_VOLUMES, Gap::decode)));
    }

    byte[] bytes() {
        return new Encoder()
                .list(volumes, Volume::encode)
                .list(retired, Volume::encode)
                .list(gaps, Gap::encode)
                .toBytes();
    }

    LineCatalogue withGaps(List<Gap> others) {
        return new LineCatalogue(volumes, retired, others);
    }

    Stream<Gap> openGaps() {
        return gaps.stream().filter(gap -> !gap.isFilled);
    }

    long height() {
        return volumes.isEmpty() ? 0 : volumes.getLast().height;
    }

    long position() {
        return volumes.isEmpty() ? 0 : volumes.getLast().position;
    }

    /** The last gap below that block. A filled one counts: the later tables of chains know nothing of it. */
    Optional<Gap> gapBefore(long height) {
        return gaps.reversed().stream().filter(gap -> gap.height < height).findFirst();
    }

    /** Whether no line of the account can have been left out above the first position, up to the second. */
    boolean hasEveryLine(long account, long afterPosition, long position) {
        return openGaps()
                .noneMatch(gap ->
                        afterPosition < gap.position && gap.position <= position && account < gap.firstNewAccount);
    }

    /** Of the volume that has that block's lines. */
    int placeOf(long height) {
        return (int) volumes.stream().filter(volume -> volume.height < height).count();
    }

    /** They come first. */
    List<Volume> finalVolumes() {
        return volumes.stream().takeWhile(volume -> volume.level == FINAL_LEVEL).toList();
    }
}

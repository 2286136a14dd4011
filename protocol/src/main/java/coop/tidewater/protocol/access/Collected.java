package coop.tidewater.protocol.access;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * What versions 1 to 3 left. The rents that an account had settled for the last month for which it settled any, and for the month before. So it covers both months
 * that can be open at once. It outlives their mandates, so that nothing pays such a month again.
 *
 * @param marks one for each name, recipient and month. Those of earlier versions are a hash of name and recipient together
 */
public record Collected(long month, List<Long> marks) {
    public static final Collected NONE = new Collected(0, List.of());

    /** An account may replace half of its mandates within a month. */
    public static final int MAX_MARKS_OF_MONTH = Access.MAX_MANDATES * 3 / 2;

    private static final int HASH_BITS = 24;

    /** Set in version 2's marks. Version 1 marked names as they were spelt. */
    private static final long FOLDED = 1L << HASH_BITS;

    /** Set in the marks of the month before. */
    private static final long EARLIER = 2 * FOLDED;

    /** Above it stands the recipient plus 1, so that a name can be mistaken only for another between the same two. */
    private static final int RECIPIENT_SHIFT = HASH_BITS + 2;

    /** A sealed transfer lists this for all the marks of earlier versions. They may be of rents to others, which its payee must not learn. */
    private static final long OLDER_NAMES = 0;

    public enum Known {
        SETTLED,
        UNSETTLED,
        UNKNOWN
    }

    /** @param payer whose mandates say what version 1's marks stand for. One that none explains may be any spelling */
    public Known of(String name, long recipient, long asked, Access payer) {
        List<Long> ofMonth = explainedBy(payer).marksOf(asked);
        if (ofMonth.stream().anyMatch(mark -> isOf(mark, name, recipient))) {
            return Known.SETTLED;
        }
        return hasForgotten(asked) || hasSpelt(ofMonth) ? Known.UNKNOWN : Known.UNSETTLED;
    }

    /** Versions 1 and 2 kept only one month. */
    private boolean hasForgotten(long asked) {
        return asked < month - 1 || (asked < month && marksOf(month).stream().anyMatch(mark -> mark < EARLIER));
    }

    /** Whether a rent can be settled for that month though {@link #of} does not say so. */
    public boolean mayLackAny(long asked, Access payer) {
        return hasForgotten(asked) || hasUnknownSpelling(asked, payer);
    }

    /** Whether version 1 collected a rent for that month which none of these mandates explains. */
    public boolean hasUnknownSpelling(long asked, Access payer) {
        return hasSpelt(marksOf(asked)) && hasSpelt(explainedBy(payer).marksOf(asked));
    }

    private static boolean hasSpelt(List<Long> ofMonth) {
        return ofMonth.stream().anyMatch(mark -> mark < FOLDED);
    }

    /** Whether {@link #of} could say that anything to that recipient is settled. It hashes nothing. */
    public boolean mayHaveAny(long recipient, long fromMonth) {
        return fromMonth <= month
                && marks.stream().map(Collected::recipientOf).anyMatch(named -> named < 0 || named == recipient);
    }

    /** Whether it may have settled a rent to that recipient whose name has none of those {@linkplain ClaimKey#markOf marks}. */
    public boolean hasBesides(long recipient, long asked, List<Long> names) {
        return unlisted(marksOf(asked).stream(), recipient, names).findAny().isPresent();
    }

    /**
     * Whether it has settled a rent to that recipient which has ended, and had another name than this.
     *
     * @param wasPaid whether the statement shows a payment to that recipient. The marks of earlier versions do not say whom they are to
     */
    public boolean hasEndedBesides(String name, long recipient, long asked, Access payer, BooleanSupplier wasPaid) {
        List<Long> names = Stream.concat(Stream.of(name), payer.monthlies().map(Mandate.Monthly::name))
                .map(ClaimKey::markOf)
                .toList();
        return unlisted(explainedBy(payer).marksOf(asked).stream(), recipient, names)
                .distinct()
                .anyMatch(other -> other != OLDER_NAMES || wasPaid.getAsBoolean());
    }

    /** What {@link #hasBesides} still lacks beside those names' marks. List them only for a name that it {@linkplain #hasName has} not. */
    public List<Long> namesBesides(long recipient, List<Long> names) {
        return unlisted(marks.stream().map(mark -> mark & ~EARLIER), recipient, names)
                .distinct()
                .toList();
    }

    /** The beginning of each name's mark, filled up with zeros. */
    private static Stream<Long> unlisted(Stream<Long> marks, long recipient, List<Long> names) {
        return marks.filter(mark -> recipientOf(mark) < 0
                        ? !names.contains(OLDER_NAMES)
                        : recipientOf(mark) == recipient
                                && names.stream().noneMatch(name -> mark == markOf(name, recipient)))
                .map(mark -> recipientOf(mark) < 0 ? OLDER_NAMES : mark << (Long.SIZE - HASH_BITS));
    }

    /** In either month. */
    public boolean hasName(String name, long recipient) {
        return marks.stream().anyMatch(mark -> isOf(mark & ~EARLIER, name, recipient));
    }

    /** With today's mark for each older one that belongs to one of these mandates. Once a mandate has ended, nothing else explains it. */
    public Collected explainedBy(Access payer) {
        return marks.stream().allMatch(mark -> recipientOf(mark) >= 0)
                ? this
                : new Collected(
                        month,
                        marks.stream()
                                .map(mark -> payer.monthlies()
                                        // Version 1 let a rent name any number.
                                        .filter(rent -> rent.recipient() < Integer.MAX_VALUE)
                                        .filter(rent -> isOf(mark & ~EARLIER, rent.name(), rent.recipient()))
                                        .map(rent -> markOf(ClaimKey.markOf(rent.name()), rent.recipient())
                                                | (mark & EARLIER))
                                        .findFirst()
                                        .orElse(mark))
                                .toList());
    }

    private List<Long> marksOf(long asked) {
        return marks.stream()
                .filter(mark -> asked == ((mark & EARLIER) == 0 ? month : month - 1))
                .map(mark -> mark & ~EARLIER)
                .toList();
    }

    private static boolean isOf(long mark, String name, long recipient) {
        return recipientOf(mark) < 0
                ? mark == (mark < FOLDED ? speltMarkOf(name, recipient) : foldedMarkOf(name, recipient))
                : recipientOf(mark) == recipient && mark == markOf(ClaimKey.markOf(name), recipient);
    }

    /** -1 for the mark of an earlier version. */
    private static long recipientOf(long mark) {
        return (mark >>> RECIPIENT_SHIFT) - 1;
    }

    private static long markOf(long name, long recipient) {
        return ((recipient + 1) << RECIPIENT_SHIFT) | (name >>> (Long.SIZE - HASH_BITS));
    }

    private static long foldedMarkOf(String name, long recipient) {
        return FOLDED | speltMarkOf(PaymentName.fold(name), recipient);
    }

    private static long speltMarkOf(String name, long recipient) {
        return Hash.of(new Encoder().text(name).varint(recipient)).first() >>> (Long.SIZE - HASH_BITS);
    }

    public static Collected decode(Decoder in) {
        return new Collected(in.varint(), in.list(2 * MAX_MARKS_OF_MONTH, Decoder::varint));
    }

    public void encode(Encoder out) {
        out.varint(month).list(marks, (mark, into) -> into.varint(mark));
    }
}

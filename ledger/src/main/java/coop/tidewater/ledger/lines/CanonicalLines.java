package coop.tidewater.ledger.lines;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Merges volumes into groups that depend on the lines alone, and not on where a node's checkpoints fell: a group ends with its account's
 * lines, or with the one that fills it.
 */
public final class CanonicalLines {
    /** A volume's lines above one position, up to another. */
    public record Source(SortedGroups volume, long after, long through) {
        public Source(SortedGroups whole) {
            this(whole, 0, Long.MAX_VALUE);
        }

        private Iterator<LineGroup> groups() {
            return after == 0 && through == Long.MAX_VALUE
                    ? volume.groups()
                    : StreamSupport.stream(Spliterators.spliteratorUnknownSize(volume.groups(), 0), false)
                            .flatMap(group -> group.above(after).flatMap(upper -> upper.through(through)).stream())
                            .iterator();
        }
    }

    private final Consumer<LineGroup> out;
    private @Nullable LineGroup open;

    private CanonicalLines(Consumer<LineGroup> out) {
        this.out = out;
    }

    /** @param sources with no position missing between them, and none twice */
    public static void merge(List<Source> sources, Consumer<LineGroup> out) {
        var lines = new CanonicalLines(out);
        GroupMerge.mergeGroups(sources.stream().map(Source::groups).toList(), 0, lines::add);
        Optional.ofNullable(lines.open).ifPresent(out);
    }

    private void add(LineGroup group) {
        if (open != null && open.account() != group.account()) {
            out.accept(open);
            open = null;
        }
        open = open == null ? group : open.followedBy(group);
        while (open != null && open.page().lines().length >= LineGroup.FULL_BYTES) {
            LineGroup.Halves halves = open.splitAtByte(LineGroup.FULL_BYTES);
            out.accept(halves.lower());
            open = halves.upper().orElse(null);
        }
    }
}

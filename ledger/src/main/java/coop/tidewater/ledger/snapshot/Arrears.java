package coop.tidewater.ledger.snapshot;

import coop.tidewater.protocol.crypto.Hash;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** What a ledger lacks of the blocks, lines and posts that are not released. Only the nodes keep those, so each must have its copy. */
public record Arrears(Optional<Gap> gap, Optional<Unlined> lines, boolean lacksPosts) {
    /** Of a ledger that has no state, or is about to take another. */
    public static final Arrears UNKNOWN = new Arrears(Optional.empty(), Optional.empty(), true);

    /**
     * Blocks that a snapshot took the ledger past, and that it is to fetch next.
     *
     * @param blocksLeft here and after these
     * @param hash of its only block, if a certificate cannot show that block to be of this history
     */
    public record Gap(long firstHeight, long lastHeight, long blocksLeft, Optional<Hash> hash) {
        public Gap(long firstHeight, long lastHeight, long blocksLeft) {
            this(firstHeight, lastHeight, blocksLeft, Optional.empty());
        }
    }

    /**
     * The newest few blocks that the ledger has fetched, and whose lines it cannot write until it is told where the accounts' chains stood
     * before them. It names these only once it lacks no block.
     *
     * @param blocksLeft here and before these
     * @param following the stretches that it will name next, so that they can be asked for meanwhile
     */
    public record Unlined(long firstHeight, long lastHeight, long blocksLeft, List<Unlined> following) {
        private static final int MAX_FOLLOWING = 4;

        public Unlined(long firstHeight, long lastHeight, long blocksLeft) {
            this(firstHeight, lastHeight, blocksLeft, List.of());
        }

        /** @param endingBy gives the newest stretch at or below a height */
        public Unlined followedBy(LongFunction<Optional<Unlined>> endingBy) {
            return new Unlined(
                    firstHeight,
                    lastHeight,
                    blocksLeft,
                    Stream.iterate(
                                    endingBy.apply(firstHeight - 1),
                                    Optional::isPresent,
                                    later -> endingBy.apply(later.orElseThrow().firstHeight - 1))
                            .limit(MAX_FOLLOWING)
                            .map(Optional::orElseThrow)
                            .toList());
        }

        /** Whether those are all of these blocks, or the last of them. */
        public boolean endsWith(long first, long last) {
            return firstHeight <= first && last == lastHeight;
        }
    }

    public boolean isNone() {
        return gap.isEmpty() && lines.isEmpty() && !lacksPosts;
    }
}

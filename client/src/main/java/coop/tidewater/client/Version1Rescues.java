package coop.tidewater.client;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Version 1's certificates name only an epoch's number, so they hold for the blocks of an epoch that a rescue abandoned and began again.
 * The seats have since sealed the true ones. It is thread-safe.
 */
final class Version1Rescues {
    private static final int MAX_REMEMBERED_HEADERS = 1 << 14;

    private final SequencedSet<BlockHeader> sealed = new LinkedHashSet<>();

    /** By the first height of each span that the seats could not seal, its last. Their true blocks must not become unprovable by that. */
    private final NavigableMap<Long, Long> unsealed = new TreeMap<>();

    /** Whether a node must show that block's period before it is believed. Nodes do since version 3. */
    boolean isInDoubt(BlockHeader block, Lineage lineage) {
        return lineage.isAmbiguous(block) && lineage.newest().roster().version() >= Version.THIRD && !isSettled(block);
    }

    private synchronized boolean isSettled(BlockHeader block) {
        Map.Entry<Long, Long> span = unsealed.floorEntry(block.height());
        return sealed.contains(block) || (span != null && block.height() <= span.getValue());
    }

    /**
     * Takes the answer on that block's period, whose own block is verified, and throws unless it ends the doubt.
     *
     * @param newestMillis the time of the newest block that is known
     */
    synchronized void settle(BlockHeader block, Response response, Lineage lineage, long newestMillis) {
        Answer answer = Checks.expect(Response.Value.class, response).answer();
        BlockHeader asOf = answer.anchor().header();
        UnprovedException.check(!lineage.isAmbiguous(asOf), "it vouches for one doubtful block with another");
        SealedHeaders shown = Decoder.whole(answer.proof().body(), SealedHeaders::decode);
        Period period = new Query.OfPeriod(shown.period())
                .open(new StateProof(answer.proof().summary(), answer.proof().leaves(), new byte[0]), asOf)
                .orElseThrow(() -> new UnprovedException("there is no such period"));
        long after = period.span().after().height();
        if (shown.period() == 0 && block.height() <= after) {
            unsealed.put(0L, after);
        } else if (period.seal().isPresent()) {
            shown.open(period).forEach(sealed::addLast);
            while (sealed.size() > MAX_REMEMBERED_HEADERS) {
                sealed.removeFirst();
            }
        } else if (period.failures() > 0 && newestMillis - asOf.timeMillis() <= LedgerClock.MAX_AGE.toMillis()) {
            unsealed.merge(after + 1, period.span().through().height(), Math::max);
        }
        UnprovedException.check(isSettled(block), "its block is not among those that the seats have sealed");
    }
}

package coop.tidewater.client;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Version 1's certificates name only an epoch's number, so they hold for the blocks of an epoch that a rescue abandoned and began again.
 * Those are all older than the first block after the restart, which names the restart's hash. It is thread-safe.
 */
final class Version1Rescues {
    /** By restart. */
    private final Map<BlockHeader, Long> resumedMillis = new ConcurrentHashMap<>();

    /** What a node must answer before that block is believed. Nodes know the question since version 3. */
    Optional<Request.FirstOfEpoch> questionOn(BlockHeader block, Lineage lineage) {
        return lineage.version1RestartBefore(block.epoch())
                .filter(restart -> lineage.newest().roster().version() >= Version.THIRD
                        && !block.endsEpoch()
                        && !resumedMillis.containsKey(restart))
                .map(_ -> new Request.FirstOfEpoch(block.epoch()));
    }

    /** Takes an answer whose block is verified. Gives the time before which the epoch has no block. */
    long learn(Request.FirstOfEpoch question, Response response, Lineage lineage) {
        BlockHeader restart = lineage.version1RestartBefore(question.epoch()).orElseThrow();
        BlockHeader block =
                Checks.expect(Response.Proved.class, response).anchor().header();
        boolean isFirst = block.previous().equals(restart.hash(lineage.genesis().hash()));
        if (!isFirst && !(response instanceof Response.Value(Answer answer) && isWaived(restart, answer, lineage))) {
            throw LedgerException.forged("it does not show when the network went on after its rescue");
        }
        return resumedMillis.merge(restart, isFirst ? block.timeMillis() : 0, Math::max);
    }

    /** A vote has let the first block go. The later ones must not become unprovable by that. */
    private static boolean isWaived(BlockHeader restart, Answer answer, Lineage lineage) {
        return lineage.committee(answer.anchor().header().epoch())
                                .orElseThrow()
                                .roster()
                                .version()
                        > Version.FIRST
                && answer.open(new Query.OfGovernance())
                                .orElseThrow()
                                .archives()
                                .waived()
                                .height()
                        > restart.height();
    }

    boolean haveAbandoned(BlockHeader block, Lineage lineage) {
        return !resumedMillis.isEmpty()
                && lineage.version1RestartBefore(block.epoch())
                        .filter(restart -> block.timeMillis() < resumedMillis.getOrDefault(restart, 0L))
                        .isPresent()
                && !block.endsEpoch();
    }
}

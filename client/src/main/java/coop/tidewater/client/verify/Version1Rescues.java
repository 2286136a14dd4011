package coop.tidewater.client.verify;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.history.SealedHeaders;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Version 1's certificates name only an epoch's number, so they hold for the blocks of an epoch that a rescue abandoned and began again.
 * A true block is sealed, or its hash leads on to one that is, or to the end of its epoch. It is thread-safe.
 */
public final class Version1Rescues {
    private static final int MAX_REMEMBERED_HEADERS = 1 << 14;

    /** A liar can make up headers without end. */
    private static final int MAX_ANSWERS = 256;

    /** Those blocks are true if the one to ask about is, which descends from them. */
    public record Doubt(List<BlockHeader> blocks, BlockHeader toAskAbout, int answers) {
        public Doubt(BlockHeader block) {
            this(List.of(block), block, 0);
        }
    }

    private final SequencedSet<BlockHeader> settled = new LinkedHashSet<>();

    /** Whether a node must show that block to be true before it is believed. Nodes do since version 3. */
    public boolean isInDoubt(BlockHeader block, Lineage lineage) {
        return lineage.isAmbiguous(block)
                && lineage.newest().roster().version() >= Version.THIRD
                && !isTrue(block, lineage);
    }

    private synchronized boolean isTrue(BlockHeader block, Lineage lineage) {
        return settled.contains(block)
                || lineage.endOf(block.epoch())
                        .filter(end -> end.lastBlock().header().equals(block))
                        .isPresent();
    }

    /** Takes a node's answer, whose own block is verified, and gives the doubt that is left. It throws if that leads no further. */
    public synchronized Optional<Doubt> settle(Doubt doubt, Response response, Lineage lineage) {
        var blocks = new ArrayList<>(doubt.blocks);
        BlockHeader last = doubt.toAskAbout;
        if (response instanceof Response.Headers(List<BlockHeader> following)) {
            for (Iterator<BlockHeader> rest = following.iterator(); rest.hasNext() && !isTrue(last, lineage); ) {
                Hash previous = last.hash(lineage.genesis().hash());
                last = rest.next();
                UnprovedException.check(
                        last.previous().equals(previous), "the later blocks do not follow from its block");
                if (blocks.size() < MAX_REMEMBERED_HEADERS / 2) {
                    blocks.add(last);
                }
            }
        } else {
            remember(sealedIn(Checks.expect(Response.Value.class, response).answer(), lineage));
        }
        if (isTrue(last, lineage)) {
            remember(blocks);
            return Optional.empty();
        }
        UnprovedException.check(
                !last.equals(doubt.toAskAbout) && doubt.answers + 1 < MAX_ANSWERS,
                "its block is not among those that the seats have sealed");
        return Optional.of(new Doubt(blocks, last, doubt.answers + 1));
    }

    private static List<BlockHeader> sealedIn(Answer answer, Lineage lineage) {
        BlockHeader asOf = answer.anchor().header();
        UnprovedException.check(!lineage.isAmbiguous(asOf), "it vouches for one doubtful block with another");
        SealedHeaders shown = Decoder.whole(answer.proof().body(), SealedHeaders::decode);
        return shown.open(new Query.OfPeriod(shown.period())
                .open(new StateProof(answer.proof().summary(), answer.proof().leaves(), new byte[0]), asOf)
                .filter(period -> period.seal().isPresent())
                .orElseThrow(() -> new UnprovedException("that period is not sealed")));
    }

    private void remember(List<BlockHeader> blocks) {
        blocks.forEach(settled::addLast);
        while (settled.size() > MAX_REMEMBERED_HEADERS) {
            settled.removeFirst();
        }
    }
}

package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.archive.ArchivedPosts;
import coop.tidewater.ledger.archive.Segment;
import coop.tidewater.node.archive.Archiver;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePage;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rescue gives up the erasure of a post that only the archive had. The text is gone, though the ledger says that it is there. */
class GivenUpErasureTest extends WithAnArchive {
    private static final long ERASED = 5;

    private Archiver archiver;

    @BeforeEach
    void eraseAndRescue() throws IOException {
        start(new ScriptedNode());
        ScriptedNode after = closedAfterwards(ScriptedNode.keepingLittle());
        listTheArchive();
        postPages(1, Post.NONE);
        passTo(Segment.BLOCKS);
        attestAndDrop(caughtUp());
        for (Block block : node.ledger.blocks(1, Long.MAX_VALUE)) {
            after.ledger.replay(block);
            after.api.certified(after.ledger.certify(block.certified()));
        }
        node.order(List.of(node.sign(0, client.erasureOf(ERASED).join())));
        caughtUp();

        after.api.certified(after.ledger.certify(
                after.signed(after.ledger.restart(Hash.ZERO).header(), 3)));
        after.order(IntStream.range(0, Post.PER_PAGE)
                .mapToObj(_ -> node.sign(after.history(), 0, Operation.Publish.of(ScriptedNode.SQUARE, textOf(0))))
                .toList());
        node = after;
        client = clientOf(after);
        archiver = newArchiver();
    }

    @Test
    void theSeatsFindThatNobodyHasItAndThenItReadsAsErasedWithTheRestOfItsPage() {
        archiver.catchUp();
        assertThatThrownBy(() -> read(ERASED)).hasMessageContaining("lacks the true text");

        new ScriptedSeats(node).sealAll(2);
        WholePage page = client.readNewest(new Query.OfPage(0)).join().value().orElseThrow();
        assertThat(page.posts().stream().filter(WholePost::isErased).map(WholePost::number))
                .containsExactly(ERASED);
        assertThat(read(ERASED)).isEmpty();
        archiver.scrub(0);
        assertThat(audit().pages()).isEqualTo(2);
    }

    @Test
    void butNotWhileAnArchiveThatMayHaveItDoesNotAnswer() {
        archive.onRead = _ -> {
            throw new IllegalStateException("it is down");
        };
        var seats = new ScriptedSeats(node);
        IntStream.range(0, 40).forEach(_ -> seats.step(2));
        var erasures = new Query.OfErasures(0);
        assertThat(node.ledger.read(erasures).open(erasures)).isEmpty();
    }

    @Test
    void itCanBeMadeAgain() {
        Action again = Action.sign(
                node.network,
                node.history(),
                0,
                ScriptedNode.KEY,
                10_000,
                Action.NO_EXPIRY,
                client.erasureOf(ERASED).join());
        assertThat(node.order(List.of(again)).outcome(0).succeeded()).isTrue();
        archiver.catchUp();
        assertThat(audit().pages()).isEqualTo(2);
    }

    @Test
    void untilThenTheArchiveGoesOnAndTheAuditTellsOfThePage() {
        archiver.catchUp();
        archiver.scrub(0);
        assertThat(archiver.held().pages()).isEqualTo(2);
        assertThat(read(ERASED + 1)).isEqualTo(textOf(ERASED + 1));
        assertThatThrownBy(this::audit).hasMessageContaining("page 0 of the posts");
    }

    @Test
    void damageToThatPageIsNotPassedOver() {
        String page = ArchivedPosts.pageName(0);
        archive.flip(page, new String(archive.bytesOf(page), ISO_8859_1).indexOf("post 8."));
        assertThatThrownBy(archiver::catchUp).hasMessageContaining("lacks the true text");
        assertThat(archiver.held().pages()).isZero();
    }
}

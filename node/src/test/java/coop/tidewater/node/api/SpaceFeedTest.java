package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Post;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Whoever follows a space must come to what a new reader of it sees. */
class SpaceFeedTest extends WithAnArchive {
    private static final long GARDEN = 1;
    private static final Pattern ENTRY = Pattern.compile("data: \\{\"position\":(\\d+),.*");

    @Test
    void aSpacesFeedHasTheErasuresOfItsOwnPosts() throws IOException {
        start(new ScriptedNode());
        perform(new Operation.CreateSpace("garden", true));
        long posted = perform(Operation.Publish.of(GARDEN, textOf(1)));
        // The rules need no proof for a post on the open page, and so take a false one.
        var ofTheSquare = new Operation.Erase.Authorship(
                new Post(ScriptedNode.SQUARE, 0, 0, Post.NONE, Hash.ZERO),
                Collections.nCopies(Post.PAGE_LEVELS, Hash.ZERO));
        long inTheGarden = perform(new Operation.Erase(1, Optional.of(ofTheSquare)));
        long inTheSquare = perform(new Operation.Erase(0));

        assertThat(feedOf(GARDEN, posted)).containsExactly(inTheGarden);
        assertThat(feedOf(ScriptedNode.SQUARE, posted)).containsExactly(inTheSquare);
    }

    @Test
    void aDroppedPostsErasureIsInNoOtherSpacesFeedUnlessItsProofIsFalse() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        perform(new Operation.CreateSpace("garden", true));
        var ofTheGarden = new Operation.Erase.Authorship(
                new Post(GARDEN, 0, 0, Post.NONE, Hash.ZERO), Collections.nCopies(Post.PAGE_LEVELS, Hash.ZERO));
        long unproved = perform(new Operation.Erase(0, Optional.of(ofTheGarden)));
        postPages(2, Post.NONE);
        attestAndDrop(caughtUp());
        long proved = perform(client.erasureOf(7).join());

        assertThat(feedOf(GARDEN, proved - 1)).isEmpty();
        assertThat(feedOf(ScriptedNode.SQUARE, unproved - 1)).contains(unproved, proved);
    }

    @Test
    void andOfThoseThatTheNodeHasDropped() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        postPages(2, Post.NONE);
        attestAndDrop(caughtUp());
        long erased = perform(client.erasureOf(7).join());

        assertThat(feedOf(ScriptedNode.SQUARE, erased - 1)).containsExactly(erased);
    }

    @Test
    void butNotThatOfADroppedSealedReference() throws IOException {
        start(ScriptedNode.keepingLittle());
        listTheArchive();
        perform(new SealedTransfer(
                1, Opening.of("Clinic").commitment(), List.of(), Operation.Publish.of(Post.mailboxOf(1), textOf(1))));
        postPages(2, Post.NONE);
        attestAndDrop(caughtUp());
        long erased = perform(client.erasureOf(1).join());

        assertThat(feedOf(ScriptedNode.SQUARE, erased - 1)).isEmpty();
    }

    private long perform(Operation operation) {
        Receipt receipt = node.order(List.of(node.sign(0, operation))).receipt(0);
        assertThat(receipt.inclusion().outcome().succeeded()).isTrue();
        return receipt.position();
    }

    /** A new post marks the end. */
    private List<Long> feedOf(long space, long after) throws IOException {
        long end = perform(Operation.Publish.of(space, textOf(0)));
        var positions = new ArrayList<Long>();
        try (RawClient follower = RawClient.from(0, 0, node.api.address())) {
            assertThat(follower.get("/v1/feed?after=" + after + "&space=" + space)
                            .status())
                    .isEqualTo(200);
            while (!positions.contains(end)) {
                Matcher entry = ENTRY.matcher(follower.line().strip());
                if (entry.matches()) {
                    positions.add(Long.valueOf(entry.group(1)));
                }
            }
        }
        return positions.subList(0, positions.size() - 1);
    }
}

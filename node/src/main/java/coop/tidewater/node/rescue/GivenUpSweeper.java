package coop.tidewater.node.rescue;

import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.Node;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Space;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Takes a text out of the {@link GivenUpBlocks} once it has been posted again, and is in the network's ledger. Only there can it be
 * erased, and until it is there the file may be its last copy.
 */
public final class GivenUpSweeper implements Runnable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final Path file;
    private final Ledger ledger;
    private final ArchiveSource archives;
    private final Supplier<NodeStatus> status;

    /** The bodies' hashes, by that of their text. A rescue makes the post's action expire, and a new one has another salt. */
    private final Map<Hash, List<Hash>> heldBodies = new HashMap<>();

    /** For a post that has the very same body, and may be erased already. */
    private final Map<Hash, Hash> textsByBody = new HashMap<>();

    private final Set<Hash> postedAgain = new HashSet<>();
    private final Map<Long, Long> newestSeenBySpace = new HashMap<>();
    private boolean hasRead;
    private boolean isFailing;

    private GivenUpSweeper(Path file, Ledger ledger, ArchiveSource archives, Supplier<NodeStatus> status) {
        this.file = file;
        this.ledger = ledger;
        this.archives = archives;
        this.status = status;
    }

    /** One for each file, all for one thread. No file is added while the node runs. */
    public static List<GivenUpSweeper> of(
            Path folder, Ledger ledger, ArchiveSource archives, Supplier<NodeStatus> status) throws IOException {
        Files.deleteIfExists(GivenUpBlocks.draftIn(folder));
        return GivenUpBlocks.filesIn(folder).stream()
                .map(file -> new GivenUpSweeper(file, ledger, archives, status))
                .toList();
    }

    @Override
    public void run() {
        // Until it serves, its ledger may still be the one that was given up.
        if (status.get().phase() != NodeStatus.Phase.SERVING || !Files.exists(file)) {
            return;
        }
        try {
            if (!hasRead) {
                read();
            }
            newestSeenBySpace.replaceAll(this::lookThrough);
            if (!postedAgain.isEmpty()) {
                rewrite();
            }
            isFailing = false;
        } catch (NotHeldException beingFetched) {
            // The next sweep looks again.
        } catch (IOException | RuntimeException e) {
            if (!isFailing) {
                LOG.log(WARNING, "cannot take texts that may be erased out of " + file + ", and keeps trying: " + e);
            }
            isFailing = true;
        }
    }

    private void read() throws IOException {
        var numbers = new LongSummaryStatistics();
        var spaces = new HashSet<Long>();
        try (InputStream in = Files.newInputStream(file)) {
            GivenUpBlocks.open(in, ledger.genesis().hash()).blocks().forEach(block -> {
                block.postBodies().forEach((hash, body) -> hold(hash, body));
                block.postsWithTexts().forEach(post -> spaces.add(post.space()));
                for (BlockBody.Entry entry : block.decodedBody().entries()) {
                    GivenUpBlock.postIn(entry)
                            .ifPresent(_ ->
                                    numbers.accept(entry.outcome().created().orElseThrow()));
                }
            });
        }
        // Both histories have the same posts below the first that was given up.
        spaces.forEach(space -> newestSeenBySpace.put(space, numbers.getMin() - 1));
        hasRead = true;
    }

    private void hold(Hash bodyHash, byte[] body) {
        Hash text = Hash.of(Arrays.copyOfRange(body, Post.SALT_BYTES, body.length));
        textsByBody.put(bodyHash, text);
        heldBodies.computeIfAbsent(text, _ -> new ArrayList<>()).add(bodyHash);
    }

    /** Follows the space's posts back to the newest that was seen, and gives the newest that now is. */
    private long lookThrough(long space, long newestSeen) {
        long newest = ledger.space(space).map(Space::newestPost).orElse(Post.NONE);
        for (long number = newest; number > newestSeen && !heldBodies.isEmpty(); ) {
            var query = new Query.OfPost(number);
            WholePost found = ledger.read(query, archives).open(query).orElseThrow();
            Hash text = textsByBody.getOrDefault(found.post().bodyHash(), Hash.of(found.text()));
            postedAgain.addAll(Objects.requireNonNullElse(heldBodies.remove(text), List.of()));
            number = found.post().previous();
        }
        return Math.max(newest, newestSeen);
    }

    private void rewrite() throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            GivenUpBlocks.Contents old = GivenUpBlocks.open(in, ledger.genesis().hash());
            GivenUpBlocks.write(
                    new GivenUpBlocks.Contents(
                            old.lineage(), old.blocks().map(block -> block.withoutTexts(postedAgain))),
                    file);
        }
        postedAgain.clear();
    }
}

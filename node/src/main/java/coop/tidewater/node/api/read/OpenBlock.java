package coop.tidewater.node.api.read;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.SpaceLink;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A certified block's positions. Nothing is hashed or sorted until it is needed. Any thread may use it. */
public final class OpenBlock {
    /** No space will ever have so high a number, and a subject must leave room for an index beside it. */
    private static final long MAX_SUBJECT = 1 << 29;

    /** The erasures of posts whose records this node neither holds nor can confirm. Every space's feed has them, so that none misses its own. */
    private static final long UNKNOWN_SPACE = -1;

    private final Block block;
    private final Ledger ledger;
    private final List<BlockBody.Leaf> leaves;
    private @Nullable MerkleTree tree;
    /** A subject, with an account's place for its number, in the high half and the index of a leaf about it in the low, sorted. All of the block's followers share it. */
    private long @Nullable [] bySubject;

    /** Of the accounts in there. */
    private Numbering numbering = Numbering.UNRESCUED;

    /** The positions of the erasures that name no space, as none did before version 4, by subject. Each costs a read of the disk, so only a space's follower has them looked up. */
    private @Nullable Map<Long, List<Long>> erasures;

    private OpenBlock(Block block, Ledger ledger) {
        this.ledger = ledger;
        this.block = block;
        this.leaves = BlockBody.of(block).leaves();
    }

    /** @throws ArchivedException if neither this node nor an archive gives the block */
    public static OpenBlock at(long position, Ledger ledger, ArchiveSource archives) {
        return new OpenBlock(
                ledger.blockAt(position, archives)
                        .orElseThrow(() -> new ArchivedException("a snapshot took this node past position " + position
                                + ", which is not released yet; ask another node")),
                ledger);
    }

    /** What a feed can follow. */
    public static long accountAsSubject(long account) {
        return 2 * Math.min(account, Numbering.LIMIT);
    }

    public static long spaceAsSubject(long space) {
        return 2 * Math.min(space, MAX_SUBJECT) + 1;
    }

    public static Audience audienceOf(long subject) {
        return subject % 2 == 0 ? new Audience.Readers(subject / 2) : new Audience.InSpace(subject / 2);
    }

    public CertifiedHeader certified() {
        return block.certified();
    }

    public BlockHeader header() {
        return block.header();
    }

    /** The positions above that one which are about any of these subjects, in order; or all of them, if there is none. */
    public LongStream positionsAfter(long position, long[] subjects) {
        LongStream all = subjects.length == 0
                ? LongStream.rangeClosed(header().firstPosition(), header().position())
                : LongStream.concat(Arrays.stream(subjects).flatMap(this::positionsAbout), erasuresIn(subjects))
                        .sorted()
                        .distinct();
        return all.dropWhile(earlier -> earlier <= position);
    }

    private synchronized LongStream positionsAbout(long subject) {
        if (bySubject == null) {
            bySubject = sortedBySubject();
        }
        long sought = subject % 2 == 1 ? subject : 2 * Math.min(numbering.find(subject / 2), Numbering.PLACES);
        int found = Arrays.binarySearch(bySubject, sought << Integer.SIZE);
        return Arrays.stream(bySubject, found < 0 ? -found - 1 : found, bySubject.length)
                .takeWhile(key -> key >>> Integer.SIZE == sought)
                .map(key -> header().firstPosition() + (int) key);
    }

    private LongStream erasuresIn(long[] subjects) {
        long[] spaces =
                Arrays.stream(subjects).filter(subject -> subject % 2 == 1).toArray();
        return spaces.length == 0
                ? LongStream.empty()
                : LongStream.concat(Arrays.stream(spaces), LongStream.of(UNKNOWN_SPACE))
                        .flatMap(space -> erasures().getOrDefault(space, List.of()).stream()
                                .mapToLong(Long::longValue));
    }

    private synchronized Map<Long, List<Long>> erasures() {
        if (erasures == null) {
            var found = new HashMap<Long, List<Long>>();
            for (int index = 0; index < leaves.size(); index++) {
                BlockBody.Leaf leaf = leaves.get(index);
                if (leaf.outcome().succeeded()
                        && leaf.outcome().created().isEmpty()
                        && leaf.transaction() instanceof Action action
                        && action.operation() instanceof Operation.Erase erase) {
                    found.computeIfAbsent(subjectOf(erase), _ -> new ArrayList<>())
                            .add(header().firstPosition() + index);
                }
            }
            erasures = found;
        }
        return erasures;
    }

    /** The record in an erasure's proof must be checked, since the rules do not check a proof that they have no need of. */
    private long subjectOf(Operation.Erase erase) {
        var query = new Query.OfPostRecord(erase.post());
        try {
            return ledger.read(query)
                    .open(query)
                    .map(record -> spaceAsSubject(record.space()))
                    .orElse(UNKNOWN_SPACE);
        } catch (ArchivedException | NotHeldException _) {
            // A sealed reference's record names a payment's two parties, which no space's follower may learn.
            return erase.proof()
                    .filter(proof ->
                            proof.record().space() >= Post.FIRST_MAILBOX || ledger.confirms(erase.post(), proof))
                    .map(proof -> spaceAsSubject(proof.record().space()))
                    .orElse(UNKNOWN_SPACE);
        }
    }

    private long[] sortedBySubject() {
        LongStream.Builder keys = LongStream.builder();
        for (int i = 0; i < leaves.size(); i++) {
            int index = i;
            StatementLine.forEachParty(leaves.get(i), party -> {
                numbering = numbering.including(party);
                keys.add(accountAsSubject(Numbering.placeOf(party)) << Integer.SIZE | index);
            });
            SpaceLink.spaceOf(leaves.get(i))
                    .ifPresent(space -> keys.add(spaceAsSubject(space) << Integer.SIZE | index));
        }
        return keys.build().sorted().toArray();
    }

    public synchronized Response.Entry entry(long position) {
        if (tree == null) {
            tree = MerkleTree.of(leaves.stream().map(BlockBody.Leaf::hash).toList());
        }
        int index = Math.toIntExact(position - header().firstPosition());
        BlockBody.Leaf leaf = leaves.get(index);
        var inclusion = new Inclusion(leaf.transaction().id(), position, leaf.outcome(), tree.path(index));
        return new Response.Entry(leaf.transaction(), new Receipt(inclusion, block.certified()));
    }
}

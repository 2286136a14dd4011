package coop.tidewater.node.api;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A certified block's positions. Nothing is hashed or sorted until it is needed. Any thread may use it. */
final class OpenBlock {
    /** No account or space will ever have so high a number, and a subject must leave room for an index beside it. */
    private static final long MAX_SUBJECT = 1 << 29;

    private final Block block;
    private final List<BlockBody.Leaf> leaves;
    private @Nullable MerkleTree tree;
    /** A subject in the high half and the index of a leaf about it in the low, sorted. All of the block's followers share it. */
    private long @Nullable [] bySubject;

    private OpenBlock(Block block) {
        this.block = block;
        this.leaves = BlockBody.of(block).leaves();
    }

    /** @throws ArchivedException if neither this node nor an archive gives the block */
    static OpenBlock at(long position, Ledger ledger, ArchiveSource archives) {
        return new OpenBlock(ledger.blockAt(position, archives)
                .orElseThrow(() -> new ArchivedException("a snapshot took this node past position " + position
                        + ", which the archives have not attested to yet; ask another node")));
    }

    /** What a feed can follow. */
    static long accountAsSubject(long account) {
        return 2 * Math.min(account, MAX_SUBJECT);
    }

    static long spaceAsSubject(long space) {
        return 2 * Math.min(space, MAX_SUBJECT) + 1;
    }

    CertifiedHeader certified() {
        return block.certified();
    }

    BlockHeader header() {
        return block.header();
    }

    /** The positions above that one which are about any of these subjects, in order; or all of them, if there is none. */
    LongStream positionsAfter(long position, long[] subjects) {
        LongStream all = subjects.length == 0
                ? LongStream.rangeClosed(header().firstPosition(), header().position())
                : Arrays.stream(subjects).flatMap(this::positionsAbout).sorted().distinct();
        return all.dropWhile(earlier -> earlier <= position);
    }

    private synchronized LongStream positionsAbout(long subject) {
        if (bySubject == null) {
            bySubject = sortedBySubject();
        }
        int found = Arrays.binarySearch(bySubject, subject << Integer.SIZE);
        return Arrays.stream(bySubject, found < 0 ? -found - 1 : found, bySubject.length)
                .takeWhile(key -> key >>> Integer.SIZE == subject)
                .map(key -> header().firstPosition() + (int) key);
    }

    private long[] sortedBySubject() {
        LongStream.Builder keys = LongStream.builder();
        for (int i = 0; i < leaves.size(); i++) {
            int index = i;
            StatementLine.forEachParty(
                    leaves.get(i), party -> keys.add(accountAsSubject(party) << Integer.SIZE | index));
            spaceOf(leaves.get(i)).ifPresent(space -> keys.add(spaceAsSubject(space) << Integer.SIZE | index));
        }
        return keys.build().sorted().toArray();
    }

    /** The space that it changed, if any. An erasure names only its post. */
    static OptionalLong spaceOf(BlockBody.Leaf leaf) {
        if (!(leaf.transaction() instanceof Action action) || !leaf.outcome().succeeded()) {
            return OptionalLong.empty();
        }
        return switch (action.operation()) {
            case Operation.CreateSpace _ -> leaf.outcome().created();
            case Operation.Invite invite -> OptionalLong.of(invite.space());
            case Operation.Join join -> OptionalLong.of(join.space());
            case Operation.Leave leave -> OptionalLong.of(leave.space());
            case Operation.SetRole set -> OptionalLong.of(set.space());
            case Operation.Expel expel -> OptionalLong.of(expel.space());
            case Operation.Publish post -> OptionalLong.of(post.space());
            default -> OptionalLong.empty();
        };
    }

    synchronized Response.Entry entry(long position) {
        if (tree == null) {
            tree = MerkleTree.of(leaves.stream().map(BlockBody.Leaf::hash).toList());
        }
        int index = Math.toIntExact(position - header().firstPosition());
        BlockBody.Leaf leaf = leaves.get(index);
        var inclusion = new Inclusion(leaf.transaction().id(), position, leaf.outcome(), tree.path(index));
        return new Response.Entry(leaf.transaction(), new Receipt(inclusion, block.certified()));
    }
}

package coop.tidewater.node.rescue;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.RosterChain;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Inclusion;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The record of the certified blocks that a rescue went on without, with their posts' texts. A late disk may be the only place that has
 * them, so its node writes this before it sets the ledger aside, and never deletes it.
 */
public final class GivenUpBlocks {
    private static final String MAGIC = "commons/given-up/1";

    /** @param text of a post, unless it was erased or had not reached the node */
    public record Entry(Transaction transaction, Receipt receipt, Optional<String> text) {}

    private GivenUpBlocks() {}

    /** Gives the file, which is durable by then. It is named for the newest block, so a repeat replaces it and nothing else. */
    public static Path save(Ledger ledger, long firstHeight, Path folder) throws IOException {
        BlockHeader newest = ledger.certified().header();
        Path file = folder.resolve("given-up-%d-%.8s"
                .formatted(newest.height(), newest.hash(ledger.genesis().hash())));
        try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            var lineage = new Encoder().text(MAGIC);
            ledger.genesis().encode(lineage);
            write(lineage.list(ledger.lineage().changes(), EpochChange::encode), out);
            for (Optional<Block> next = ledger.firstKeptBlock(firstHeight); next.isPresent(); ) {
                Block block = next.get();
                var record = new Encoder();
                block.encode(record);
                BlockBody.of(block).leaves().stream()
                        .filter(leaf -> postIn(leaf).isPresent())
                        .forEach(leaf ->
                                record.bytes(bodyOf(leaf.outcome().created().orElseThrow(), ledger)));
                write(record, out);
                next = ledger.firstKeptBlock(block.header().height() + 1);
            }
            write(new Encoder(), out);
        }
        FolderDisk.syncFolder(file);
        FolderDisk.syncFolder(folder);
        return file;
    }

    private static Optional<Operation.Publish> postIn(BlockBody.Leaf leaf) {
        return leaf.outcome().succeeded()
                        && leaf.transaction() instanceof Action action
                        && action.operation() instanceof Operation.Publish post
                ? Optional.of(post)
                : Optional.empty();
    }

    private static byte[] bodyOf(long post, Ledger ledger) {
        try {
            var query = new Query.OfPost(post);
            return ledger.read(query).open(query).map(WholePost::body).orElse(new byte[0]);
        } catch (NotHeldException | ArchivedException elsewhere) {
            return new byte[0];
        }
    }

    private static void write(Encoder record, DataOutputStream out) throws IOException {
        byte[] bytes = record.toBytes();
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    /** Gives each position once its block has been checked against the network's id. */
    public static void read(InputStream file, Hash network, Consumer<Entry> reader) throws IOException {
        var in = new DataInputStream(new BufferedInputStream(file));
        var head = new Decoder(next(in));
        MalformedException.require(head.text(MAGIC.length()).equals(MAGIC), "it does not begin with " + MAGIC);
        Lineage lineage = new RosterChain(Genesis.decode(head), head.list(Integer.MAX_VALUE, EpochChange::decode))
                .verify(network);
        for (byte[] bytes = next(in); bytes.length > 0; bytes = next(in)) {
            var record = new Decoder(bytes);
            Block block = Block.decode(record);
            UnprovedException.check(
                    lineage.certifies(block), "block " + block.header().height() + " is not as certified");
            BlockBody body = BlockBody.of(block);
            List<BlockBody.Leaf> leaves = body.leaves();
            MerkleTree tree = body.actionsTree();
            for (int index = 0; index < leaves.size(); index++) {
                BlockBody.Leaf leaf = leaves.get(index);
                long position = block.header().position() - leaves.size() + 1 + index;
                var inclusion = new Inclusion(leaf.transaction().id(), position, leaf.outcome(), tree.path(index));
                Optional<String> text = postIn(leaf).flatMap(post -> textOf(post, record.bytes(Integer.MAX_VALUE)));
                reader.accept(new Entry(leaf.transaction(), new Receipt(inclusion, block.certified()), text));
            }
        }
    }

    private static Optional<String> textOf(Operation.Publish post, byte[] body) {
        if (body.length == 0) {
            return Optional.empty();
        }
        UnprovedException.check(Hash.of(body).equals(post.bodyHash()), "a text is not the one that was posted");
        return Optional.of(new String(body, Post.SALT_BYTES, body.length - Post.SALT_BYTES, UTF_8));
    }

    private static byte[] next(DataInputStream in) throws IOException {
        try {
            int length = in.readInt();
            byte[] bytes = in.readNBytes(Math.max(0, length));
            MalformedException.require(bytes.length == length, "it is cut short");
            return bytes;
        } catch (EOFException e) {
            throw new MalformedException("it is cut short");
        }
    }
}

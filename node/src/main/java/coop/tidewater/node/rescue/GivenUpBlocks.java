package coop.tidewater.node.rescue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import coop.tidewater.client.RosterChain;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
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
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The file of the blocks that a rescue went on without, with their posts' texts. A late disk may be the only place that has them, so its
 * node writes this before it takes the network's history ({@link LateDisk}), and never deletes it.
 */
public final class GivenUpBlocks {
    private static final String MAGIC = "commons/given-up/1";
    private static final String PREFIX = "given-up-";

    /** @param text of a post, unless it was erased, had not reached the node, or has been posted again */
    public record Entry(long position, BlockBody.Leaf leaf, boolean isCertified, Optional<String> text) {}

    /** @param blocks are read as they are asked for, since a rescue from a backup may give up millions */
    record Contents(Lineage lineage, Stream<GivenUpBlock> blocks) {}

    private GivenUpBlocks() {}

    /** It is named for the newest block, so a repeat replaces it and nothing else. */
    static Path fileFor(BlockHeader newest, Hash network, Path folder) {
        return folder.resolve(PREFIX + "%d-%.8s".formatted(newest.height(), newest.hash(network)));
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> String.valueOf(file.getFileName()).startsWith(PREFIX))
                    .toList();
        }
    }

    static Path draftIn(Path folder) {
        return folder.resolve("given-up.new");
    }

    /** Durably, and all of it or nothing. */
    static void write(Contents contents, Path file) throws IOException {
        Path folder = file.resolveSibling(".");
        Path draft = draftIn(folder);
        try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
            var head = new Encoder().text(MAGIC);
            contents.lineage.genesis().encode(head);
            write(head.list(contents.lineage.changes(), EpochChange::encode).toBytes(), out);
            for (Iterator<GivenUpBlock> blocks = contents.blocks.iterator(); blocks.hasNext(); ) {
                write(blocks.next().bytes(), out);
            }
            write(new byte[0], out);
        }
        FolderDisk.syncFolder(draft);
        Files.move(draft, file, ATOMIC_MOVE);
        FolderDisk.syncFolder(folder);
    }

    private static void write(byte[] record, DataOutputStream out) throws IOException {
        out.writeInt(record.length);
        out.write(record);
    }

    /** Checks the rosters, and not the blocks. */
    static Contents open(InputStream file, Hash network) {
        var in = new DataInputStream(new BufferedInputStream(file));
        var head = new Decoder(next(in));
        MalformedException.require(head.text(MAGIC.length()).equals(MAGIC), "it does not begin with " + MAGIC);
        var rosters = new RosterChain(Genesis.decode(head), head.list(Integer.MAX_VALUE, EpochChange::decode));
        return new Contents(
                rosters.verify(network),
                Stream.iterate(next(in), record -> record.length > 0, _ -> next(in))
                        .map(GivenUpBlock::of));
    }

    /** Gives each position once its block has been checked against the network's id. */
    public static void read(InputStream file, Hash network, BiConsumer<Entry, Unit> reader) {
        Contents contents = open(file, network);
        contents.blocks.forEachOrdered(block -> {
            block.verify(contents.lineage);
            long position = block.header().firstPosition();
            for (BlockBody.Leaf leaf : block.decodedBody().leaves()) {
                reader.accept(
                        new Entry(position++, leaf, block.certificate().isPresent(), textOf(leaf, block)),
                        contents.lineage.genesis().unit());
            }
        });
    }

    private static Optional<String> textOf(BlockBody.Leaf leaf, GivenUpBlock block) {
        return leaf.transaction() instanceof Action action && action.operation() instanceof Operation.Publish post
                ? Optional.ofNullable(block.postBodies().get(post.bodyHash()))
                        .map(body -> new String(body, Post.SALT_BYTES, body.length - Post.SALT_BYTES, UTF_8))
                : Optional.empty();
    }

    private static byte[] next(DataInputStream in) {
        try {
            int length = in.readInt();
            byte[] bytes = in.readNBytes(Math.max(0, length));
            MalformedException.require(bytes.length == length, "it is cut short");
            return bytes;
        } catch (EOFException e) {
            throw new MalformedException("it is cut short");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

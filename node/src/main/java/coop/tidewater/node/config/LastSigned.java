package coop.tidewater.node.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import coop.tidewater.migrate.V1Event;
import coop.tidewater.node.log.FolderDisk;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The slot of the last event that a node's key has signed, kept in a file beside that key, where a restored data folder does
 * not take it back. It is written after the event log and before anyone sees the event. So a log that ends before it is an old
 * one, and a crash never makes a current one look old. For one thread at a time.
 */
public final class LastSigned {
    /** Overwritten in place and within one sector, so that it takes one write and no change of the file's length. */
    private static final int FILE_BYTES = 256;

    /** @param identity the hash of its epoch's {@link EpochId}. Zeros if that is not known, as in the first version's files */
    private record Place(long epoch, Hash identity, long packedSlot) {
        static final Place NOTHING = new Place(0, Hash.ZERO, -1);

        static Place of(@Nullable Event event) {
            return event == null
                    ? NOTHING
                    : new Place(
                            event.epoch(), event.epochId().hash(), event.ref().packedSlot());
        }

        /** Whether the two are in different epochs of one number. Neither then says anything of the other. */
        boolean isRivalOf(Place other) {
            return epoch == other.epoch && !identity.equals(other.identity) && packedSlot >= 0 && other.packedSlot >= 0;
        }

        boolean isBefore(Place other) {
            return epoch < other.epoch || (epoch == other.epoch && packedSlot < other.packedSlot && !isRivalOf(other));
        }
    }

    /** The first epoch that the key has not given up, and the block before it, once the key has signed that in a rescue. */
    private record Restart(long firstEpoch, Optional<Hash> block) {
        static final Restart NONE = new Restart(0, Optional.empty());
    }

    private final Path file;
    private final PublicKey key;

    /** It is there while the file may itself be an old copy. The file's format has no room for that, and older releases must still read it. */
    private final Path doubt;

    private boolean isInDoubt;

    /** Absent if the file is missing, damaged or of another key. That key may then have signed anything. */
    private @Nullable Place place;

    private Restart restart = Restart.NONE;

    private LastSigned(Path keyFile, PublicKey key) {
        // Named for the key, since a node may still be running on an earlier one when the next is made.
        String name = key.toString().substring(0, 8);
        this.file = keyFile.resolveSibling(name + ".signed");
        this.doubt = keyFile.resolveSibling(name + ".restored.signed");
        this.key = key;
    }

    /** For a key that has just been made. */
    static void begin(Path keyFile, PublicKey key) throws IOException {
        new LastSigned(keyFile, key).write(Place.NOTHING);
    }

    public static LastSigned read(Path keyFile, PublicKey key) throws IOException {
        var record = new LastSigned(keyFile, key);
        record.isInDoubt = FlatFolders.exists(record.doubt);
        byte[] bytes = FlatFolders.exists(record.file) ? Files.readAllBytes(record.file) : new byte[0];
        try {
            var in = new Decoder(bytes);
            long epoch = in.varint();
            long packedSlot = in.varint() - 1;
            var restart = new Restart(in.varint(), in.flag() ? Optional.of(Hash.decode(in)) : Optional.empty());
            PublicKey.decode(in);
            // Without an identity the checksum comes next.
            for (Hash identity : List.of(Hash.decode(in), Hash.ZERO)) {
                var found = new Place(epoch, identity, packedSlot);
                if (Arrays.equals(bytes, record.encode(found, restart))) {
                    record.place = found;
                    record.restart = restart;
                }
            }
        } catch (MalformedException damaged) {
            // It stays unknown.
        }
        return record;
    }

    public Path file() {
        return file;
    }

    /** Whether the file says that the key has signed no event. */
    public boolean isNew() {
        return Place.NOTHING.equals(place);
    }

    /** Whether a log with this as its newest own event holds all that the key has ever shown to anyone. */
    public boolean isCoveredBy(@Nullable Event logged) {
        return place != null
                && !isInDoubt
                && !Place.of(logged).isBefore(place)
                && !Place.of(logged).isRivalOf(place);
    }

    /** The whole machine may have been put back. No log is taken for current until the key signs again, whatever data folder comes next. */
    public void doubt() throws IOException {
        try (var channel = FileChannel.open(doubt, CREATE, WRITE)) {
            channel.force(true);
        } catch (IOException e) {
            throw SetupException.cannot("note the rollback in " + doubt, e);
        }
        syncFolder();
        isInDoubt = true;
    }

    public boolean isInDoubt() {
        return isInDoubt;
    }

    /** For whoever declares the data folder new. */
    public void endDoubt() throws IOException {
        if (isInDoubt) {
            Files.deleteIfExists(doubt);
            syncFolder();
            isInDoubt = false;
        }
    }

    private void syncFolder() throws IOException {
        FolderDisk.syncFolder(file.toAbsolutePath().resolveSibling("."));
    }

    /** Whether the file names that event's slot, or a later one. */
    public boolean reaches(Event own) {
        return place != null && !place.isBefore(Place.of(own));
    }

    /** As {@link #isCoveredBy}, for a log of version 1. */
    public boolean isCoveredInVersion1By(V1Event logged) {
        return place != null
                && !isInDoubt
                && !new Place(logged.epoch(), Hash.ZERO, logged.packedSlot()).isBefore(place)
                && place.identity.equals(Hash.ZERO);
    }

    /** A crash may have come between the log and this file. The node is about to show that event, so it must count. */
    public void catchUpWith(@Nullable Event logged) throws IOException {
        if (place != null && place.isBefore(Place.of(logged))) {
            write(Place.of(logged));
        }
    }

    /** The guard never allows this while fewer than a third are faulty. Beyond that bound, a halt is better than a fork. */
    public void requireNew(Event own) {
        if (place != null
                && place.identity.equals(own.epochId().hash())
                && place.epoch == own.epoch()
                && !place.isBefore(Place.of(own))) {
            throw new IllegalStateException(
                    "this node was about to show " + own + ", but " + file + " says that it has signed later");
        }
    }

    /** The event is in the log, which is synced, and nobody has seen it yet. A restored node may sign in an earlier epoch than its last. */
    public void advanceTo(Event own) throws IOException {
        if (place == null || place.isBefore(Place.of(own)) || place.isRivalOf(Place.of(own))) {
            write(Place.of(own));
        }
        endDoubt();
    }

    /** A rescue has given up the node's epochs from this one on. No log covers what is left of the record, until the key signs again. */
    public void abandonFrom(long epoch) throws IOException {
        if (hasRunIn(epoch)) {
            write(new Place(epoch, Hash.ZERO, 0));
        }
    }

    /** The key signs neither events nor blocks of any earlier epoch. */
    public long firstEpoch() {
        return restart.firstEpoch;
    }

    public boolean hasSignedARestartInto(long epoch) {
        return restart.firstEpoch == epoch && restart.block.isPresent();
    }

    public boolean hasSignedRestart(Hash block) {
        return restart.block.equals(Optional.of(block));
    }

    /** Whether the file says that the key has signed an event of that epoch, or of a later one. */
    public boolean hasRunIn(long epoch) {
        return place != null && place.epoch >= epoch;
    }

    /** Whether the file names the key's last event, and that is of an earlier epoch. After a lock it names none. */
    public boolean hasStoppedBefore(long epoch) {
        return place != null && !isInDoubt && !isNew() && place.epoch < epoch;
    }

    /** To be called before the node locks that restart. It gives up all earlier epochs, so whatever it has signed in those no longer matters. */
    public void prepareRestartAt(long firstEpoch, Hash block) throws IOException {
        requireMayRestartAt(firstEpoch, block);
        if (restart.firstEpoch < firstEpoch) {
            restart = new Restart(firstEpoch, Optional.empty());
            write(Place.NOTHING);
        }
    }

    /** To be called before the key signs a restart. */
    public void restartAt(long firstEpoch, Hash block) throws IOException {
        requireMayRestartAt(firstEpoch, block);
        restart = new Restart(firstEpoch, Optional.of(block));
        write(Place.NOTHING);
    }

    /** @throws SetupException if it has signed in that epoch or a later one, or another restart */
    public void requireMayRestartAt(long firstEpoch, Hash block) {
        if (place != null && place.epoch >= firstEpoch) {
            throw new SetupException("this node has already run in epoch " + place.epoch
                    + ", so that restart is out of date. Get the offer of a node whose ledger has reached that epoch."
                    + " Only if no disk is left that has, put " + file
                    + " aside, which gives up all that the network did there");
        }
        if (restart.firstEpoch > firstEpoch) {
            throw new SetupException("this node has given up epoch " + (restart.firstEpoch - 1)
                    + " too, so that restart is out of date");
        }
        if (hasSignedARestartInto(firstEpoch) && !hasSignedRestart(block)) {
            throw new SetupException(
                    "this node has signed another restart, and signs only once. Have it make the plan, which will be of that one");
        }
    }

    private void write(Place next) throws IOException {
        try (var channel = FileChannel.open(file, CREATE, WRITE)) {
            for (var rest = ByteBuffer.wrap(encode(next, restart)); rest.hasRemaining(); ) {
                channel.write(rest);
            }
            channel.truncate(FILE_BYTES).force(false);
        }
        if (place == null) {
            syncFolder();
        }
        place = next;
    }

    private byte[] encode(Place signed, Restart last) {
        var out = new Encoder(FILE_BYTES).varint(signed.epoch).varint(signed.packedSlot + 1);
        out.varint(last.firstEpoch).flag(last.block.isPresent());
        last.block.ifPresent(block -> block.encode(out));
        key.encode(out);
        if (!signed.identity.equals(Hash.ZERO)) {
            signed.identity.encode(out);
        }
        Hash.of(out).encode(out);
        return Arrays.copyOf(out.toBytes(), FILE_BYTES);
    }
}

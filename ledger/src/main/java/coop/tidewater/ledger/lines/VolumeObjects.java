package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveStore;
import coop.tidewater.ledger.archive.UnreadableException;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Writes a volume's objects, and last a list of their hashes, by which the archive finds out later that one is lost or damaged. */
final class VolumeObjects {
    private record Listed(String name, Hash hash) {}

    private final ArchiveStore store;
    private final LineCatalogue.Volume volume;
    private final List<Listed> written = new ArrayList<>();

    VolumeObjects(ArchiveStore store, LineCatalogue.Volume volume) {
        this.store = store;
        this.volume = volume;
    }

    LineCatalogue.Volume volume() {
        return volume;
    }

    void put(String name, byte[] bytes) {
        store.put(name, bytes);
        written.add(new Listed(name, Hash.of(bytes)));
    }

    /** Reads all of them back. */
    void finish() {
        store.put(
                listName(volume),
                new Encoder()
                        .list(written, (object, out) -> object.hash.encode(out.text(object.name)))
                        .toBytes());
        UnprovedException.check(areIntact(), "the lines were not read back as they were written");
    }

    /** It throws only if the store cannot be read. */
    boolean areIntact() {
        return areIntact(store, volume);
    }

    static boolean areIntact(ArchiveReader archive, LineCatalogue.Volume volume) {
        List<Listed> objects = listed(archive, volume);
        return !objects.isEmpty()
                && objects.stream()
                        .allMatch(object -> hashOf(archive, object.name).equals(object.hash));
    }

    /** A part, or the proofs, may be longer than what is read at once. */
    private static Hash hashOf(ArchiveReader archive, String name) {
        MessageDigest digest = Hash.newDigest();
        int most = ArchiveReader.MAX_WHOLE_BYTES;
        for (long offset = 0; ; offset += most) {
            byte[] piece = archive.range(name, offset, most).orElse(new byte[0]);
            digest.update(piece);
            if (piece.length < most) {
                return Hash.fromBytes(digest.digest());
            }
        }
    }

    /** It is not intact any more, but can still be read. */
    void spoil() {
        store.delete(listName(volume));
    }

    void delete() {
        try {
            listed(store, volume).forEach(object -> store.delete(object.name));
        } catch (UnreadableException namesNothing) {
            // Its objects stay, as they do if the list is damaged. They only take room.
        }
        store.delete(listName(volume));
    }

    /** A list that is damaged names nothing, and above all nothing outside its volume. */
    private static List<Listed> listed(ArchiveReader archive, LineCatalogue.Volume volume) {
        try {
            List<Listed> objects = archive.get(listName(volume))
                    .map(bytes -> Decoder.whole(
                            bytes, in -> in.list(1 << 20, one -> new Listed(one.text(100), Hash.decode(one)))))
                    .orElse(List.of());
            String form = Pattern.quote(volume.name("")) + "[a-z0-9-]+";
            return objects.stream().allMatch(object -> object.name.matches(form)) ? objects : List.of();
        } catch (MalformedException e) {
            return List.of();
        }
    }

    private static String listName(LineCatalogue.Volume volume) {
        return volume.name("hashes");
    }
}

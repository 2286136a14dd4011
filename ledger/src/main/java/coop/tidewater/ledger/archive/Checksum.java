package coop.tidewater.ledger.archive;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Optional;

/** For the few objects of an archive that no certificate covers. It finds damage, and not lies. */
public final class Checksum {
    private Checksum() {}

    public static byte[] added(byte[] content) {
        return new Encoder().raw(Hash.of(content).bytes()).raw(content).toBytes();
    }

    /** @throws MalformedException if the object is damaged */
    public static byte[] removed(byte[] object) {
        Hash sum = Hash.decode(new Decoder(object));
        byte[] content = Arrays.copyOfRange(object, Hash.BYTES, object.length);
        MalformedException.require(Hash.of(content).equals(sum), "its checksum is wrong");
        return content;
    }

    /** Empty if the object is missing or damaged. It throws if it cannot be read. */
    public static Optional<byte[]> read(ArchiveReader archive, String name) {
        try {
            return archive.get(name).map(Checksum::removed);
        } catch (MalformedException damaged) {
            return Optional.empty();
        }
    }
}

package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.Checksum;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.Map;

/**
 * The accounts' chains at the end of a gap, as the nodes gave them. They are kept beside the volume that first needed them: once the nodes
 * have dropped its lines, nothing else could tell from where to write it again.
 */
final class Bridges {
    record Key(long gapEnd, long account) {}

    private Bridges() {}

    static void append(Key key, LineChain chain, Encoder out) {
        chain.encode(out.varint(key.gapEnd).varint(key.account));
    }

    static void save(Encoder bridges, VolumeObjects objects) {
        if (bridges.size() > 0) {
            objects.put(nameOf(objects.volume()), Checksum.added(bridges.toBytes()));
        }
    }

    /** End to end. None if they are damaged: the volume's own lines then give them, through the nodes. */
    static byte[] bytesOf(ArchiveReader archive, LineCatalogue.Volume volume) {
        return volume.gapEnd() == 0
                ? new byte[0]
                : Checksum.read(archive, nameOf(volume)).orElse(new byte[0]);
    }

    static Map<Key, LineChain> read(ArchiveReader archive, LineCatalogue.Volume volume) {
        var chains = new HashMap<Key, LineChain>();
        for (var in = new Decoder(bytesOf(archive, volume)); in.remaining() > 0; ) {
            chains.put(new Key(in.varint(), in.varint()), LineChain.decode(in));
        }
        return chains;
    }

    private static String nameOf(LineCatalogue.Volume volume) {
        return volume.name("bridges");
    }
}

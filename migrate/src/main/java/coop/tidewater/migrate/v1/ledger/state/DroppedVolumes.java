package coop.tidewater.migrate.v1.ledger.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The roots of the volumes of posts that a node has dropped, end to end in groups. The posts' tree need hold only the root of each full
 * group. It never changes, so every snapshot's manifest can share it.
 */
record DroppedVolumes(List<byte[]> groups, int size) {
    static final int GROUP_LEVEL = 6;
    static final DroppedVolumes NONE = new DroppedVolumes(List.of(), 0);

    private static final int GROUP_VOLUMES = 1 << GROUP_LEVEL;

    DroppedVolumes with(List<Hash> more) {
        var longer = new ArrayList<>(groups);
        var last = new Encoder().raw(size % GROUP_VOLUMES > 0 ? longer.removeLast() : new byte[0]);
        for (Hash root : more) {
            root.encode(last);
            if (last.size() == GROUP_VOLUMES * Hash.BYTES) {
                longer.add(last.toBytes());
                last = new Encoder();
            }
        }
        if (last.size() > 0) {
            longer.add(last.toBytes());
        }
        return new DroppedVolumes(List.copyOf(longer), size + more.size());
    }

    Hash root(long volume) {
        byte[] group = groups.get((int) (volume / GROUP_VOLUMES));
        return Hash.decode(new Decoder(group, (int) (volume % GROUP_VOLUMES) * Hash.BYTES, Hash.BYTES));
    }

    int fullGroups() {
        return size / GROUP_VOLUMES;
    }
}

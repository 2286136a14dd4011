package coop.tidewater.replica.dag;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.KeyOmission;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The items that have gone ahead of this node's next event, and who has them all. A round ends when its last event has come, and
 * meanwhile the links are idle. What crosses them then need not be waited for in the next round.
 */
final class Instalments {
    private final Hash network;
    private final List<Item> sent = new ArrayList<>();
    private final BitSet holders = new BitSet();

    Instalments(Hash network) {
        this.network = network;
    }

    /** Those of the peers that are to get the next instalment. Whoever misses one gets no more. */
    int[] narrowTo(int[] peers) {
        int[] next = Arrays.stream(peers)
                .filter(peer -> sent.isEmpty() || holders.get(peer))
                .toArray();
        holders.clear();
        Arrays.stream(next).forEach(holders::set);
        return next;
    }

    Message.Instalment next(List<Item> items, KeyOmission omission) {
        var instalment = new Message.Instalment(sent.size(), omission.appliedTo(items, network));
        sent.addAll(items);
        return instalment;
    }

    /** The peer has a new link. */
    void forget(int peer) {
        holders.clear(peer);
    }

    record Rest(CompactEvent event, BitSet holders) {}

    /** Empty unless the event begins with all that was sent. The next instalment is of the event after it. */
    Optional<Rest> takeRestOf(CompactEvent event, KeyOmission omission) {
        List<Item> items = sent.isEmpty() ? List.of() : event.payload().items();
        int ahead = sent.size();
        boolean continues = ahead > 0 && ahead <= items.size() && sent.equals(items.subList(0, ahead));
        sent.clear();
        return continues
                ? Optional.of(new Rest(
                        event.after(ahead, omission.appliedTo(items.subList(ahead, items.size()), network)),
                        (BitSet) holders.clone()))
                : Optional.empty();
    }
}

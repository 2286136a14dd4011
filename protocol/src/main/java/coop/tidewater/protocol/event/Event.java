package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A signed piece of gossip: what its creator had heard (the parents: its own previous event first, if any, then the
 * others by creator), and the items that it wants ordered. Events with the same {@link #ref()} are the same event.
 */
public record Event(EventRef ref, EventHeader header, Signature signature, List<EventRef> parents, Payload payload) {
    private static final ThreadLocal<Encoder> SCRATCH = ThreadLocal.withInitial(Encoder::new);

    /** Makes an event without a ticket, as nearly all are. */
    public static Event create(
            Hash network,
            EpochId epoch,
            Slot slot,
            List<EventRef> parents,
            long timeMillis,
            Payload payload,
            Function<Hash, Signature> sign) {
        return create(network, epoch, slot, parents, timeMillis, Optional.empty(), payload, sign);
    }

    /** Makes an event; {@code sign} is given its hash. */
    public static Event create(
            Hash network,
            EpochId epoch,
            Slot slot,
            List<EventRef> parents,
            long timeMillis,
            Optional<DrawTicket> ticket,
            Payload payload,
            Function<Hash, Signature> sign) {
        var header = new EventHeader(epoch, slot, hashOf(parents), timeMillis, ticket, payload.hash());
        Hash hash = header.hash(network);
        return new Event(new EventRef(slot, hash), header, sign.apply(hash), List.copyOf(parents), payload);
    }

    public static Hash hashOf(List<EventRef> parents) {
        return hashOf(slotsOf(parents), fingerprintOf(parents));
    }

    /** Made in two steps, so that a signature vouches for the parents' slots before their hashes are known. */
    public static Hash hashOf(long[] parentSlots, Hash fingerprint) {
        return hashOf(parentSlots, parentSlots.length, fingerprint);
    }

    /** With so many first slots. */
    public static Hash hashOf(long[] parentSlots, int count, Hash fingerprint) {
        Encoder out = SCRATCH.get().clear();
        out.skip(count * Long.BYTES);
        ByteBuffer.wrap(out.buffer()).asLongBuffer().put(parentSlots, 0, count);
        fingerprint.encode(out);
        return Hash.of(out);
    }

    public static long[] slotsOf(List<EventRef> parents) {
        var slots = new long[parents.size()];
        for (int i = 0; i < slots.length; i++) {
            slots[i] = parents.get(i).packedSlot();
        }
        return slots;
    }

    /** One hash over all the parents' hashes. */
    public static Hash fingerprintOf(List<EventRef> parents) {
        return fingerprintOf(parents.toArray(EventRef[]::new));
    }

    public static Hash fingerprintOf(EventRef[] parents) {
        Encoder out = SCRATCH.get().clear();
        out.skip(parents.length * Hash.BYTES);
        byte[] hashes = out.buffer();
        for (int i = 0; i < parents.length; i++) {
            parents[i].hash().copyTo(hashes, i * Hash.BYTES);
        }
        return Hash.of(out);
    }

    /** Reads the long form, in which every parent is spelled out. */
    public static Event decode(Decoder in, Hash network) {
        EpochId epoch = EpochId.decode(in);
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Optional<DrawTicket> ticket = DrawTicket.decodeOptional(in);
        Signature signature = Signature.decode(in);
        List<EventRef> parents = in.list(Slot.MAX_CREATOR + 1, EventRef::decode);
        return create(network, epoch, slot, parents, timeMillis, ticket, Payload.decode(in), hash -> signature);
    }

    public void encode(Encoder out) {
        epochId().encode(out);
        slot().encode(out);
        DrawTicket.encodeOptional(ticket(), out.varint(timeMillis()));
        signature.encode(out);
        payload.encode(out.list(parents, EventRef::encode));
    }

    public long epoch() {
        return epochId().number();
    }

    public EpochId epochId() {
        return header.epoch();
    }

    public Slot slot() {
        return header.slot();
    }

    public int creator() {
        return ref.creator();
    }

    public long round() {
        return ref.round();
    }

    public long timeMillis() {
        return header.timeMillis();
    }

    public Optional<DrawTicket> ticket() {
        return header.ticket();
    }

    public Hash hash() {
        return ref.hash();
    }

    public SignedHeader signedHeader() {
        return new SignedHeader(header, signature);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Event event && ref.equals(event.ref);
    }

    @Override
    public int hashCode() {
        return ref.hashCode();
    }

    @Override
    public String toString() {
        return ref.toString();
    }
}

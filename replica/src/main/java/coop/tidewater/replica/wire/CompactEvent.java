package coop.tidewater.replica.wire;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Layer;
import coop.tidewater.hashgraph.LayeredParents;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventHeader;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.KeylessPayload;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An event as it travels. A <em>bare</em> one names its parents by slot alone, with one fingerprint over their
 * hashes, and the receiver fills the hashes in from its own graph. A <em>whole</em> one spells them out, for when a
 * fork or pruning defeats that. Either way the signature covers every byte, so a relay can alter nothing.
 */
public final class CompactEvent implements Message {
    private static final ThreadLocal<long[]> SLOTS = ThreadLocal.withInitial(() -> new long[Roster.MAX_SEATS]);

    private final EventRef ref;
    private final SignedHeader signed;
    private final List<Layer> parentLayers;
    private final int parentCount;

    /** The same in their order. Few events are asked for these, so a decoded one has them only from then on. */
    private volatile long @Nullable [] parentSlots;

    /** Of no use in a whole one, which has zeros. */
    private final Hash fingerprint;

    private final Payload payload;
    private final boolean isWhole;

    /** The event, where known. Simulated nodes share one object, and with it the work of completing it. */
    private final @Nullable Event event;

    /** Set, if at all, before this is handed to the replica's thread. */
    private @Nullable PublicKey checkedKey;

    /** Of one that is about to be pushed. */
    private @Nullable KeylessPayload keyless;

    /** By leaving out keys, on its way here or from here. */
    private int savedBytes;

    private CompactEvent(
            EventRef ref,
            SignedHeader signed,
            long @Nullable [] parentSlots,
            List<Layer> parentLayers,
            Hash fingerprint,
            Payload payload,
            boolean isWhole,
            @Nullable Event event) {
        this.ref = ref;
        this.signed = signed;
        this.parentSlots = parentSlots;
        this.parentLayers = parentLayers;
        this.parentCount = parentSlots == null ? SlotCodec.countOf(parentLayers) : parentSlots.length;
        this.fingerprint = fingerprint;
        this.payload = payload;
        this.isWhole = isWhole;
        this.event = event;
    }

    public static CompactEvent bare(Event event) {
        return of(event, false);
    }

    public static CompactEvent whole(Event event) {
        return of(event, true);
    }

    private static CompactEvent of(Event event, boolean isWhole) {
        long[] slots = Event.slotsOf(event.parents());
        Hash fingerprint = isWhole ? Hash.ZERO : Event.fingerprintOf(event.parents());
        return new CompactEvent(
                event.ref(),
                event.signedHeader(),
                slots,
                SlotCodec.layersOf(slots),
                fingerprint,
                event.payload(),
                isWhole,
                event);
    }

    /** A bare event goes so after another of its epoch, if that is shorter. */
    public CompactEvent travellingAs(KeylessPayload shorter) {
        if (shorter.sizeBytes() >= payload.sizeBytes()) {
            return this;
        }
        CompactEvent copy = copy();
        copy.keyless = shorter;
        copy.savedBytes = payload.sizeBytes() - shorter.sizeBytes();
        return copy;
    }

    public boolean omitsKeys() {
        return keyless != null;
    }

    public CompactEvent withKeys() {
        return omitsKeys() ? copy() : this;
    }

    private CompactEvent copy() {
        return new CompactEvent(ref, signed, parentSlots, parentLayers, fingerprint, payload, isWhole, event);
    }

    /** Spares the replica's one thread the check that it would make of each signature, if its key here is the creator's. */
    public static void checkAhead(List<CompactEvent> events, List<PublicKey> keys, Ed25519Verifier verifier) {
        var messages = new SignedMessage[events.size()];
        Arrays.setAll(
                messages,
                i -> new SignedMessage(
                        keys.get(i),
                        events.get(i).ref.hash().bytes(),
                        events.get(i).signed.signature()));
        boolean[] verdicts = verifier.verify(Arrays.asList(messages));
        for (int i = 0; i < verdicts.length; i++) {
            events.get(i).checkedKey = verdicts[i] ? keys.get(i) : null;
        }
    }

    public boolean isKnownToBeSignedBy(PublicKey key) {
        return key.equals(checkedKey);
    }

    public EventRef ref() {
        return ref;
    }

    public SignedHeader signed() {
        return signed;
    }

    public long epoch() {
        return epochId().number();
    }

    public EpochId epochId() {
        return signed.header().epoch();
    }

    public Payload payload() {
        return payload;
    }

    public int parentCount() {
        return parentCount;
    }

    /** From the highest round down. */
    public List<Layer> parentLayers() {
        return parentLayers;
    }

    public long parentSlot(int parent) {
        long[] slots = parentSlots;
        if (slots == null) {
            slots = inOrder(parentLayers, ref.creator(), new long[parentCount]);
            parentSlots = slots;
        }
        return slots[parent];
    }

    /** That of {@link #parentSlot}, without spelling out the slots. */
    public int parentsCreator(int parent) {
        var others = new BitSet();
        parentLayers.forEach(parents -> others.or(parents.creators()));
        int creator = others.get(ref.creator()) ? ref.creator() : others.nextSetBit(0);
        others.clear(creator);
        for (int place = 1; place <= parent; place++) {
            creator = others.nextSetBit(place == 1 ? 0 : creator + 1);
        }
        return creator;
    }

    /** -1 if it has none. */
    public long selfParentRound() {
        for (Layer parents : parentLayers) {
            if (parents.creators().get(ref.creator())) {
                return parents.round();
            }
        }
        return -1;
    }

    @Override
    public long sizeBytes() {
        return sizeBytes(parentCount, payload, isWhole);
    }

    @Override
    public long wireBytes() {
        return sizeBytes() - savedBytes;
    }

    private static long sizeBytes(long parents, Payload payload, boolean isWhole) {
        return PACKET_BYTES + Hash.BYTES + payload.sizeBytes() + parents / 2 + (isWhole ? parents * Hash.BYTES : 0);
    }

    /** Roughly what it takes to keep it, and to keep track of its parents. */
    public long heapBytes() {
        return 2 * sizeBytes(parentCount, Payload.EMPTY, true) + payload.sizeBytes();
    }

    /** The event, if it came whole. */
    public @Nullable Event wholeEvent() {
        return isWhole ? event : null;
    }

    /** The event, if these are the parents that its creator signed. */
    public @Nullable Event complete(EventRef[] parents) {
        if (event != null) {
            return isSame(event.parents(), Arrays.asList(parents)) ? event : null;
        }
        return Event.fingerprintOf(parents).equals(fingerprint)
                ? new Event(ref, signed.header(), signed.signature(), List.of(parents), payload)
                : null;
    }

    /** Its whole form, if these are the hashes that its creator signed. */
    public Optional<CompactEvent> with(List<Hash> parentHashes) {
        var parents = new EventRef[Math.min(parentCount, parentHashes.size())];
        Arrays.setAll(parents, i -> new EventRef(parentSlot(i), parentHashes.get(i)));
        return Optional.ofNullable(parents.length == parentCount ? complete(parents) : null)
                .map(CompactEvent::whole);
    }

    /** The event, if the first that the graph holds in each parent's slot is the one that its creator signed. */
    public Optional<Event> completedFrom(Hashgraph graph) {
        LayeredParents parents = graph.firstsIn(parentLayers, ref.creator());
        if (parents == null) {
            return Optional.empty();
        }
        if (event != null) {
            return isSame(event.parents(), parents) ? Optional.of(event) : Optional.empty();
        }
        return graph.fingerprintOf(parents).equals(fingerprint)
                ? Optional.of(new Event(ref, signed.header(), signed.signature(), parents, payload))
                : Optional.empty();
    }

    /** Its parents' slots, from the graph's floor up, that hold no event yet. They are in the parents' order. */
    public long[] slotsAbsentFrom(Hashgraph graph) {
        var absent = new ArrayList<Layer>(parentLayers.size());
        for (Layer parents : parentLayers) {
            if (parents.round() >= graph.floor()) {
                absent.add(graph.emptySlotsOf(parents));
            }
        }
        return inOrder(absent, ref.creator(), new long[SlotCodec.countOf(absent)]);
    }

    @SuppressWarnings("ReferenceEquality") // Only a short cut before equals.
    private static boolean isSame(List<EventRef> these, List<EventRef> those) {
        if (these.size() != those.size()) {
            return false;
        }
        int place = 0;
        for (EventRef other : those) {
            EventRef parent = these.get(place++);
            if (parent != other && !parent.equals(other)) {
                return false;
            }
        }
        return true;
    }

    /** For a link whose last event was of the same epoch. A bare event then leaves that out, and perhaps keys. */
    public void encodeInTheSameEpoch(Encoder out) {
        MessageCodec.encodeInTheSameEpoch(this, out);
    }

    /** All but the epoch. */
    void encodeFields(Encoder out, boolean mayOmitKeys) {
        EventHeader header = signed.header();
        header.slot().encode(out);
        DrawTicket.encodeOptional(header.ticket(), out.varint(header.timeMillis()));
        signed.signature().encode(out);
        if (mayOmitKeys && keyless != null) {
            keyless.encode(out);
        } else {
            payload.encode(out);
        }
        SlotCodec.encode(parentLayers, ref.round(), out);
        Event whole = wholeEvent();
        if (whole == null) {
            fingerprint.encode(out);
        } else {
            whole.parents().forEach(parent -> parent.hash().encode(out));
        }
    }

    /** @param keys only if its payload leaves some out */
    static CompactEvent decode(Decoder in, Hash network, EpochId epoch, boolean isWhole, @Nullable KeyBook keys) {
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Optional<DrawTicket> ticket = DrawTicket.decodeOptional(in);
        Signature signature = Signature.decode(in);
        int payloadAt = in.position();
        Payload payload = keys == null ? Payload.decode(in) : KeylessPayload.restore(in, network, keys);
        int savedBytes = Math.max(0, payload.sizeBytes() - (in.position() - payloadAt));
        List<Layer> layers = SlotCodec.decodeLayers(in, slot.round());
        long[] slots = inOrder(layers, slot.creator(), SLOTS.get());
        int count = SlotCodec.countOf(layers);
        if (isWhole) {
            List<EventRef> parents = Arrays.stream(slots, 0, count)
                    .mapToObj(parent -> new EventRef(parent, Hash.decode(in)))
                    .toList();
            return whole(Event.create(network, epoch, slot, parents, timeMillis, ticket, payload, hash -> signature));
        }
        Hash fingerprint = Hash.decode(in);
        var header = new EventHeader(
                epoch, slot, Event.hashOf(slots, count, fingerprint), timeMillis, ticket, payload.hash());
        var ref = new EventRef(slot, header.hash(network));
        var bare = new CompactEvent(
                ref, new SignedHeader(header, signature), null, layers, fingerprint, payload, false, null);
        bare.savedBytes = savedBytes;
        return bare;
    }

    /** The self-parent, and then the others by creator, at the start of that array. */
    private static long[] inOrder(List<Layer> layers, int creator, long[] slots) {
        SlotCodec.spellOut(layers, slots);
        for (int i = 0, count = SlotCodec.countOf(layers); i < count; i++) {
            long slot = slots[i];
            if (Slot.creatorOf(slot) == creator) {
                System.arraycopy(slots, 0, slots, 1, i);
                slots[0] = slot;
                break;
            }
        }
        return slots;
    }

    @Override
    public String toString() {
        return (isWhole ? "whole " : "bare ") + ref;
    }
}

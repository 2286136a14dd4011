package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Excerpt;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Evidence as the first version's blocks and files hold it. Its events name their epoch by number alone. It holds only in an epoch of
 * that version, and no event can carry it any more, so it convicts nobody anew.
 */
public sealed interface Version1Evidence extends Evidence {
    /** An event's header, with its creator's signature. */
    record OldEvent(
            long epoch,
            Slot slot,
            Hash parentsHash,
            long timeMillis,
            Optional<DrawTicket> ticket,
            Hash payloadHash,
            Signature signature) {
        Hash hash(Hash network) {
            var out = new Encoder().text("commons/event/1");
            network.encode(out);
            encodeHeader(out);
            return Hash.of(out);
        }

        OpenSignature by(int creator, Hash network) {
            return new OpenSignature(creator, hash(network), signature);
        }

        static OldEvent decode(Decoder in) {
            return new OldEvent(
                    in.varint(),
                    Slot.decode(in),
                    Hash.decode(in),
                    in.varint(),
                    DrawTicket.decodeOptional(in),
                    Hash.decode(in),
                    Signature.decode(in));
        }

        private void encodeHeader(Encoder out) {
            slot.encode(out.varint(epoch));
            parentsHash.encode(out);
            DrawTicket.encodeOptional(ticket, out.varint(timeMillis));
            payloadHash.encode(out);
        }

        void encode(Encoder out) {
            encodeHeader(out);
            signature.encode(out);
        }
    }

    /**
     * Whether an honest node may have signed all this. A rescue could begin an epoch a second time, with another roster too, and nothing
     * in these events tells the two apart.
     */
    boolean mayBeOfTwoBeginnings();

    private static boolean isFor(Evidence evidence, Committee committee) {
        return committee.roster().version() == Version.FIRST
                && evidence.epoch() == committee.id().number();
    }

    record OldFork(long epoch, int creator, OldEvent one, OldEvent other) implements Version1Evidence {
        /** Less than it takes to stop a node, hold a rescue, and start it again. */
        private static final long NO_RESCUE_MILLIS = 2_000;

        @Override
        public boolean mayBeOfTwoBeginnings() {
            return epoch > 0 && Math.abs(one.timeMillis - other.timeMillis) > NO_RESCUE_MILLIS;
        }

        @Override
        public boolean holds(Committee committee) {
            Hash network = committee.network();
            return isFor(this, committee)
                    && one.epoch == other.epoch
                    && one.slot.equals(other.slot)
                    && !one.hash(network).equals(other.hash(network))
                    && one.by(creator, network).holds(committee.roster())
                    && other.by(creator, network).holds(committee.roster());
        }

        static OldFork decode(Decoder in) {
            MalformedException.require(in.octet() == ForkProof.ITEM_KIND, "not a fork proof");
            return new OldFork(in.varint(), in.varint(Roster.MAX_SEATS), OldEvent.decode(in), OldEvent.decode(in));
        }

        @Override
        public void encode(Encoder out) {
            one.encode(out.octet(1).octet(ForkProof.ITEM_KIND).varint(epoch).varint(creator));
            other.encode(out);
        }
    }

    record OldForgery(OldEvent event, Excerpt excerpt) implements Version1Evidence {
        @Override
        public long epoch() {
            return event.epoch;
        }

        @Override
        public int creator() {
            return event.slot.creator();
        }

        /** Only a proof of a fork is sound under one roster, and forged under another. */
        @Override
        public boolean mayBeOfTwoBeginnings() {
            return epoch() > 0 && !excerpt.wasWholePost() && ForkProof.isOne(excerpt.item());
        }

        /** It errs for the accused: an action of a later form passes here, though the first version could not read it. */
        @Override
        public boolean holds(Committee committee) {
            return holds(committee, _ -> {});
        }

        /** @param oldDecoder of actions, which throws a {@link MalformedException} where the first version did */
        public boolean holds(Committee committee, Consumer<byte[]> oldDecoder) {
            return isFor(this, committee)
                    && excerpt.isOf(event.payloadHash)
                    && event.by(creator(), committee.network()).holds(committee.roster())
                    && isForged(committee, oldDecoder);
        }

        private boolean isForged(Committee committee, Consumer<byte[]> oldDecoder) {
            byte[] item = excerpt.item().bytes();
            try {
                if (!excerpt.wasWholePost() && ForkProof.isOne(excerpt.item())) {
                    OldFork carried = Decoder.whole(item, OldFork::decode);
                    return carried.epoch == epoch() && !carried.holds(committee);
                }
                oldDecoder.accept(item);
                return excerpt.wasWholePost()
                        ? !Action.of(item).isSigned(committee.network())
                        : CheckedItem.of(excerpt.item(), committee) instanceof CheckedItem.Forged;
            } catch (MalformedException malformed) {
                return true;
            }
        }

        @Override
        public Optional<OpenSignature> openSignature(Hash network) {
            return Optional.of(event.by(creator(), network));
        }

        @Override
        public Evidence unsigned() {
            return new OldForgery(
                    new OldEvent(
                            event.epoch,
                            event.slot,
                            event.parentsHash,
                            event.timeMillis,
                            event.ticket,
                            event.payloadHash,
                            OpenSignature.ZEROS),
                    excerpt);
        }

        static OldForgery decode(Decoder in) {
            return new OldForgery(OldEvent.decode(in), Excerpt.decode(in));
        }

        @Override
        public void encode(Encoder out) {
            event.encode(out.octet(2));
            excerpt.encode(out);
        }
    }
}

package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Excerpt;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.SignedHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Proof that a node lied, which anyone can check with the committee of its epoch. Each kind needs the node's own signature
 * on something that an honest node never signs, as long as it knows what it has signed or that it may have forgotten.
 */
public sealed interface Evidence permits Evidence.Fork, Evidence.Forgery, Version1Evidence {
    /** Says whether evidence holds, as {@link #holds} does. One that has the decoders of earlier versions can prove more of theirs. */
    interface Judge {
        boolean upholds(Evidence evidence, Committee committee);
    }

    /** A signature on an event, which a block's hash leaves open. */
    record OpenSignature(int creator, Hash event, Signature signature) {
        static final Signature ZEROS = Signature.of(new byte[Signature.BYTES]);

        public boolean holds(Roster roster) {
            return creator < roster.size() && roster.seat(creator).nodeKey().verifies(event.bytes(), signature);
        }
    }

    long epoch();

    /** The liar's index in that epoch's roster. */
    int creator();

    boolean holds(Committee committee);

    default boolean isFork() {
        return this instanceof Fork || this instanceof Version1Evidence.OldFork;
    }

    default Optional<OpenSignature> openSignature(Hash network) {
        return Optional.empty();
    }

    /** As a block's hash covers it: with zeros for its open signature. */
    default Evidence unsigned() {
        return this;
    }

    void encode(Encoder out);

    static Evidence decode(Decoder in) {
        int kind = in.octet();
        return switch (kind) {
            case 1 -> Version1Evidence.OldFork.decode(in);
            case 2 -> Version1Evidence.OldForgery.decode(in);
            case 3 -> new Fork(ForkProof.decode(in));
            case 4 -> new Forgery(SignedHeader.decode(in), Excerpt.decode(in));
            default -> throw new MalformedException("there is no evidence of kind " + kind);
        };
    }

    record Fork(ForkProof proof) implements Evidence {
        @Override
        public long epoch() {
            return proof.epoch();
        }

        @Override
        public int creator() {
            return proof.creator();
        }

        @Override
        public boolean holds(Committee committee) {
            return proof.holds(committee);
        }

        @Override
        public void encode(Encoder out) {
            proof.encode(out.octet(3));
        }
    }

    /** An event that holds a {@linkplain CheckedItem.Forged forged} item. */
    record Forgery(SignedHeader event, Excerpt excerpt) implements Evidence {
        @Override
        public long epoch() {
            return event.header().epoch().number();
        }

        @Override
        public int creator() {
            return event.header().slot().creator();
        }

        @Override
        public boolean holds(Committee committee) {
            return holds(committee, _ -> true);
        }

        /** @param isReadable whether the epoch's version had such an action. Without that, an action of a later form passes */
        public boolean holds(Committee committee, Predicate<byte[]> isReadable) {
            return event.header().epoch().equals(committee.id())
                    && excerpt.isOf(event.header().payloadHash())
                    && openSignature(committee.network()).orElseThrow().holds(committee.roster())
                    && isForged(committee, isReadable);
        }

        @Override
        public Optional<OpenSignature> openSignature(Hash network) {
            return Optional.of(new OpenSignature(creator(), event.header().hash(network), event.signature()));
        }

        @Override
        public Evidence unsigned() {
            return new Forgery(new SignedHeader(event.header(), OpenSignature.ZEROS), excerpt);
        }

        private boolean isForged(Committee committee, Predicate<byte[]> isReadable) {
            if (!excerpt.wasWholePost()) {
                return CheckedItem.of(
                                excerpt.item(),
                                committee,
                                action -> isReadable.test(action.bytes()) && action.verifies(committee.network()))
                        instanceof CheckedItem.Forged;
            }
            try {
                return !isReadable.test(excerpt.item().bytes())
                        || !Action.of(excerpt.item().bytes()).isSigned(committee.network());
            } catch (MalformedException malformed) {
                return true;
            }
        }

        @Override
        public void encode(Encoder out) {
            event.encode(out.octet(4));
            excerpt.encode(out);
        }
    }
}

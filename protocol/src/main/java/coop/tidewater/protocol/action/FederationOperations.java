package coop.tidewater.protocol.action;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.action.Kind.Creates;
import coop.tidewater.protocol.action.Kind.Funding;
import coop.tidewater.protocol.action.Kind.Retry;
import coop.tidewater.protocol.action.Operation.Credit;
import coop.tidewater.protocol.action.Operation.OfFederation;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.NewNodeKeys;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.SeatCard;
import coop.tidewater.protocol.state.SeatProxy;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;
import java.util.regex.Pattern;

/** The operations that operators and archives govern the network by. They are named through {@link Operation}. */
public sealed interface FederationOperations permits Operation {
    /** An operator proposes a change, and thereby approves it. */
    record Propose(Change change) implements OfFederation {
        static final Kind KIND =
                new Kind(12, in -> new Propose(Change.decode(in)), Funding.ESSENTIAL, Retry.ADDS, Creates.PROPOSAL);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out);
        }
    }

    /** It repeats the change, so that it can never count for another proposal that gets the same number. */
    record Approve(long proposal, Change change) implements OfFederation {
        static final Kind KIND = new Kind(
                13, in -> new Approve(in.varint(), Change.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(proposal));
        }
    }

    /**
     * Any operator carries out a proposal that a supermajority of the operators has approved. It repeats the change, so that
     * its receipt alone proves what was done, such as whom credits were issued to.
     */
    record Enact(long proposal, Change change) implements OfFederation {
        static final Kind KIND = new Kind(
                14, in -> new Enact(in.varint(), Change.decode(in)), Funding.ESSENTIAL, Retry.LASTS, Creates.NOTHING);

        @Override
        public Optional<Credit> credit(long signer) {
            return change.parts().stream()
                    .filter(Change.Issue.class::isInstance)
                    .map(Change.Issue.class::cast)
                    .map(issue -> new Credit(Credit.NOBODY, issue.recipient(), issue.amount(), ""))
                    .findFirst();
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            change.encode(out.varint(proposal));
        }
    }

    /** An operator takes an approval back. Its proxy does not count there either. A proposal that is left with none is closed. */
    record WithdrawApproval(long proposal) implements OfFederation {
        static final Kind KIND =
                new Kind(50, in -> new WithdrawApproval(in.varint()), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(proposal);
        }
    }

    /** An operator names its {@link SeatProxy}, in place of any earlier one. Naming its own seat leaves it with none. */
    record NameProxy(int holder, int waitSeconds) implements OfFederation {
        static final Kind KIND = new Kind(
                112,
                in -> new NameProxy(in.varint(Seat.MAX_ID), in.varint(SeatProxy.MAX_WAIT_SECONDS)),
                Funding.ESSENTIAL,
                Retry.SETS,
                Creates.NOTHING);

        public NameProxy {
            require(holder >= 0 && holder <= Seat.MAX_ID, "no seat can have that id");
            require(
                    waitSeconds >= 1 && waitSeconds <= SeatProxy.MAX_WAIT_SECONDS,
                    "the time to object is from 1 second to 29 days");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.varint(holder).varint(waitSeconds);
        }
    }

    /** An operator gives its own seat new node keys, within the limits of its {@link Mending}. */
    record Rekey(NewNodeKeys keys) implements OfFederation {
        static final Kind KIND =
                new Kind(113, in -> new Rekey(NewNodeKeys.decode(in)), Funding.ESSENTIAL, Retry.SETS, Creates.NOTHING);

        public Rekey {
            Move.requireAddress(keys.seat().address());
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            keys.encode(out);
        }
    }

    /** An operator replaces its {@link SeatCard}. Two empty texts remove it. */
    record SetCard(String name, String contact) implements OfFederation {
        static final Kind KIND = new Kind(
                114,
                in -> new SetCard(in.text(SeatCard.MAX_BYTES), in.text(SeatCard.MAX_BYTES)),
                Funding.PERSONAL,
                Retry.SETS,
                Creates.NOTHING);

        public SetCard {
            SeatCard.requireTexts(name, contact);
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(name).text(contact);
        }
    }

    /** An operator says where peers now reach the operator's node. It needs no vote, and ends no epoch. */
    record Move(String address) implements OfFederation {
        static final Kind KIND = new Kind(
                51, in -> new Move(in.text(Seat.MAX_ADDRESS_BYTES)), Funding.PERSONAL, Retry.SETS, Creates.NOTHING);

        private static final Pattern FORM =
                Pattern.compile("none|([A-Za-z0-9.-]{1,253}|\\[[0-9a-f:]{1,45}]):[0-9]{1,5}");

        public Move {
            requireAddress(address);
        }

        private static void requireAddress(String address) {
            require(FORM.matcher(address).matches(), "a node's address is host:port, or none");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(address);
        }
    }

    /** An operator says where members reach the operator's node, or with an empty address that they do not. */
    record SetPublicAddress(String address) implements OfFederation {
        static final Kind KIND = new Kind(
                18,
                in -> new SetPublicAddress(in.text(Governance.Operator.MAX_ADDRESS_BYTES)),
                Funding.PERSONAL,
                Retry.SETS,
                Creates.NOTHING);

        private static final Pattern FORM = Pattern.compile("(https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:[0-9]{1,5})?)?");

        public SetPublicAddress {
            require(
                    address.length() <= Governance.Operator.MAX_ADDRESS_BYTES
                            && FORM.matcher(address).matches(),
                    "a public address is like https://ledger.example.coop:8700, in lower case and with no path");
        }

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            out.text(address);
        }
    }

    /**
     * A listed archive says how much of the history it holds, and has read back.
     *
     * @param epoch says which history, since after a rescue other blocks may have those heights
     */
    record Attest(EpochId epoch, Reach held) implements OfFederation {
        static final Kind KIND = new Kind(
                41,
                in -> new Attest(EpochId.decode(in), Reach.decode(in)),
                Funding.ESSENTIAL,
                Retry.ADDS,
                Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            epoch.encode(out);
            held.encode(out);
        }
    }

    /** Version 1's attestation, which old blocks hold. It names no epoch, and so is refused. */
    record LegacyAttest(Reach held) implements OfFederation {
        static final Kind KIND =
                new Kind(40, in -> new LegacyAttest(Reach.decode(in)), Funding.ESSENTIAL, Retry.ADDS, Creates.NOTHING);

        @Override
        public Kind kind() {
            return KIND;
        }

        @Override
        public void encodeFields(Encoder out) {
            held.encode(out);
        }
    }
}

package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The one record that is about the network itself.
 *
 * @param roster of the epoch that the next block belongs to
 * @param supply the sum of all balances; since it fits in 63 bits, no balance can overflow
 * @param operators by ascending seat id, also of seats that have left
 * @param proposalCount how many proposals were ever made
 * @param lastSuspensionMillis when an epoch last ended without a vote, by a suspension or by new keys, or 0
 * @param paymentsBusyUntilMicros the block time by which the batches paid so far have been worked off; it paces the next ones
 */
public record Governance(
        Roster roster,
        long supply,
        List<Operator> operators,
        long proposalCount,
        List<Proposal> proposals,
        List<Conviction> convictions,
        long lastSuspensionMillis,
        long paymentsBusyUntilMicros,
        Archives archives)
        implements StateRecord {
    /** No change and no suspension takes the roster below this. */
    public static final int MIN_SEATS = 4;

    /**
     * The account through which a seat's operator key acts.
     *
     * @param publicAddress where members reach the seat's node, or empty. It is outside the roster, so a move ends no epoch.
     * @param movedTo where peers reach it, or empty if that is still its seat's address
     */
    public record Operator(int seat, long account, String publicAddress, String movedTo) {
        public static final int MAX_ADDRESS_BYTES = 100;

        public Operator(int seat, long account) {
            this(seat, account, "", "");
        }

        public Operator withPublicAddress(String address) {
            return new Operator(seat, account, address, movedTo);
        }

        public Operator withMovedTo(String address) {
            return new Operator(seat, account, publicAddress, address);
        }

        static Operator decode(Decoder in) {
            return new Operator(
                    in.varint(Seat.MAX_ID), in.varint(), in.text(MAX_ADDRESS_BYTES), in.text(Seat.MAX_ADDRESS_BYTES));
        }

        void encode(Encoder out) {
            out.varint(seat).varint(account).text(publicAddress).text(movedTo);
        }
    }

    /** A node key that is proved to have lied. The evidence is in the body of the block at {@code height}. */
    public record Conviction(int seat, PublicKey nodeKey, long height, long timeMillis) {
        static Conviction decode(Decoder in) {
            return new Conviction(in.varint(Seat.MAX_ID), PublicKey.decode(in), in.varint(), in.varint());
        }

        void encode(Encoder out) {
            nodeKey.encode(out.varint(seat));
            out.varint(height).varint(timeMillis);
        }
    }

    /** The account that this seat's operator signs as. */
    public Optional<Long> operatorAccount(int seat) {
        return operator(seat).map(Operator::account);
    }

    public Optional<Operator> operator(int seat) {
        return operators.stream().filter(operator -> operator.seat() == seat).findFirst();
    }

    /** Where peers reach that seat's node now, or {@link Seat#NO_ADDRESS}. */
    public String addressOf(Seat seat) {
        return operator(seat.id())
                .map(Operator::movedTo)
                .filter(address -> !address.isEmpty())
                .orElse(seat.address());
    }

    /** Only those of one change and no reason. {@link CouncilState} has all. */
    public List<Proposal> proposalsOpenAt(long timeMillis) {
        return proposals.stream()
                .filter(proposal -> proposal.isOpenAt(timeMillis))
                .toList();
    }

    /** The seat in the roster whose operator signs as this account. */
    public Optional<Integer> seatOperatedBy(long account) {
        return operators.stream()
                .filter(operator -> operator.account() == account)
                .map(Operator::seat)
                .filter(seat -> roster.creatorOf(seat) >= 0)
                .findFirst();
    }

    /** Those with a public address, whose nodes are seated and were never proved to lie. */
    public List<Operator> publicOperators() {
        return operators.stream()
                .filter(operator -> !operator.publicAddress().isEmpty() && roster.creatorOf(operator.seat()) >= 0)
                .filter(operator -> !hasConvicted(
                        roster.seat(roster.creatorOf(operator.seat())).nodeKey()))
                .toList();
    }

    /** Whether the co-op had a seat, and was removed or suspended. */
    public boolean hasLeft(int coop) {
        return roster.creatorOf(coop) < 0 && operatorAccount(coop).isPresent();
    }

    public boolean hasConvicted(PublicKey nodeKey) {
        return convictions.stream().anyMatch(conviction -> conviction.nodeKey().equals(nodeKey));
    }

    public Governance withRoster(Roster changed) {
        return new Governance(
                changed,
                supply,
                operators,
                proposalCount,
                proposals,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withSupply(long changed) {
        return new Governance(
                roster,
                changed,
                operators,
                proposalCount,
                proposals,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withOperator(Operator operator) {
        List<Operator> changed = Stream.concat(
                        operators.stream().filter(other -> other.seat() != operator.seat()), Stream.of(operator))
                .sorted(Comparator.comparingInt(Operator::seat))
                .toList();
        return new Governance(
                roster,
                supply,
                changed,
                proposalCount,
                proposals,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withProposalCount(long changed) {
        return new Governance(
                roster,
                supply,
                operators,
                changed,
                proposals,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withProposals(List<Proposal> changed) {
        return new Governance(
                roster,
                supply,
                operators,
                proposalCount,
                changed,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withConviction(Conviction conviction) {
        List<Conviction> changed =
                Stream.concat(convictions.stream(), Stream.of(conviction)).toList();
        return new Governance(
                roster,
                supply,
                operators,
                proposalCount,
                proposals,
                changed,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withLastSuspensionMillis(long changed) {
        return new Governance(
                roster,
                supply,
                operators,
                proposalCount,
                proposals,
                convictions,
                changed,
                paymentsBusyUntilMicros,
                archives);
    }

    public Governance withPaymentsBusyUntilMicros(long changed) {
        return new Governance(
                roster,
                supply,
                operators,
                proposalCount,
                proposals,
                convictions,
                lastSuspensionMillis,
                changed,
                archives);
    }

    public Governance withArchives(Archives changed) {
        return new Governance(
                roster,
                supply,
                operators,
                proposalCount,
                proposals,
                convictions,
                lastSuspensionMillis,
                paymentsBusyUntilMicros,
                changed);
    }

    public static Governance decode(Decoder in) {
        return new Governance(
                Roster.decode(in),
                in.varint(),
                in.list(Seat.MAX_ID + 1, Operator::decode),
                in.varint(),
                in.list(Roster.MAX_SEATS * Proposal.MAX_OPEN_PER_OPERATOR, Proposal::decode),
                in.list(Integer.MAX_VALUE, Conviction::decode),
                in.varint(),
                in.varint(),
                Archives.decode(in));
    }

    @Override
    public void encode(Encoder out) {
        roster.encode(out);
        out.varint(supply).list(operators, Operator::encode);
        out.varint(proposalCount).list(proposals, Proposal::encode);
        out.list(convictions, Conviction::encode).varint(lastSuspensionMillis).varint(paymentsBusyUntilMicros);
        archives.encode(out);
    }
}

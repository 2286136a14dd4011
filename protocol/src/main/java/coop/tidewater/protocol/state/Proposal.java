package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.stream.Stream;

/** A change that waits for approvals. The proposer and the approvers are seats' ids. */
public record Proposal(long number, int proposer, long timeMillis, Change change, List<Integer> approvers) {
    /** So that nobody can crowd out the others'. One more displaces only a proposal that its proposer no longer approves. */
    public static final int MAX_OPEN_PER_OPERATOR = 16;

    /** Of the lists of changes among those. Every reader of the council fetches them all. */
    public static final int MAX_BUNDLED_BYTES_PER_OPERATOR = 2 * Change.Bundle.MAX_BYTES;

    public static final long LIFETIME_MILLIS = 30L * 24 * 60 * 60 * 1000;

    public boolean isOpenAt(long nowMillis) {
        return nowMillis - timeMillis <= LIFETIME_MILLIS;
    }

    public int approvalsNeeded(Roster roster, long nowMillis) {
        boolean isEarly = change.parts().stream()
                .anyMatch(part -> part instanceof Change.Upgrade upgrade && nowMillis < upgrade.deadlineMillis());
        return isEarly ? Math.ceilDiv(9 * roster.size(), 10) : roster.supermajority();
    }

    public Proposal approvedBy(int seat) {
        return withApprovers(
                Stream.concat(approvers.stream(), Stream.of(seat)).distinct().sorted());
    }

    public Proposal withoutApprovalOf(int seat) {
        return withApprovers(approvers.stream().filter(approver -> approver != seat));
    }

    private Proposal withApprovers(Stream<Integer> seats) {
        return new Proposal(number, proposer, timeMillis, change, seats.toList());
    }

    public static Proposal decode(Decoder in) {
        return new Proposal(
                in.varint(),
                in.varint(Seat.MAX_ID),
                in.varint(),
                Change.decode(in),
                in.list(Roster.MAX_SEATS, seats -> seats.varint(Seat.MAX_ID)));
    }

    public void encode(Encoder out) {
        change.encode(out.varint(number).varint(proposer).varint(timeMillis));
        out.list(approvers, (seat, seats) -> seats.varint(seat));
    }
}

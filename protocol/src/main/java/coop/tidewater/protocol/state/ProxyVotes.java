package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Max;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the count of proxies needs to know of one routine proposal, beside its approvers.
 *
 * @param objectors the seats that have withdrawn or withheld their approval
 * @param approvals of those approvers that held a proxy when they approved
 */
public record ProxyVotes(
        long proposal,
        @Max(Seat.MAX_ID + 1) List<@Max(Seat.MAX_ID) Integer> objectors,
        @Max(Seat.MAX_ID + 1) List<Approval> approvals) {
    /** @param timeMillis in {@link RunningTime} */
    public record Approval(@Max(Seat.MAX_ID) int seat, long timeMillis) {}

    public static ProxyVotes none(long proposal) {
        return new ProxyVotes(proposal, List.of(), List.of());
    }

    public boolean isEmpty() {
        return objectors.isEmpty() && approvals.isEmpty();
    }

    public ProxyVotes without(int seat) {
        return new ProxyVotes(
                proposal,
                objectors.stream().filter(objector -> objector != seat).toList(),
                approvals.stream().filter(approval -> approval.seat != seat).toList());
    }

    public ProxyVotes withObjectionOf(int seat) {
        ProxyVotes others = without(seat);
        return new ProxyVotes(
                proposal,
                Stream.concat(others.objectors.stream(), Stream.of(seat)).toList(),
                others.approvals);
    }

    public ProxyVotes with(Approval approval) {
        ProxyVotes others = without(approval.seat);
        return new ProxyVotes(
                proposal,
                others.objectors,
                Stream.concat(others.approvals.stream(), Stream.of(approval)).toList());
    }
}

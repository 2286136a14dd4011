package coop.tidewater.cli.user;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.protocol.state.CouncilRecord;
import java.util.List;

/** A seat's number, followed by what its card says. The number always stays, since any operator can write any name. */
public record SeatNames(CouncilRecord details) {
    /** For words that are made without the ledger, as of a receipt. */
    public static final SeatNames UNKNOWN = new SeatNames(CouncilRecord.EMPTY);

    private static final int MAX_NAMED_IN_A_LIST = 10;

    /** For a report that is wanted most when no read succeeds. */
    public static SeatNames askedOf(LedgerClient client) {
        return client.council()
                .thenApply(council -> new SeatNames(council.details()))
                .exceptionally(_ -> UNKNOWN)
                .join();
    }

    public String of(int seat) {
        String name = details.cardOf(seat).name();
        return name.isEmpty() ? String.valueOf(seat) : seat + " " + Words.quoted(name);
    }

    public String withContact(int seat) {
        String contact = details.cardOf(seat).contact();
        return contact.isEmpty() ? of(seat) : of(seat) + " (contact " + Words.quoted(contact) + ")";
    }

    public String of(List<Integer> seats) {
        return (seats.size() > MAX_NAMED_IN_A_LIST
                        ? seats
                        : seats.stream().map(this::of).toList())
                .toString();
    }
}

package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Max;

/** Who a seat's co-op is, and how to reach its operator, in that operator's own words. Nobody has checked them, so show them beside the number. */
public record SeatCard(
        @Max(Seat.MAX_ID) int seat,
        @Max(MAX_BYTES) String name,
        @Max(MAX_BYTES) String contact) {
    public static final int MAX_BYTES = 100;

    public SeatCard {
        requireTexts(name, contact);
    }

    public static void requireTexts(String name, String contact) {
        PlainText.require(name, MAX_BYTES, "a co-op's name");
        PlainText.require(contact, MAX_BYTES, "a contact");
    }

    public static SeatCard blank(int seat) {
        return new SeatCard(seat, "", "");
    }
}

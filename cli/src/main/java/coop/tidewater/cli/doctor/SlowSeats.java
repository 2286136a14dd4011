package coop.tidewater.cli.doctor;

import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.transport.HttpGet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Asks the operator's own node which seats sign blocks late, or not at all. */
final class SlowSeats {
    private static final int MAX_ANSWER_BYTES = 1 << 20;
    private static final int MAX_NAMED = 10;

    private SlowSeats() {}

    static Finding seenBy(Endpoint node, Duration timeout, SeatNames names) throws IOException {
        JsonNode seats = JsonMapper.shared()
                .readTree(HttpGet.from(node, "/v1/seats", MAX_ANSWER_BYTES, timeout)
                        .orElse(new byte[0]))
                .path("seats");
        List<String> slow = seats.valueStream()
                .filter(seat -> seat.path("slow").asBoolean())
                .map(seat -> describe(seat, names))
                .toList();
        if (slow.isEmpty()) {
            return Finding.ok(seats.isEmpty() ? "none has been timed yet" : "all " + seats.size() + " sign in time");
        }
        String more = slow.size() > MAX_NAMED ? "; and " + (slow.size() - MAX_NAMED) + " more" : "";
        return Finding.warn(
                slow.stream().limit(MAX_NAMED).collect(Collectors.joining("; ", "", more + ". Tell their operators")));
    }

    private static String describe(JsonNode seat, SeatNames names) {
        long missedPercent = Math.round(100 * seat.path("missed").asDouble());
        String who = "seat " + names.withContact(seat.path("id").asInt());
        return missedPercent == 100
                ? who + " does not sign"
                : "%s is %d ms late, and misses %d%% of the blocks"
                        .formatted(who, seat.path("lateMillis").asLong(), missedPercent);
    }
}

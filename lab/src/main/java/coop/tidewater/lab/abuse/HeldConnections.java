package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.api.Request;

/** {@code connections}: as many as the machine allows, each idle or stuck in the middle of a request. */
final class HeldConnections implements Tactic {
    private static final int SENT_BODY_BYTES = 512;

    @Override
    public int connections() {
        return Integer.MAX_VALUE;
    }

    @Override
    public Line newLine(Siege siege, int slot) {
        String host = " HTTP/1.1\r\nHost: " + siege.authority() + "\r\n";
        return switch (slot % 4) {
            case 0 -> line(siege, "", RawLine.Then.FALLS_SILENT);
            case 1 -> line(siege, "GET /v1/status" + host + "X-Never-Ends: ", RawLine.Then.TRICKLES);
            case 2 ->
                line(
                        siege,
                        RawLine.batchHeader(siege, Request.MAX_MESSAGE_BYTES) + "a".repeat(SENT_BODY_BYTES),
                        RawLine.Then.TRICKLES);
            default ->
                line(
                        siege,
                        "GET " + StreamLine.PATH + host + "Connection: Upgrade\r\nUpgrade: websocket\r\n"
                                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
                        RawLine.Then.FALLS_SILENT);
        };
    }

    private static Line line(Siege siege, String opening, RawLine.Then then) {
        return new RawLine(siege, RawLine.text(opening), 0, then);
    }
}

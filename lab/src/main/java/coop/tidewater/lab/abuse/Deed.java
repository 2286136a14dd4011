package coop.tidewater.lab.abuse;

/** What is counted of an abuser's work, under the names that a report gives it. Problems are counted too, by their codes. */
final class Deed {
    static final String CONNECTIONS_OPENED = "connections_opened";
    static final String CONNECTIONS_FAILED = "connections_failed";
    static final String CONNECTIONS_CLOSED_BY_NODES = "connections_closed_by_nodes";
    /** The most that one node held at once, added up over the nodes. */
    static final String CONNECTIONS_HELD = "connections_held";

    static final String REQUESTS = "requests";
    static final String ANSWERS = "answers";
    static final String BYTES_SENT = "bytes_sent";
    static final String BYTES_RECEIVED = "bytes_received";

    private Deed() {}

    static String problem(String name) {
        return "problem: " + name;
    }
}

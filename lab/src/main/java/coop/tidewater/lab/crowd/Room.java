package coop.tidewater.lab.crowd;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the requests and calls that all of a runner's lanes have open, and so its memory. Any thread may use it. */
public final class Room {
    /** With its action and its timer. */
    private static final int REQUEST_BYTES = 1_000;

    /** Until a call's answer has been heard it takes this much, even if its request is over. */
    private static final int CALL_BYTES = 600;

    private final long mostRequests;
    private final long mostCalls;
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong calls = new AtomicLong();

    Room(long mostRequests, long mostCalls) {
        this.mostRequests = mostRequests;
        this.mostCalls = mostCalls;
    }

    static Room unbounded() {
        return new Room(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** Calls get the larger part: in a storm of retries each request has several open. */
    public static Room inHeapOf(long bytes) {
        return new Room(bytes / 5 / REQUEST_BYTES, bytes * 3 / 5 / CALL_BYTES);
    }

    boolean fitsARequest() {
        return requests.get() < mostRequests && calls.get() < mostCalls;
    }

    /** One that has a call under way gives way first, or the runner would starve those whom the nodes have refused. */
    boolean fitsARetry(boolean isUnderWay) {
        return calls.get() < (isUnderWay ? mostCalls / 2 : mostCalls);
    }

    void addRequests(int count) {
        requests.addAndGet(count);
    }

    void addCalls(int count) {
        calls.addAndGet(count);
    }
}

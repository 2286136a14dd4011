package coop.tidewater.node.rescue;

import coop.tidewater.migrate.V1Event;
import coop.tidewater.protocol.event.Event;
import java.util.List;
import java.util.stream.LongStream;

/** The events of one node's logs, or of many. */
record LoggedEvents(List<Event> live, List<V1Event> ofVersion1) {
    static final LoggedEvents NONE = new LoggedEvents(List.of(), List.of());

    int count() {
        return live.size() + ofVersion1.size();
    }

    long newestEpoch() {
        return LongStream.concat(
                        live.stream().mapToLong(Event::epoch),
                        ofVersion1.stream().mapToLong(V1Event::epoch))
                .max()
                .orElse(0);
    }
}

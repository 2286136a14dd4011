package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The newest events that a liar has invented. Its replica does not hold them, so the liar answers pulls for them. */
final class Stash {
    private static final int MAX_EVENTS = 20_000;

    private final Insider insider;
    private final LinkedHashMap<EventRef, Event> events = new LinkedHashMap<>();
    private final Map<Long, Event> bySlot = new HashMap<>();

    Stash(Insider insider) {
        this.insider = insider;
    }

    void keep(Event event) {
        events.put(event.ref(), event);
        bySlot.put(event.ref().packedSlot(), event);
        if (events.size() > MAX_EVENTS) {
            Event oldest = events.pollFirstEntry().getValue();
            bySlot.remove(oldest.ref().packedSlot(), oldest);
        }
    }

    boolean holds(EventRef event) {
        return events.containsKey(event);
    }

    /** Answers what it can of a pull, and returns what is left for the replica. Other messages are left whole. */
    Message answer(int peer, Message message) {
        if (!(message instanceof Message.Pull pull)) {
            return message;
        }
        var left = new ArrayList<EventRequest>();
        for (EventRequest want : pull.wants()) {
            Event event = want.isExact()
                    ? events.get(new EventRef(want.packedSlot(), want.hash()))
                    : bySlot.get(want.packedSlot());
            if (event == null) {
                left.add(want);
            } else {
                insider.send(peer, CompactEvent.whole(event));
            }
        }
        return new Message.Pull(pull.epoch(), left);
    }
}

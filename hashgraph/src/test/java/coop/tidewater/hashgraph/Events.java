package coop.tidewater.hashgraph;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** Makes and delivers events for tests. The graph never looks at a signature, so they are blank. */
final class Events {
    private static final Signature BLANK = Signature.of(new byte[Signature.BYTES]);

    private Events() {}

    /** An event of good shape: its index follows from its self-parent. */
    static Event make(int creator, long round, Collection<EventRef> parents, long timeMillis) {
        List<EventRef> sorted = inOrder(creator, parents);
        boolean continues = !sorted.isEmpty()
                && sorted.getFirst().creator() == creator
                && sorted.getFirst().round() == round;
        var slot = new Slot(creator, round, continues ? sorted.getFirst().index() + 1 : 0);
        return Event.create(Hash.ZERO, 0, slot, sorted, timeMillis, Payload.EMPTY, _ -> BLANK);
    }

    static List<EventRef> inOrder(int creator, Collection<EventRef> parents) {
        return parents.stream()
                .sorted(Comparator.comparingInt(parent -> parent.creator() == creator ? -1 : parent.creator()))
                .toList();
    }

    /** The name of an event that nobody ever made. */
    static EventRef phantom(int creator, long round) {
        return new EventRef(new Slot(creator, round, 0), new Hash(1, 2, 3, 4));
    }

    /** Offers events in a random order, and again those that lacked a parent, until no more are taken. */
    static void deliverShuffled(Collection<Event> events, Random random, Function<Event, Admission> receiver) {
        var waiting = new ArrayList<>(events);
        Collections.shuffle(waiting, random);
        while (waiting.removeIf(event -> receiver.apply(event) != Admission.MISSING_PARENT)) {
            Collections.shuffle(waiting, random);
        }
    }
}

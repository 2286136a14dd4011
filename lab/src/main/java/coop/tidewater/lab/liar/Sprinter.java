package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.function.Consumer;

/**
 * Keeps to no beat and no slowdown: it shows everyone a valid chain that grows faster than an honest node's. Its witnesses come
 * before their time, and never have a ticket.
 */
public final class Sprinter extends Impostor {
    private final int eventsPerBeat;

    public Sprinter(Insider insider, int eventsPerBeat) {
        super(insider);
        this.eventsPerBeat = eventsPerBeat;
    }

    @Override
    void beat(Consumer<Event> showReplica) {
        for (int made = 0; made < eventsPerBeat; made++) {
            extend(writer.tips()).ifPresent(showReplica.andThen(event -> insider.sendToAll(CompactEvent.bare(event))));
        }
    }
}

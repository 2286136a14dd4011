package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a valid chain as fast as it may be taken, shows it in batches to one peer, and serves nobody else. That peer names
 * it, so all the others have a long chain to pull before they can take that peer's next event.
 */
public final class Hoarder extends Impostor {
    private final int eventsPerBeat;
    private final int beatsPerBatch;
    private final List<Event> hoard = new ArrayList<>();
    private int beats;

    public Hoarder(Insider insider, int eventsPerBeat, int beatsPerBatch) {
        super(insider);
        this.eventsPerBeat = eventsPerBeat;
        this.beatsPerBatch = beatsPerBatch;
    }

    @Override
    void beat(Consumer<Event> showReplica) {
        for (int made = 0; made < eventsPerBeat; made++) {
            extend(writer.tips()).ifPresent(showReplica.andThen(hoard::add));
        }
        if (++beats % beatsPerBatch == 0) {
            List<Seat> seats = insider.roster().seats();
            int peer = seats.get(insider.random().nextInt(seats.size())).id();
            hoard.forEach(event -> insider.send(peer, CompactEvent.bare(event)));
            hoard.clear();
        }
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {
        if (!(message instanceof CompactEvent)) {
            links.pass(peer, message);
        }
    }
}

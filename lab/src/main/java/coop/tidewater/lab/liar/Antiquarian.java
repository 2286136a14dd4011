package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a valid chain in which every event names the same old parent. Once that is below the floor, no bare form of it can be completed. */
public final class Antiquarian extends Impostor {
    private @Nullable Event relic;

    public Antiquarian(Insider insider) {
        super(insider);
    }

    @Override
    void beat(Consumer<Event> showReplica) {
        var parents = new ArrayList<>(writer.tips());
        if (parents.isEmpty()) {
            return;
        }
        if (relic == null || relic.epoch() != insider.roster().epoch()) {
            relic = parents.getFirst();
        }
        parents.add(relic);
        extend(parents).ifPresent(showReplica.andThen(event -> insider.sendToAll(CompactEvent.bare(event))));
    }
}

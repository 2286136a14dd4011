package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gags its replica and continues the node's one chain in its place. It never forks, so nothing can be proved of it. */
abstract class Impostor implements Middleman {
    final Insider insider;
    final Ghostwriter writer;
    final Stash stash;
    /** At first the event that the replica made as it was gagged. */
    private @Nullable Event newest;

    Impostor(Insider insider) {
        this.insider = insider;
        this.writer = new Ghostwriter(insider);
        this.stash = new Stash(insider);
    }

    /** Writes the next events, if any, each through {@link #extend}. */
    abstract void beat(Consumer<Event> showReplica);

    final Optional<Event> extend(List<Event> others) {
        Optional<Event> next = writer.write(newest, others, 0);
        next.ifPresent(event -> {
            newest = event;
            stash.keep(event);
        });
        return next;
    }

    @Override
    public final boolean gagsReplica() {
        return true;
    }

    @Override
    public final void logged(Event event) {
        writer.learn(event);
        if (insider.isOwn(event.ref()) && (newest == null || newest.epoch() < event.epoch())) {
            newest = event;
            stash.keep(event);
        }
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, stash.answer(peer, message));
        if (newest != null && newest.epoch() == insider.roster().epoch() && writer.isDue()) {
            Event before = newest;
            replica.pass(peer, CompactEvent.whole(before));
            beat(event -> replica.pass(peer, CompactEvent.whole(event)));
        }
    }
}

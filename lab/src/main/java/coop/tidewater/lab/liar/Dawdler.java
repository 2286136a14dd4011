package coop.tidewater.lab.liar;

import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;

/** Signs nothing false, and is late on purpose, so that the others' beat stretches or they wait for it in every round. */
public final class Dawdler implements Middleman {
    /** What is held back, and from whom. */
    public enum Habit {
        /** Everything, from everyone: it seems far away. */
        FAR,
        /** Only its echoes: it seems far away, so its events seem to have been made long before they came. */
        FEIGNING_DISTANCE,
        /** Everything but its echoes: it seems near, and is waited for. */
        FEIGNING_NEARNESS,
        /** Each message for a time of its own, so that they pass each other. */
        ERRATIC
    }

    private record Held(int peer, Message message, long dueMillis) {}

    private final Insider insider;
    private final Habit habit;
    private final int delayMillis;
    private final List<Held> held = new ArrayList<>();

    public Dawdler(Insider insider, Habit habit, int delayMillis) {
        this.insider = insider;
        this.habit = habit;
        this.delayMillis = delayMillis;
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {
        int millis = switch (habit) {
            case FAR -> delayMillis;
            case FEIGNING_DISTANCE -> message instanceof Message.Echo ? delayMillis : 0;
            case FEIGNING_NEARNESS -> message instanceof Message.Echo ? 0 : delayMillis;
            case ERRATIC -> insider.random().nextInt(delayMillis);
        };
        held.add(new Held(peer, message, insider.clock().nowMillis() + millis));
        sendDue();
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, message);
        sendDue();
    }

    private void sendDue() {
        long nowMillis = insider.clock().nowMillis();
        held.removeIf(late -> {
            if (late.dueMillis() <= nowMillis) {
                insider.send(late.peer(), late.message());
            }
            return late.dueMillis() <= nowMillis;
        });
    }
}

package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * Signs nothing false, and only times its events so as to split the votes. It keeps each round's events back until the
 * round is about to end. Half of its peers then get them, just before their next witness, and the rest just after.
 */
public final class WitnessTimer implements Middleman {
    /** The round may be unable to end without it. */
    private static final int MAX_DELAY_MILLIS = 400;

    private record Held(int peer, CompactEvent compact, long sinceMillis) {}

    private final Insider insider;
    private final List<Held> held = new ArrayList<>();
    private long round = -1;

    /** How many more events of the round to wait for, other than witnesses. It varies, since the best moment does. */
    private int awaited;

    public WitnessTimer(Insider insider) {
        this.insider = insider;
    }

    @Override
    public void logged(Event event) {
        if (event.round() > round) {
            round = event.round();
            awaited = insider.random().nextInt(1, insider.roster().size() + 1);
        } else if (event.round() == round && !event.slot().isWitness()) {
            awaited--;
        }
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {
        if (message instanceof CompactEvent compact && insider.isOwn(compact.ref())) {
            held.add(new Held(peer, compact, insider.clock().nowMillis()));
        } else {
            links.pass(peer, message);
        }
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        replica.pass(peer, message);
        List<Held> due = held.stream().filter(this::isDue).toList();
        held.removeAll(due);
        due.forEach(late -> insider.send(late.peer(), late.compact()));
    }

    private boolean isDue(Held late) {
        return late.compact().ref().round() < round
                || (awaited <= 0 && late.peer() % 2 == 0)
                || insider.clock().nowMillis() - late.sinceMillis() > MAX_DELAY_MILLIS;
    }
}

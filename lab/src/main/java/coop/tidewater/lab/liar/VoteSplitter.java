package coop.tidewater.lab.liar;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/**
 * A hostile network at one honest node: it only delays. In each round it keeps back the events of as many creators as the
 * round can do without. Half of the nodes get them just before their next witness and half just after, so that the votes
 * on those creators' witnesses are split.
 */
public final class VoteSplitter implements Middleman {
    /** It must give in at last, or it would be a partition. */
    private static final int MAX_DELAY_MILLIS = 400;

    private record Held(int peer, CompactEvent compact, long sinceMillis) {}

    private final Insider insider;
    private final List<Held> held = new ArrayList<>();
    private long ownRound = -1;
    private int witnessesSeen;

    public VoteSplitter(Insider insider) {
        this.insider = insider;
    }

    @Override
    public void logged(Event event) {
        if (insider.isOwn(event.ref()) && event.round() != ownRound) {
            ownRound = event.round();
            witnessesSeen = 0;
        }
        witnessesSeen += event.round() == ownRound && event.slot().isWitness() ? 1 : 0;
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        if (message instanceof CompactEvent compact && isKeptBack(compact.ref())) {
            held.add(new Held(peer, compact, insider.clock().nowMillis()));
        } else {
            replica.pass(peer, message);
        }
        List<Held> due = held.stream()
                .filter(late -> !isKeptBack(late.compact().ref())
                        || insider.clock().nowMillis() - late.sinceMillis() > MAX_DELAY_MILLIS)
                .toList();
        held.removeAll(due);
        due.forEach(late -> replica.pass(late.peer(), late.compact()));
    }

    private boolean isKeptBack(EventRef event) {
        Roster roster = insider.roster();
        boolean isVictim = (event.creator() + event.round()) % roster.size() < roster.tolerated();
        boolean hearsInTime = (insider.self() + event.creator()) % 2 == 0;
        boolean isLastMoment = event.round() == ownRound && witnessesSeen >= roster.supermajority();
        return isVictim && event.round() >= ownRound && !(hearsInTime && isLastMoment);
    }
}

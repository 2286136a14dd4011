package coop.tidewater.lab.liar;

import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;

/** Takes everything and gives nothing, except its own events to a fixed third of its peers. */
final class Withholder implements Middleman {
    private final Insider insider;
    private final Set<Integer> favoured;

    Withholder(Insider insider) {
        this.insider = insider;
        var peers = new ArrayList<Integer>();
        insider.roster().seats().forEach(seat -> peers.add(seat.id()));
        peers.removeIf(peer -> peer == insider.self());
        Collections.shuffle(peers, insider.random());
        this.favoured = Set.copyOf(peers.subList(0, Math.ceilDiv(peers.size(), 3)));
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {
        boolean passes = switch (message) {
            case CompactEvent compact -> insider.isOwn(compact.ref()) && favoured.contains(peer);
            // These keep it up to date, and make it look worth asking.
            case Message.Pull _, Message.Inventory _, Message.Request _, Message.Status _, Message.Echo _ -> true;
            default -> false;
        };
        if (passes) {
            links.pass(peer, message);
        }
    }

    @Override
    public void incoming(int peer, Message message, Channel replica) {
        if (!(message instanceof Message.ForwardBatch)) {
            replica.pass(peer, message);
        }
    }

    @Override
    public boolean ignoresClients() {
        return true;
    }
}

package coop.tidewater.lab.micro;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.wan.Sites;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import java.util.ArrayList;
import java.util.List;

/**
 * Wide events on the target's network: each node makes one every 100 ms, naming the newest that has reached it from
 * every other. A forker keeps several histories going, shows each to other nodes, and is never shunned.
 */
final class WideGraph {
    private static final int PACE_MILLIS = 100;
    private static final Signature BLANK = Signature.of(new byte[Signature.BYTES]);

    private final int nodes;
    private final Hashgraph graph;
    private final List<List<List<Event>>> historiesByCreator = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();

    private WideGraph(int nodes, int historiesPerForker) {
        this.nodes = nodes;
        graph = new Hashgraph(nodes, Rules.standard(nodes));
        for (int creator = 0; creator < nodes; creator++) {
            boolean forks = creator % 3 == 0 && creator > 0;
            var histories = new ArrayList<List<Event>>();
            while (histories.size() < (forks ? historiesPerForker : 1)) {
                histories.add(new ArrayList<>());
            }
            historiesByCreator.add(histories);
        }
    }

    /** The events, parents first. Just under a third of the nodes keep {@code historiesPerForker} histories each. */
    static List<Event> of(int nodes, int historiesPerForker, int eventCount) {
        var wide = new WideGraph(nodes, historiesPerForker);
        for (long turn = 0; wide.events.size() < eventCount; turn++) {
            int creator = (int) (turn % nodes);
            for (int face = 0; face < wide.historiesByCreator.get(creator).size(); face++) {
                wide.create(creator, face, turn * PACE_MILLIS / nodes);
            }
        }
        return List.copyOf(wide.events.subList(0, eventCount));
    }

    private void create(int creator, int face, long nowMillis) {
        List<Event> own = historiesByCreator.get(creator).get(face);
        var parents = new ArrayList<EventRef>();
        if (!own.isEmpty()) {
            parents.add(own.getLast().ref());
        }
        for (int other = 0; other < nodes; other++) {
            List<List<Event>> histories = historiesByCreator.get(other);
            long sentByMillis = nowMillis - Sites.roundTripMillis(creator, other) / 2;
            if (other != creator) {
                histories.get((creator + face) % histories.size()).reversed().stream()
                        .filter(event -> event.timeMillis() <= sentByMillis)
                        .findFirst()
                        .ifPresent(event -> parents.add(event.ref()));
            }
        }
        long round = graph.draft(creator, parents).round();
        int index = !own.isEmpty() && own.getLast().round() == round
                ? own.getLast().slot().index() + 1
                : 0;
        var slot = new Slot(creator, round, index);
        Event event = Event.create(
                Hash.ZERO, EpochId.first(Hash.ZERO), slot, parents, nowMillis + face, Payload.EMPTY, _ -> BLANK);
        if (graph.add(event) != Admission.ADDED) {
            throw new IllegalStateException(event + " was not admitted");
        }
        own.add(event);
        events.add(event);
    }
}

package coop.tidewater.lab.played;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** What the played nodes say to the real one, and how they share out their clients' actions. For the graph's thread. */
final class PlayedGossip {
    private static final int BATCH_ITEMS = 4;
    /** The real node declines at once or never, so only the newest batches need to be remembered. */
    private static final int REMEMBERED_BATCHES = 1024;

    /** A node that has made no event for so long is offered nothing, and what it was offered this long before is taken for lost. */
    private static final long SILENCE_MILLIS = 1_000;

    private record Offer(List<Item> items, long sentMillis) {}

    private final List<PlayedNode> nodes;
    private final PlayedGraph graph;
    private final Ledger ledger;
    private final Executor donor;
    private final SplittableRandom random;
    private final Map<Long, Offer> offered = new HashMap<>();
    private final AtomicLong blocksServed = new AtomicLong();
    private long batchNumber;

    PlayedGossip(List<PlayedNode> nodes, PlayedGraph graph, Ledger ledger, Executor donor, SplittableRandom random) {
        this.donor = donor;
        this.nodes = nodes;
        this.graph = graph;
        this.ledger = ledger;
        this.random = random;
    }

    /** Any thread may ask. */
    long blocksServed() {
        return blocksServed.get();
    }

    /** Handing on evens out a real network's load, so here it is even from the start. The real node is offered its part. */
    void spread(List<Item> actions) {
        for (int from = 0; from < actions.size(); from += BATCH_ITEMS) {
            List<Item> items = actions.subList(from, Math.min(actions.size(), from + BATCH_ITEMS));
            if (random.nextInt(nodes.size() + 1) == 0 && !isRealNodeSilent()) {
                var batch = new Message.ForwardBatch(++batchNumber, List.copyOf(items), false);
                offered.put(batch.number(), new Offer(batch.items(), PlayedGraph.nowMillis()));
                offered.remove(batch.number() - REMEMBERED_BATCHES);
                anyNode().send(batch);
            } else {
                PlayedNode one = anyNode();
                PlayedNode other = anyNode();
                items.forEach((one.itemsWaiting() <= other.itemsWaiting() ? one : other)::carry);
            }
        }
    }

    void receive(PlayedNode node, Message message) {
        switch (message) {
            case CompactEvent compact -> graph.receive(node, compact);
            case Message.ForwardBatch batch -> batch.items().forEach(node::carry);
            case Message.Declined(long number) -> {
                Offer offer = offered.remove(number);
                if (offer != null) {
                    offer.items().forEach(node::carry);
                }
            }
            case Message.Pull pull -> pull.wants().forEach(want -> graph.serve(node, want));
            case Message.Status status -> {
                node.pushes = wantsPushes(status);
                node.send(new Message.Echo(status.token()));
            }
            case Message.Request request -> donor.execute(() -> serve(node, request));
            default -> {}
        }
    }

    private boolean wantsPushes(Message.Status status) {
        return switch (status.listening()) {
            case YES -> true;
            case UNLESS_FAR_BEHIND ->
                ledger.certified().header().height() - status.certifiedHeight() <= 2L * Tuning.CURRENT_LAG_BLOCKS;
            case NO -> false;
        };
    }

    /** Some may then be carried twice, as among real nodes. */
    void takeBackOffers() {
        if (isRealNodeSilent()) {
            offered.values().stream()
                    .filter(offer -> offer.sentMillis() > graph.realNodeHeardMillis() - SILENCE_MILLIS)
                    .forEach(offer -> offer.items().forEach(anyNode()::carry));
            offered.clear();
        }
    }

    private boolean isRealNodeSilent() {
        return PlayedGraph.nowMillis() > graph.realNodeHeardMillis() + SILENCE_MILLIS;
    }

    void sendAnyStatus() {
        sendStatus(anyNode());
    }

    void sendStatus(PlayedNode node) {
        node.send(new Message.Status(
                ledger.committee().id(),
                ledger.certified().header().height(),
                graph.highestRound(),
                graph.tipsAt(node),
                graph.tipOf(PlayedNodes.REAL_NODE).map(Event::signedHeader),
                Message.Listening.UNLESS_FAR_BEHIND,
                Message.Witness.YES,
                0));
    }

    private void serve(PlayedNode node, Message.Request request) {
        byte[] answer = request.answerFrom(ledger);
        if (request instanceof Message.AskBlock asked && asked.withBody() && answer.length > 0) {
            blocksServed.incrementAndGet();
        }
        Message.Slice.of(request, answer).forEach(node::send);
    }

    private PlayedNode anyNode() {
        PlayedNode node = nodes.get(random.nextInt(nodes.size()));
        return node.isDead ? anyNode() : node;
    }
}

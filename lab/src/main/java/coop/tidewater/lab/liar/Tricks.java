package coop.tidewater.lab.liar;

import coop.tidewater.hashgraph.Lottery;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/** The lies that take only a few lines. */
public final class Tricks {
    private Tricks() {}

    /** Sends half of its peers, or all of them, events that are now and then twisted. */
    public static Middleman twist(Insider insider, Twist twist, boolean toAll) {
        return new Forker(insider, 2, peer -> toAll ? 1 : peer % 2, twist);
    }

    /** Sends the peers with even ids its share of the block before. */
    public static Middleman spoilShares() {
        return new Middleman() {
            private final TreeMap<Long, BlsShare> shares = new TreeMap<>();

            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (message instanceof Message.Share share && peer % 2 == 0) {
                    shares.put(share.height(), share.signature());
                    BlsShare stale = shares.getOrDefault(share.height() - 1, share.signature());
                    shares.headMap(share.height() - 1).clear();
                    links.pass(
                            peer,
                            new Message.Share(
                                    share.height(), share.certifiedHeight(), share.wantedRoundMillis(), stale));
                } else {
                    links.pass(peer, message);
                }
            }
        };
    }

    /** Forges, and vouches for every event unchecked, so for the other forgers' too. */
    public static Middleman vouchFalsely(Insider insider) {
        var forger = new Forger(insider);
        return new Middleman() {
            @Override
            public void logged(Event event) {
                forger.logged(event);
                if (!event.payload().isEmpty()) {
                    // Twice, in case vouches are counted in place of vouchers.
                    insider.sendToAll(Vouch.of(event.epoch(), List.of(event.ref())));
                    insider.sendToAll(Vouch.of(event.epoch(), List.of(event.ref())));
                }
            }
        };
    }

    /** Takes batches without a word, and carries the first item of each at most. */
    public static Middleman swallowBatches(Insider insider) {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                if (!(message instanceof Message.ForwardBatch batch)) {
                    replica.pass(peer, message);
                } else if (insider.random().nextBoolean()) {
                    insider.smuggle(batch.items().stream().limit(1).toList());
                }
            }
        };
    }

    /** Has its clients' actions ordered, and tells them nothing. */
    public static Middleman withholdReceipts() {
        return new Middleman() {
            @Override
            public boolean answersClients() {
                return false;
            }
        };
    }

    /** Shows an event with a low ticket to one peer alone, so that this one chooses otherwise than the rest. */
    public static Middleman winOnlyAt(Insider insider, int confidant) {
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (peer == confidant
                        || !(message instanceof CompactEvent event && insider.isOwn(event.ref()))
                        || !Lottery.hasLowTicket(
                                event.signed().header(), insider.roster().size())) {
                    links.pass(peer, message);
                }
            }
        };
    }

    /** Sends witnesses of rounds that have not begun, in place of its events. They never enter a graph, but they do arrive. */
    public static Middleman announceRounds(Insider insider, int roundsAhead) {
        return new Middleman() {
            private long announcedRound;

            @Override
            public void logged(Event event) {
                int self = insider.roster().creatorOf(insider.self());
                if (self >= 0 && event.round() + roundsAhead > announcedRound) {
                    announcedRound = event.round() + roundsAhead;
                    insider.sendToAll(CompactEvent.whole(insider.sign(
                            new Slot(self, announcedRound, 0),
                            List.of(),
                            Math.max(0, insider.clock().wallMillis()),
                            Payload.EMPTY)));
                }
            }

            @Override
            public boolean gagsReplica() {
                return true;
            }
        };
    }

    /** Answers each event by telling everyone that it lacks it, and by giving them false hashes of its parents. */
    public static Middleman askForRepairs(Insider insider) {
        return new Middleman() {
            @Override
            public void incoming(int peer, Message message, Channel replica) {
                replica.pass(peer, message);
                if (message instanceof CompactEvent event
                        && event.ref().round() > 0
                        && event.ref().creator() == insider.roster().creatorOf(peer)) {
                    EventRef ref = event.ref();
                    long[] older = {Slot.pack(ref.creator(), ref.round() - 1, 0)};
                    insider.sendToAll(new Message.Inventory(event.epoch(), older));
                    insider.sendToAll(new Message.Parents(ref, Collections.nCopies(event.parentCount(), ref.hash())));
                }
            }
        };
    }

    /** Tells the lie to one peer alone, and shows the others no events and no shares. */
    public static Middleman onlyTo(int confidant, Middleman lie) {
        return new Middleman() {
            @Override
            public void outgoing(int peer, Message message, Channel links) {
                if (peer == confidant || !(message instanceof CompactEvent || message instanceof Message.Share)) {
                    lie.outgoing(peer, message, links);
                }
            }

            @Override
            public void logged(Event event) {
                lie.logged(event);
            }
        };
    }
}

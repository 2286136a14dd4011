package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.STALL_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Answers peers' {@link Polls}. A question is long and an answer short, so a question stands for a while, and is answered again when there is news. */
public final class PollServer {
    /** Of one peer's questions the last stand, up to this many events for each seat. */
    private static final int STANDING_PER_SEAT = 3;

    private static final class Question {
        final List<EventRef> events = new ArrayList<>();
        long firstNumber;
        long askedMillis;

        // What the peer has been told.
        BitSet held = new BitSet();
        BitSet backed = new BitSet();

        void forgetFirst(int count) {
            held = held.get(count, events.size());
            backed = backed.get(count, events.size());
            events.subList(0, count).clear();
            firstNumber = numberOf(count);
        }

        /** The peer chooses where its numbers begin, so they go round. */
        long numberOf(int bit) {
            return (firstNumber + bit) & Long.MAX_VALUE;
        }
    }

    private final Roster roster;
    private final Backing backing;
    private final Peers peers;
    private final Clock clock;
    private final Map<Integer, Question> standing = new LinkedHashMap<>();
    private final Set<EventRef> unbacked = new LinkedHashSet<>();
    private long reviewedVersion;

    public PollServer(Roster roster, Availability availability, Peers peers, Clock clock) {
        this.roster = roster;
        this.backing = availability.backing();
        this.peers = peers;
        this.clock = clock;
    }

    public void serve(int peer, Message.AskHeld ask) {
        if (ask.epoch() != roster.epoch() || !peers.get(peer).maySendPoll(clock.nowMillis())) {
            return;
        }
        Question question = standing.computeIfAbsent(peer, _ -> new Question());
        if (ask.firstNumber() != question.numberOf(question.events.size())) {
            question.forgetFirst(question.events.size());
            question.firstNumber = ask.firstNumber();
        }
        question.events.addAll(ask.events());
        question.forgetFirst(Math.max(0, question.events.size() - STANDING_PER_SEAT * Polls.seatsToSizeFor(roster)));
        question.askedMillis = clock.nowMillis();
        answer(peer, question, Math.max(0, question.events.size() - ask.events().size()));
    }

    private void answer(int peer, Question question, int fromBit) {
        var news = new Message.Held(roster.epoch(), question.firstNumber, new BitSet(), new BitSet());
        for (int bit = question.backed.nextClearBit(fromBit);
                bit < question.events.size();
                bit = question.backed.nextClearBit(bit + 1)) {
            EventRef event = question.events.get(bit);
            if (!backing.holds(event)) {
                continue;
            }
            if (backing.backs(event)) {
                news.held().set(bit);
                news.backed().set(bit);
            } else {
                news.held().set(bit, !question.held.get(bit));
                unbacked.add(event);
            }
        }
        if (!news.held().isEmpty() && peers.isConnected(peer)) {
            question.held.or(news.held());
            question.backed.or(news.backed());
            peers.send(peer, news);
        }
    }

    /** What peers ask about, and this node holds but does not back. */
    Set<EventRef> unbacked() {
        return unbacked;
    }

    public void review() {
        if (standing.isEmpty()) {
            return;
        }
        standing.values().removeIf(question -> clock.nowMillis() - question.askedMillis > STALL_MILLIS);
        if (reviewedVersion != backing.version() || standing.isEmpty()) {
            reviewedVersion = backing.version();
            unbacked.clear();
            standing.forEach((peer, question) -> answer(peer, question, 0));
        }
    }
}

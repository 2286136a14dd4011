package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.ANYONE_EVERY_TRIES;
import static coop.tidewater.replica.Tuning.MIN_SPARE_SHARE;
import static coop.tidewater.replica.Tuning.PULLS_PER_PEER;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.VAIN_PULL_SHARE;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.fetch.Fetcher;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.TokenBucket;
import coop.tidewater.replica.peers.LinkEstimate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Bounds the bytes that are asked for in vain. A pull that is slow to be answered is repeated, and if that is because this node's link is
 * full, the copies keep it full. So every pull is paid for, and only one that helps earns more. Each peer has an account of its own,
 * so liars can empty only theirs.
 */
final class PullBudget implements Fetcher.Budget {
    /** So the only holder of a hoard is soon asked for all that its window allows. */
    private static final int PULLS_EARNED = 2;

    private static final class Account {
        final TokenBucket bytes = new TokenBucket();
        int earnedPulls;
    }

    private final int rosterSize;
    private final LinkEstimate link;
    private final Clock clock;
    private final List<Account> byPeer = new ArrayList<>();
    private final TokenBucket longShots = new TokenBucket();

    /** The peer that has earned by each slot. */
    private final SlotTable<Integer> helpers;

    /** By creator, when a push of its last came after a pull had brought the event. The oldest is first. */
    private final SequencedMap<Integer, Long> overtakenMillis = new LinkedHashMap<>();

    private double eventBytes = 1;

    PullBudget(int rosterSize, LinkEstimate link, Clock clock) {
        this.rosterSize = rosterSize;
        this.link = link;
        this.clock = clock;
        this.helpers = new SlotTable<>(rosterSize);
    }

    /** A pull is priced by the events of the last round or so. */
    void sawEvent(long bytes) {
        eventBytes += ((double) bytes - eventBytes) / rosterSize;
    }

    /** How many usual events the whole link carries in a second. */
    double eventsPerSecond() {
        return (double) link.configuredBytesPerSecond() / eventBytes;
    }

    @Override
    public boolean mayAsk(int peer) {
        return accountOf(peer).earnedPulls > 0 || balanceOf(accountOf(peer).bytes, rosterSize) > 0;
    }

    @Override
    public void asked(int peer) {
        Account account = accountOf(peer);
        if (account.earnedPulls > 0) {
            account.earnedPulls--;
        } else {
            account.bytes.spend(eventBytes);
        }
    }

    @Override
    public boolean takeALongShot() {
        boolean isLeft = balanceOf(longShots, ANYONE_EVERY_TRIES) > 0;
        longShots.spend(isLeft ? eventBytes : 0);
        return isLeft;
    }

    /** The peer was asked for the event, and is the first to send it. */
    void helped(int peer, EventRef event) {
        earn(peer, PULLS_EARNED);
        helpers.set(event.packedSlot(), peer);
    }

    /**
     * Its creator's push has come too, so the pull only doubled the traffic. But liars can be late on purpose. So the helper loses what it
     * earned only while most creators are, which shows that the queue is this node's own.
     */
    void pushedAfterAll(EventRef event) {
        if (helpers.get(event.packedSlot()) instanceof Integer helper) {
            overtakenMillis.putLast(event.creator(), clock.nowMillis());
            while (clock.nowMillis() - overtakenMillis.firstEntry().getValue() > STUCK_MILLIS) {
                overtakenMillis.pollFirstEntry();
            }
            earn(helper, 2 * overtakenMillis.size() >= rosterSize ? -PULLS_EARNED : 0);
        }
    }

    private void earn(int peer, long pulls) {
        Account account = accountOf(peer);
        account.earnedPulls = Math.clamp(account.earnedPulls + pulls, 0, PULLS_PER_PEER);
    }

    void forgetBelow(long floor) {
        helpers.dropBelow(floor, _ -> {});
    }

    /** Together the parts can save up a second of the link. */
    private double balanceOf(TokenBucket account, int parts) {
        double partBytes = (double) link.configuredBytesPerSecond() / parts;
        double share = VAIN_PULL_SHARE * Math.max(link.share(), MIN_SPARE_SHARE);
        return account.refill(clock.nowMillis(), share * partBytes, partBytes);
    }

    private Account accountOf(int peer) {
        while (byPeer.size() <= peer) {
            byPeer.add(new Account());
        }
        return byPeer.get(peer);
    }
}

package coop.tidewater.node.rescue;

import static coop.tidewater.node.rescue.Rescue.check;

import coop.tidewater.node.rescue.LastBlocks.Uncertified;
import coop.tidewater.node.rescue.RescueFolder.SignedOffer;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The step {@link Rescue#plan}: works out the blocks that all offers decide, and the restart after them. */
record RescuePlanner(StoppedNode node, RescueFolder folder, InstantSource clock, Consumer<String> say) {
    Hash plan(StoppedLedger ledger, Set<Integer> absent) throws IOException {
        Remains remains = Remains.of(node.genesis(), node.ownRemains(ledger));
        SortedMap<Integer, SignedOffer> offers = folder.gatherInto(remains, List.of(), say);
        if (remains.newestRoster().epoch()
                > ledger.engine().certified().header().nextEpoch()) {
            // Events are passed over while their epoch's roster is unknown.
            remains.add(node.ownRemains(ledger));
            offers = folder.gatherInto(remains, List.of(), _ -> {});
        }
        Optional<RescueLock> lock = node.bindingLock(folder, remains.newestRoster());
        Roster roster = lock.map(RescueLock::roster).orElse(remains.newestRoster());
        SortedMap<Integer, Hash> digests = digestsOf(offers, roster, absent);

        long askedMillis = folder.latestAskedBy(digests.keySet(), clock.millis() + RescuePlan.MAX_LEAD_MILLIS);
        long timeMillis = Math.max(clock.millis(), askedMillis + 1);
        RescuePlan plan;
        if (lock.isPresent()) {
            say.accept("This node is locked on a restart, so it plans the same one again.");
            plan = lock.get().plan().again(digests, timeMillis);
        } else {
            Hash nonce = RescuePlan.nonceOf(digests);
            new RemadeBlocks(node, folder).vouch(ledger.engine());
            var last = new LastBlocks(ledger, remains, nonce, Optional.empty());
            List<Uncertified> derived = last.derive();
            check(
                    !derived.isEmpty(),
                    "this node's state does not reach block " + remains.top().height()
                            + last.failed()
                                    .map(round -> ", since " + round.getMessage())
                                    .orElse("")
                            + ". Have another make the plan");
            last.failed().map(FailedRound::advice).ifPresent(say);
            plan = new RescuePlan(
                    remains.bytes(),
                    Uncertified.headersOf(derived),
                    remains.lineage().id(),
                    nonce,
                    digests,
                    timeMillis);
        }
        plan.requireEnoughOf(roster);
        folder.propose(plan);
        Hash hash = plan.hash(node.network());
        say.accept(plan.describe(roster) + " Tell all operators this hash: " + hash);
        return hash;
    }

    private SortedMap<Integer, Hash> digestsOf(
            SortedMap<Integer, SignedOffer> offers, Roster roster, Set<Integer> absent) {
        List<Integer> awaited = roster.seats().stream()
                .filter(seat -> !absent.contains(seat.id()) && !folder.isBy(seat, offers.get(seat.id())))
                .map(Seat::id)
                .toList();
        check(
                awaited.isEmpty(),
                "the nodes " + awaited
                        + " have not offered with their seats' keys, and may hold the only trace of a receipt. Offers of version 1's release do not count. Wait for them, or name them with --without");
        var digests = new TreeMap<Integer, Hash>();
        offers.forEach((seat, offer) -> digests.put(seat, offer.digest()));
        digests.keySet().removeAll(absent);
        return digests;
    }
}

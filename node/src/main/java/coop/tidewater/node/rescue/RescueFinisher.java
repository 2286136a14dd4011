package coop.tidewater.node.rescue;

import static coop.tidewater.node.rescue.Rescue.check;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.LastBlocks.Uncertified;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The step {@link Rescue#finish}: takes the signed blocks into the ledger, and readies the folder for the next epoch. */
record RescueFinisher(StoppedNode node, RescueFolder folder, Consumer<String> say) {
    boolean finish(RescuePlan plan) throws IOException {
        Remains remains = Remains.of(node.genesis(), plan.remains());
        Roster roster = remains.newestRoster();
        Committee closing = remains.lineage().newest();
        GoodShares onRestart = folder.shares(plan, plan.restart(), closing);
        check(onRestart.certified().isPresent(), "only " + onRestart.tally());
        check(remains.isKeptBy(plan.headers()), Examination.DOES_NOT_FOLLOW);
        boolean isFresh = plan.beginsAFreshEpoch();

        node.carryOver();
        if (isFresh && !plan.offers().containsKey(node.id())) {
            saveWhatOnlyTheLogDecides(plan.restart());
        }
        boolean holdsRestart;
        boolean isBlank;
        try (var ledger = node.openLedger()) {
            holdsRestart = holdsRestart(ledger, plan);
            if (!holdsRestart) {
                // With its own events, since the planner may have left out one that holds a post's text.
                remains.add(node.ownRemains(ledger));
                check(
                        remains.isKeptBy(plan.headers()),
                        "this node holds block " + remains.top().height()
                                + ", which the restart has lost. Keep its data folder as the record of that, and start it with an empty one");
                new RemadeBlocks(node, folder).takeIn(ledger, remains, plan.restart(), say);
                holdsRestart = takeIn(ledger, plan, remains);
            }
            isBlank = ledger.engine().certified().header().height() == 0
                    && ledger.engine().block(1).isEmpty();
        }
        holdsRestart = holdsRestart || takeInLentLedger(plan, remains, isBlank);
        // Only now is it sure that the next epoch begins with this restart, and so after whatever the node has
        // forgotten.
        if (isFresh
                && cannotHaveForgotten(plan.restart())
                && node.lastSigned().hasSignedRestart(node.hashOf(plan.restart()))
                && !node.lastSigned().hasRunIn(plan.restart().nextEpoch())) {
            node.lastSigned().endDoubt();
            node.data().declare(DataFolder.Origin.NEW);
        }
        if (holdsRestart) {
            RescueLock.removeIfBefore(roster.epoch() + 1, node.data());
        }
        say.accept(
                isFresh
                        ? "The restart is certified. Start the node"
                                + (holdsRestart ? "." : ": it fetches what it lacks from the others.")
                        : "The saved blocks are certified. The last of them changes the roster, and the new one needs a rescue of its own. Keep the node stopped, and begin again with 'offer', in a new folder.");
        return isFresh;
    }

    /** A node that the plan goes without has not endorsed it, so its log may decide more. */
    private void saveWhatOnlyTheLogDecides(BlockHeader restart) throws IOException {
        try (StoppedLedger ledger = node.openCopyOfLedger()) {
            if (ledger.engine() instanceof Version1Engine
                    || ledger.engine().certified().header().height() < restart.height()) {
                new LateDisk(ledger.engine(), node.logged())
                        .saveFrom(restart.height(), node.config().dataFolder())
                        .ifPresent(advice -> say.accept("This disk decides more than the plan saves, so " + advice));
            }
        }
    }

    /** A liar may plan the restart of an earlier rescue again, to nodes that have run after it and lost all record of that. */
    private boolean cannotHaveForgotten(BlockHeader restart) throws IOException {
        return EndorsedPlans.read(node.data()).sawTheMakingOf(node.hashOf(restart))
                || RescueLock.read(node.data()).filter(RescueLock::hadStopped).isPresent();
    }

    /** It replaces only a ledger that holds no block. Any other may have the only copy of some, so it is merged into that. */
    private boolean takeInLentLedger(RescuePlan plan, Remains remains, boolean isOwnBlank) throws IOException {
        boolean holdsRestart = node.withLentLedger(
                folder,
                say,
                lent -> (holdsRestart(lent, plan) || takeIn(lent, plan, remains))
                        && (isOwnBlank || (lent.engine() instanceof LiveEngine(Ledger live) && node.mergeFrom(live))));
        if (holdsRestart && isOwnBlank) {
            node.data().keepBorrowedLedger();
        }
        return holdsRestart;
    }

    private static boolean holdsRestart(StoppedLedger ledger, RescuePlan plan) {
        return ledger.engine().lineage().endOf(plan.restart().epoch()).stream()
                .anyMatch(change -> change.lastBlock().header().equals(plan.restart()));
    }

    /** False for a node that is further behind than the plan begins, which catches up in the usual way. */
    private boolean takeIn(StoppedLedger ledger, RescuePlan plan, Remains remains) throws IOException {
        List<Uncertified> derived = new LastBlocks(ledger, remains, plan.nonce(), Optional.of(plan.restart())).derive();
        if (derived.isEmpty() || !plan.headers().containsAll(Uncertified.headersOf(derived))) {
            return false;
        }
        var certified = new ArrayList<CertifiedHeader>();
        for (Uncertified block : derived) {
            certified.add(folder.shares(plan, block.header(), block.signers())
                    .certified()
                    .orElseThrow(
                            () -> new SetupException("block " + block.header().height() + " lacks signatures")));
        }
        certified.forEach(ledger::certify);
        return true;
    }
}

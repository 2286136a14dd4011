package coop.tidewater.node.rescue;

import static coop.tidewater.node.rescue.Rescue.check;

import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.rescue.Endorsement.Subject;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Set;
import java.util.function.Consumer;

/** The step {@link Rescue#endorse}: all that must hold of a plan before this node gives its word. */
record RescueEndorser(StoppedNode node, RescueFolder folder, InstantSource clock, Consumer<String> say) {
    void endorse(RescuePlan plan, ToldEpoch reached, Set<Integer> absent) throws IOException {
        Hash agreed = plan.hash(node.network());
        var examination = new Examination(plan, node.genesis(), folder, say);
        Roster roster = examination.roster();
        examination.requireReaches(reached);
        RescueNotes notes = RescueNotes.read(node.data());
        check(
                roster.creatorOf(node.id()) < 0 || node.keys().holds(roster.seat(roster.creatorOf(node.id()))),
                "these are not the keys of seat " + node.id() + " in epoch " + roster.epoch()
                        + ". Is the backup from before a 'roster replace'? If new keys await their vote, name the *.retired file as 'keys' in node.conf until then");
        check(
                plan.offers().containsKey(node.id()),
                "the plan goes without this node. To take part, offer, and have it planned again");
        check(
                notes.offered(plan, node.id()) && notes.mayEndorse(agreed),
                "the plan is not made from a new offer of this node's: it has run, offered or endorsed since. Offer, and have it planned again");
        check(
                absent.equals(Set.copyOf(plan.leftOut(roster))),
                "the plan goes without the nodes " + plan.leftOut(roster)
                        + ". Name just those with --without, if you agree: they may hold the only trace of a receipt");
        plan.requireEnoughOf(roster);
        if (Version.isRetired(roster.version()) && RescueLock.isOfVersion1(node.data())) {
            // If every seat endorses, no honest one has signed that restart.
            check(
                    absent.isEmpty() && !node.lastSigned().hasSignedARestartInto(roster.epoch() + 1),
                    "this node has locked a plan with the old release, and has signed it, or a node that is left out may have."
                            + " Finish that rescue with the old release first");
        }
        if (!node.hasGoneThrough(plan)) {
            node.lastSigned().requireMayRestartAt(plan.restart().nextEpoch(), node.hashOf(plan.restart()));
        }

        boolean isWorkedOut;
        byte[] ownRemains;
        try (StoppedLedger ledger = node.openCopyOfLedger()) {
            ownRemains = node.ownRemains(ledger);
            new RemadeBlocks(node, folder).vouch(ledger.engine());
            isWorkedOut = examination.workOut(ledger, ownRemains);
        }
        isWorkedOut = isWorkedOut
                || node.withLentLedger(
                        folder,
                        say,
                        lent -> new Examination(plan, node.genesis(), folder, _ -> {}).workOut(lent, ownRemains));
        requireLogEndsBy(plan);
        check(
                node.bindingLock(folder, roster).stream()
                        .allMatch(lock -> lock.plan().restart().equals(plan.restart())),
                "this node is locked on another restart, which may have been signed. Endorse again after all others have. If it still refuses, have it make the plan, which will be of that one");
        requireMadeSince(notes.offerMillis(), plan);
        Subject subject = Subject.of(plan, node.network());
        noteInOrder(subject);
        new RescueNotes(notes.offer(), notes.offerMillis(), agreed).write(node.data());
        folder.endorse(
                Endorsement.of(node.id(), subject, isWorkedOut, node.keys().nodeKey()));
        say.accept(plan.describe(roster) + " Endorsed.");
    }

    /** A log may have outlasted both the ledger and the file beside the key, and then be all that tells of a later epoch. */
    private void requireLogEndsBy(RescuePlan plan) {
        long loggedEpoch = node.logged().newestEpoch();
        check(
                !plan.beginsAFreshEpoch() || loggedEpoch <= plan.closing().number(),
                "the plan restarts epoch " + plan.closing().number() + ", but this node's event log shows that epoch "
                        + loggedEpoch
                        + " has begun. Get the offer of a node whose ledger has reached it. Only if there is none, put data/events aside");
    }

    /** Or what it had endorsed by a fast clock would release this plan's locks, even once somebody has signed. */
    private void noteInOrder(Subject subject) throws IOException {
        EndorsedPlans earlier = EndorsedPlans.read(node.data());
        earlier.outdating(subject).ifPresent(millis -> {
            throw new SetupException("this node has endorsed another restart in a plan dated "
                    + Instant.ofEpochMilli(millis) + ", so its clock has gone back. Offer, and have it planned again");
        });
        earlier.writeWith(subject, node.data());
    }

    /** So each plan that a node endorses is later than the one before, and a liar cannot leave it without a later one. */
    private void requireMadeSince(long offerMillis, RescuePlan plan) {
        check(
                plan.timeMillis() > offerMillis,
                "the plan is dated " + Instant.ofEpochMilli(plan.timeMillis()) + ", and this node offered at "
                        + Instant.ofEpochMilli(offerMillis)
                        + ". Offer, and have it planned again");
        check(
                plan.timeMillis() <= clock.millis() + RescuePlan.MAX_LEAD_MILLIS,
                "the plan is dated " + Instant.ofEpochMilli(plan.timeMillis())
                        + ", which is still to come in a thousand years. Try again, or offer and have it planned again");
    }
}

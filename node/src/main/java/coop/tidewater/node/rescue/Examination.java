package coop.tidewater.node.rescue;

import static coop.tidewater.node.rescue.Rescue.check;

import coop.tidewater.node.rescue.LastBlocks.Uncertified;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Holds a plan against a node's own disk and against the offers in the folder. Each check throws if the plan would lose something. */
final class Examination {
    static final String DOES_NOT_FOLLOW = "the plan's blocks do not follow from what it holds";

    private final RescuePlan plan;
    private final RescueFolder folder;
    private final Consumer<String> say;

    /** The plan's at first, and then all that is known. */
    private final Remains remains;

    private final Committee closing;

    Examination(RescuePlan plan, Genesis genesis, RescueFolder folder, Consumer<String> say) {
        this.plan = plan;
        this.folder = folder;
        this.say = say;
        this.remains = Remains.of(genesis, plan.remains());
        this.closing = remains.lineage().newest();
    }

    /** Of the epoch that the plan ends. */
    Roster roster() {
        return closing.roster();
    }

    /**
     * The plan must lead to its restart by itself, or nobody could finish it. And nothing else that is known may lead further.
     * Says whether the ledger could work the blocks out.
     */
    boolean workOut(StoppedLedger ledger, byte[] ownRemains) throws IOException {
        check(remains.isKeptBy(plan.headers()), DOES_NOT_FOLLOW);
        addNewestBlockOf(ledger);
        requireKept();
        var last = new LastBlocks(ledger, remains, plan.nonce(), Optional.empty());
        boolean isCurrent = last.advance();
        check(
                !isCurrent
                        || ledger.engine().applied().equals(plan.restart())
                        || ledger.engine()
                                .applied()
                                .hash(closing.network())
                                .equals(plan.restart().previous()),
                DOES_NOT_FOLLOW);

        int planned = remains.eventCount();
        remains.add(ownRemains);
        boolean hasOwnEvents = remains.eventCount() == planned;
        requireKeepsTheOffers();
        check(plan.closing().equals(closing.id()), DOES_NOT_FOLLOW);
        if (!isCurrent) {
            check(hasOwnEvents, "the plan lacks events that this node has offered. Have another make the plan");
            return false;
        }
        List<Uncertified> derived = last.derive();
        check(
                !derived.isEmpty() && derived.getLast().header().equals(plan.restart()),
                "this node's disk, or the offer of a node that is left out, decides more than the plan saves. Make the plan again");
        derived.forEach(this::requireCanCertify);
        last.failed().map(FailedRound::advice).ifPresent(say);
        return plan.headers().containsAll(Uncertified.headersOf(derived));
    }

    /** The part that needs no state: no certified block is lost. */
    void requireKeepsWhatIsCertified(StoppedLedger ledger) throws IOException {
        addNewestBlockOf(ledger);
        requireKeepsTheOffers();
    }

    /** No file can show that a roster is the newest: a node that missed the change sees the same as if there had been none. */
    void requireReaches(ToldEpoch told) {
        requireNewest(told.number());
        check(
                told.isIn(remains.lineage()),
                "the plan is of a history that has another epoch " + told.number() + " than " + told
                        + ", so a rescue has given one of the two up. Have an operator whose node is in the network's make the plan");
    }

    private void addNewestBlockOf(StoppedLedger ledger) {
        Lineage own = ledger.engine().lineage();
        check(
                remains.lineage().contains(own.id()) || own.contains(closing.id()),
                "the plan and this node's ledger are of two histories, so a rescue has given one of them up. If the ledger's is the"
                        + " network's, make the plan here. If not, put this data folder aside, and offer again");
        remains.add(Remains.encode(own.changes(), ledger.engine().certified(), List.of(), LoggedEvents.NONE));
    }

    private void requireKeepsTheOffers() throws IOException {
        folder.gatherInto(remains, plan.takingPart(closing.roster()), say);
        requireKept();
    }

    private void requireKept() {
        requireNewest(remains.newestRoster().epoch());
        check(
                remains.isKeptBy(plan.headers()),
                "the plan would lose block " + remains.top().height()
                        + ", whose certificate is on this disk or in an offer. Make the plan again");
    }

    /** Or the planner could choose whose endorsements count, and with which keys. */
    private void requireNewest(long reachedEpoch) {
        check(
                reachedEpoch <= closing.id().number(),
                "the plan is for the nodes of epoch " + closing.id().number() + ", but epoch " + reachedEpoch
                        + " has begun. Have an operator whose node has reached it make the plan");
    }

    /** A block of an earlier epoch is among them if a liar has shown that epoch's end, and kept its blocks. */
    private void requireCanCertify(Uncertified block) {
        Set<BlsPublicKey> held =
                plan.takingPart(closing.roster()).stream().map(Seat::blockKey).collect(Collectors.toSet());
        Roster signers = block.signers().roster();
        check(
                signers.seats().stream()
                                .map(Seat::blockKey)
                                .filter(held::contains)
                                .count()
                        >= signers.supermajority(),
                "too few who take part have the keys to certify block "
                        + block.header().height()
                        + ". Get an offer that holds that block, or take out the one that tells of a later epoch");
    }
}

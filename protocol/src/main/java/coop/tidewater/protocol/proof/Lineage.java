package coop.tidewater.protocol.proof;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Histories;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The epochs of one history, from the genesis on, each begun by a block that the one before certified. It says which blocks belong
 * to that history, for nodes, clients and files alike. It never changes.
 */
public final class Lineage {
    private final Genesis genesis;
    private final List<EpochChange> changes;

    /** By epoch, so there is one more than there are changes. */
    private final List<Committee> committees;

    private Lineage(Genesis genesis, List<EpochChange> changes, List<Committee> committees) {
        this.genesis = genesis;
        this.changes = changes;
        this.committees = committees;
    }

    public static Lineage of(Genesis genesis) {
        return new Lineage(genesis, List.of(), List.of(Committee.of(genesis)));
    }

    /** @throws UnprovedException naming the first change that does not follow from the epoch before it */
    public Lineage then(List<EpochChange> more) {
        Lineage longer = thenTrusting(more);
        IntStream.range(changes.size(), longer.changes.size())
                .parallel()
                .filter(epoch -> !longer.committees
                        .get(epoch)
                        .certifies(longer.changes.get(epoch).lastBlock()))
                .findFirst()
                .ifPresent(epoch -> {
                    throw brokenAt(epoch);
                });
        return longer;
    }

    /** As {@link #then}, for changes whose certificates have been checked already. */
    public Lineage thenTrusting(List<EpochChange> more) {
        var all = new ArrayList<>(committees);
        for (EpochChange change : more) {
            Committee ending = all.getLast();
            if (!change.fits(ending.roster())) {
                throw brokenAt(ending.id().number());
            }
            all.add(ending.after(change.lastBlock().header(), change.next()));
        }
        return new Lineage(
                genesis, Stream.concat(changes.stream(), more.stream()).toList(), List.copyOf(all));
    }

    private static UnprovedException brokenAt(long epoch) {
        return new UnprovedException("epoch " + epoch + " did not certify the roster after it");
    }

    /** As it was during that epoch. All of it, if it has not come so far. */
    public Lineage upTo(long epoch) {
        return epoch >= changes.size()
                ? this
                : new Lineage(genesis, changes.subList(0, (int) epoch), committees.subList(0, (int) epoch + 1));
    }

    public Genesis genesis() {
        return genesis;
    }

    /** By the epoch that each ends. */
    public List<EpochChange> changes() {
        return changes;
    }

    public Committee newest() {
        return committees.getLast();
    }

    /** The second after the last block under an older version than that one, or else after the founding. */
    public long firstSecondOf(int version) {
        return changes.stream()
                .map(change -> change.lastBlock().header())
                .filter(last -> committees.get((int) last.epoch()).roster().version() < version)
                .mapToLong(last -> last.timeMillis() / 1000 + 1)
                .max()
                .orElse(genesis.timeMillis() / 1000 + 1);
    }

    /** Of the newest epoch. */
    public EpochId id() {
        return newest().id();
    }

    public Optional<Committee> committee(long epoch) {
        return epoch < committees.size() ? Optional.of(committees.get((int) epoch)) : Optional.empty();
    }

    public boolean contains(EpochId epoch) {
        return committee(epoch.number()).filter(own -> own.id().equals(epoch)).isPresent();
    }

    /** Whether the block is of this history: the genesis, or certified in one of its epochs between that epoch's beginning and its end. */
    public boolean certifies(Anchor block) {
        return block.certified()
                .map(this::certifies)
                .orElseGet(() -> block.header().equals(genesis.header()));
    }

    public boolean certifies(CertifiedHeader block) {
        return certifies(block, Committee::certifies);
    }

    /** For a simulation, whose nodes sign more cheaply. */
    public boolean certifies(CertifiedHeader block, BiPredicate<Committee, CertifiedHeader> hasSigned) {
        return !excludes(block.header())
                && committee(block.header().epoch())
                        .filter(signers -> hasSigned.test(signers, block))
                        .isPresent();
    }

    /** The same for all of a block, with its body. */
    public boolean certifies(Block block) {
        return block.hasItsBody()
                && certifies(block.certified())
                && block.hasSignedEvidence(committees.get((int) block.header().epoch()));
    }

    /** Whether the epoch of that block's number is known to begin after it, or to have ended without it. */
    public boolean excludes(BlockHeader block) {
        return endOf(block.epoch()).filter(end -> !end.admits(block)).isPresent()
                || endOf(block.epoch() - 1)
                        .filter(start ->
                                block.height() <= start.lastBlock().header().height()
                                        || predatesInVersion1(block, start))
                        .isPresent();
    }

    /** Its certificate would hold for an epoch of that number that a rescue has abandoned. */
    private static boolean predatesInVersion1(BlockHeader block, EpochChange start) {
        return start.next().version() == Version.FIRST
                && block.timeMillis() < start.lastBlock().header().timeMillis();
    }

    public Optional<EpochChange> endOf(long epoch) {
        return epoch >= 0 && epoch < changes.size() ? Optional.of(changes.get((int) epoch)) : Optional.empty();
    }

    /** Whether its certificate leaves open if a rescue under version 1 has abandoned that block. */
    public boolean isAmbiguous(BlockHeader block) {
        return !block.endsEpoch()
                && committee(block.epoch())
                        .filter(own -> own.roster().version() == Version.FIRST)
                        .isPresent()
                && mayBeAmbiguous(block.height());
    }

    /** Whether that height lies between such a rescue and the end of that version. */
    public boolean mayBeAmbiguous(long height) {
        boolean followsARescue = false;
        for (EpochChange change : changes) {
            if (height <= change.lastBlock().header().height()) {
                break;
            }
            if (change.next().version() > Version.FIRST) {
                return false;
            }
            followsARescue |= change.isRestart();
        }
        return followsARescue;
    }

    /** The first epoch that the two have ended in different ways. Empty if one of them only goes further. */
    public OptionalLong partsFrom(Lineage other) {
        return LongStream.range(0, Math.min(changes.size(), other.changes.size()))
                .filter(epoch -> !other.contains(committees.get((int) epoch + 1).id()))
                .findFirst();
    }

    /** The first epoch since the last restart, or since the genesis. Within one branch nothing is ever given up. */
    public EpochId branch() {
        return newest().branch();
    }

    /** As they stand for the actions that follow that block, as far as this lineage has come. */
    public Histories historiesAfter(BlockHeader block) {
        return committee(block.nextEpoch()).orElseGet(this::newest).histories();
    }

    /** The restarts that have ended that epoch or later ones, the oldest first. */
    public List<BlockHeader> restartsFrom(long epoch) {
        return changes.stream()
                .skip(epoch)
                .map(change -> change.lastBlock().header())
                .filter(BlockHeader::isRestart)
                .toList();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Lineage lineage && id().equals(lineage.id());
    }

    @Override
    public int hashCode() {
        return id().hashCode();
    }

    @Override
    public String toString() {
        return "the lineage of " + id();
    }
}

package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Checks what is promised however many disks are lost. Every node is honest. */
final class HistoryMonitor {
    private static final int BLOCKS_PER_SAMPLE = 256;

    private static final int COUNTERSIGNED_PER_SAMPLE = 32;

    private record Seen(int node, long height) {}

    /** A majority's signatures on that block. */
    private record Call(Committee committee, BlockHeader block) {}

    private record Place(EpochId epoch, Slot slot) {}

    /** A disk that has lost nothing since so many losses. */
    private record Disk(Computer computer, int losses) {
        boolean isWhole() {
            return computer.losses() == losses;
        }
    }

    private final Findings findings = new Findings();
    private final int supermajority;
    private final Map<Place, Hash> events = new HashMap<>();
    /** The blocks that nodes have answered clients from. */
    private final NavigableMap<Long, BlockHeader> answered = new TreeMap<>();

    private final NavigableMap<Long, Set<Disk>> signers = new TreeMap<>();
    private final Set<BlockHeader> givenUp = new HashSet<>();
    private final Map<Integer, Long> answeredHeights = new HashMap<>();

    /** By node, the block whose share it has sent last. */
    private final Map<Integer, Long> sharedHeights = new HashMap<>();

    /** By height, all that have sent a share. */
    private final Map<Long, Set<Integer>> sharers = new HashMap<>();

    private final Map<Seen, Call> calls = new HashMap<>();
    private final Story story;

    /** The highest that any node has had a certificate for. */
    private long claimedHeight;

    /** @param supermajority of the largest roster that there will be */
    HistoryMonitor(int supermajority, Story story) {
        this.story = story;
        this.supermajority = supermajority;
    }

    Findings findings() {
        return findings;
    }

    void sent(Computer sender, Message message) {
        if (message instanceof CompactEvent event) {
            Hash first = events.putIfAbsent(
                    new Place(event.epochId(), event.ref().slot()), event.ref().hash());
            if (first != null && !first.equals(event.ref().hash())) {
                findings.add(
                        Promise.P6,
                        "an honest node has signed " + event.ref().slot() + " of " + event.epochId() + " twice");
            }
        }
        if (message instanceof Message.Status status) {
            claimedHeight = Math.max(claimedHeight, status.certifiedHeight());
        }
        if (message instanceof Message.Share share) {
            claimedHeight = Math.max(claimedHeight, share.certifiedHeight());
            sharers.computeIfAbsent(share.height(), _ -> new HashSet<>()).add(sender.id());
        }
        if (message instanceof Message.Share share && !sender.volume().hasDied()) {
            requireRecoverable(sender, share.height());
        }
        // A node that a rescue went without may sign the blocks of its own history again, but never answers from them.
        if (message instanceof Message.Share share
                && sender.status().filter(NodeStatus::isServing).isPresent()) {
            signers.computeIfAbsent(share.height(), _ -> new HashSet<>()).add(new Disk(sender, sender.losses()));
        }
    }

    /** From here on that node's share of the block may be a countersignature. */
    void shown(int node, BlockHeader block, Lineage lineage) {
        lineage.committee(block.epoch())
                .filter(committee -> committee.roster().version() >= Version.FOURTH
                        && 2 * sharers.getOrDefault(block.height(), Set.of()).size()
                                > committee.roster().size())
                .ifPresentOrElse(
                        committee -> calls.put(new Seen(node, block.height()), new Call(committee, block)),
                        () -> findings.add(Promise.P1, "node " + node + " was asked to countersign " + block));
    }

    /** Opening a copy of the disk is slow. So it looks wherever a node has skipped a block, and now and then. */
    private void requireRecoverable(Computer signer, long height) {
        long last = sharedHeights.getOrDefault(signer.id(), 0L);
        sharedHeights.put(signer.id(), height);
        Call call = calls.get(new Seen(signer.id(), height));
        boolean isUnexecuted = signer.running()
                .filter(life -> life.node().ledger().applied().height() < height)
                .isPresent();
        if (isUnexecuted) {
            story.tally("blocks_countersigned");
        }
        boolean isSampled = height % (isUnexecuted ? COUNTERSIGNED_PER_SAMPLE : BLOCKS_PER_SAMPLE) == 0;
        if ((height > last + 1 || (height > last && isSampled)) && signer.recoverableHeight() < height) {
            if (call != null && keepsWhatIsUncertified(signer, call)) {
                story.tally("countersigned_above_a_gap");
            } else {
                findings.add(
                        Promise.P1,
                        "node %s has signed block %d, though a loss of power would take it back to %d"
                                .formatted(signer, height, signer.recoverableHeight()));
            }
        }
    }

    /** The one exception: a countersigner may lack blocks below, if those are certified. */
    private boolean keepsWhatIsUncertified(Computer signer, Call call) {
        long round = call.block.round();
        long uncertified = Math.max(1, call.block.height() - claimedHeight);
        return signer.keepsTheEventsOf(call.committee, Math.max(0, round + 1 - uncertified), round);
    }

    /** The block may be a peer's, whose answer it has relayed. */
    void gives(Computer node, BlockHeader block) {
        BlockHeader first = answered.putIfAbsent(block.height(), block);
        if (givenUp.contains(block)) {
            findings.add(Promise.P2, "node " + node + " answers from " + block + ", which a rescue gave up");
        } else if (first != null && !first.equals(block)) {
            findings.add(Promise.P1, "node " + node + " answers from " + block + ", in place of " + first);
        }
    }

    /** @param leastHeight the {@link #widelyKnownHeight} when the node started */
    void answers(Computer node, BlockHeader block, long leastHeight) {
        gives(node, block);
        if (block.height() < leastHeight) {
            findings.add(
                    Promise.P4,
                    "node %s answers from block %d, though most had answered from %d before it started"
                            .formatted(node, block.height(), leastHeight));
        }
        answeredHeights.merge(node.id(), block.height(), Math::max);
    }

    /** The highest that a supermajority has answered from. */
    long widelyKnownHeight() {
        return answeredHeights.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(supermajority - 1L)
                .findFirst()
                .orElse(0L);
    }

    /** A rescue may give a block up only if none of its signers takes part with a whole disk, but for countersigners that need an earlier one. */
    void restartsAt(long height, List<Computer> takingPart) {
        for (BlockHeader lost : answered.tailMap(height).values()) {
            if (signers.getOrDefault(lost.height(), Set.of()).stream()
                    .filter(disk ->
                            lost.height() == height || !calls.containsKey(new Seen(disk.computer.id(), lost.height())))
                    .anyMatch(disk -> disk.isWhole() && takingPart.contains(disk.computer))) {
                findings.add(Promise.P1, "a rescue gave up " + lost + ", though a signer took part with its disk");
            }
            givenUp.add(lost);
        }
        if (!answered.tailMap(height).isEmpty()) {
            story.count("rescues_that_gave_blocks_up", "from " + height + " to " + answered.lastKey());
        }
        answered.tailMap(height).clear();
        signers.clear();
        claimedHeight = height;
        answeredHeights.replaceAll((_, reached) -> Math.min(reached, height - 1));
    }

    /** A node that lacks nothing holds every block that was ever answered from and is neither given up nor released. */
    void audit(Computer computer, Ledger ledger) {
        firstLacking(ledger, ledger.governance().archives().released().height())
                .ifPresent(block -> findings.add(Promise.P1, "node " + computer + " lacks " + block));
        firstWithoutLines(ledger)
                .ifPresent(block -> findings.add(Promise.P1, "node " + computer + " lacks the lines of " + block));
    }

    /** Of the blocks that are not released. */
    Optional<BlockHeader> firstWithoutLines(Ledger ledger) {
        return answered.tailMap(ledger.governance().archives().released().height(), false).values().stream()
                .takeWhile(
                        block -> block.height() <= ledger.certified().header().height())
                .filter(block -> block.actionCount() > 0
                        && ledger.lines().volumeAt(block.position()).isEmpty())
                .findFirst();
    }

    Optional<BlockHeader> firstLacking(Ledger ledger, long afterHeight) {
        return answered.tailMap(afterHeight, false).values().stream()
                .takeWhile(
                        block -> block.height() <= ledger.certified().header().height())
                .filter(block -> ledger.blocks(block.height(), 1).stream()
                        .map(Block::header)
                        .noneMatch(block::equals))
                .findFirst();
    }
}

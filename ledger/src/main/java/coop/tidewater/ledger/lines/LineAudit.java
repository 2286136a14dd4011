package coop.tidewater.ledger.lines;

import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.Gaps;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Holds an archive's lines against its blocks. Both lead to a chain for each account, and if those are equal then so is every line.
 * The directories and the proofs are checked only for damage: a false one can hide a line from a node, but not get a false one past it.
 * No block tells the chain from which an account's lines go on after a gap, so those chains are left {@linkplain #unproved unproved}.
 */
public final class LineAudit {
    /** An account's stored lines end with one chain, and go on from another. */
    private record Leap(LineChain from, LineChain to, long nextPosition) {}

    /** An account's chain as of its first block after a gap. Only a certified state can confirm it. */
    public record Claim(long account, LineChain chain) {}

    private final List<Claim> unproved = new ArrayList<>();
    private final ChainTable stored = new ChainTable();
    private final ChainTable derived = new ChainTable();
    private final Map<Long, Deque<Leap>> leaps = new HashMap<>();
    private final Map<Long, LineCatalogue.Volume> volumesByHeight = new HashMap<>();
    private Gaps gaps = Gaps.NONE;
    private long height;
    private long checkedHeight;
    private long gapEnd;

    /** Reads all of the lines. The newest volumes are listed again, since a running archive may have merged them by then. */
    public LineAudit(ArchiveReader archive) {
        follow(archive, LineCatalogue.read(archive).finalVolumes());
        LineCatalogue catalogue = LineCatalogue.read(archive);
        follow(archive, catalogue.volumes());
        catalogue.openGaps().forEach(gap -> gaps = gaps.with(gap.afterHeight() + 1, gap.height() + 1));
    }

    private void follow(ArchiveReader archive, List<LineCatalogue.Volume> volumes) {
        for (LineCatalogue.Volume volume : volumes) {
            volumesByHeight.put(volume.height(), volume);
            if (volume.height() > height) {
                stored.follow(
                        ArchivedLines.all(archive, volume),
                        (group, chain) -> volume.gapEnd() > 0 && noteLeap(group, chain));
                height = volume.height();
            }
        }
    }

    /** Finds damage in what no block vouches for, by the archive's own hashes. A volume that has been merged away meanwhile is no loss. */
    public static void requireIntact(ArchiveReader archive) {
        for (LineCatalogue.Volume volume : LineCatalogue.read(archive).volumes()) {
            if (!VolumeObjects.areIntact(archive, volume)
                    && LineCatalogue.read(archive).volumes().contains(volume)) {
                throw new UnprovedException("an object in " + volume.name("") + " is missing or damaged");
            }
        }
    }

    private boolean noteLeap(LineGroup group, LineChain from) {
        long nextPosition = StatementLine.decode(new Decoder(group.page().lines()), group.after())
                .position();
        return leaps.computeIfAbsent(group.account(), _ -> new ArrayDeque<>(1))
                .add(new Leap(from, group.page().before(), nextPosition));
    }

    /** The last block whose lines the archive has. */
    public long height() {
        return height;
    }

    /** The earlier blocks whose lines it says that it has left out. Only a vote allows that, which the caller must check. */
    public Gaps gaps() {
        return gaps;
    }

    /** Takes every block that the archive has, in order, and throws at the lines' height if they are not theirs. */
    public void check(Block block) {
        BlockHeader header = block.header();
        LineCatalogue.Volume ending = volumesByHeight.get(header.height());
        if (ending != null && (ending.position() != header.position() || ending.timeMillis() != header.timeMillis())) {
            throw new UnprovedException(ending.name("") + " does not end where the catalogue says");
        }
        long next = gaps.firstHeldFrom(checkedHeight + 1);
        if (header.height() != next || next > height) {
            return;
        }
        gapEnd = next == checkedHeight + 1 ? gapEnd : header.firstPosition() - 1;
        BlockLines lines = BlockLines.of(block);
        lines.accounts().forEach(account -> leapIfDue(account, header.position()));
        long[] resuming = lines.accounts()
                .filter(account -> gapEnd > 0 && derived.get(account).chain().position() <= gapEnd)
                .toArray();
        derived.write(lines);
        for (long account : resuming) {
            unproved.add(new Claim(account, derived.get(account).chain()));
        }
        checkedHeight = next;
        if (next == height) {
            LongStream.concat(stored.accounts(), derived.accounts()).forEach(account -> {
                if (leaps.containsKey(account)
                        || !stored.get(account)
                                .chain()
                                .equals(derived.get(account).chain())) {
                    throw new UnprovedException("the lines of account " + account + " are not those of the blocks");
                }
            });
        }
    }

    /** After the last block. */
    public List<Claim> unproved() {
        return List.copyOf(unproved);
    }

    /** Only lines that were in a gap can be leapt over. */
    private void leapIfDue(long account, long position) {
        Deque<Leap> left = leaps.get(account);
        if (left == null) {
            return;
        }
        Leap leap = left.getFirst();
        if (leap.nextPosition <= position
                && leap.from.equals(derived.get(account).chain())
                && leap.from.position() < leap.to.position()
                && leap.to.position() <= gapEnd) {
            derived.change(account, row -> row.with(leap.to));
            left.removeFirst();
            if (left.isEmpty()) {
                leaps.remove(account);
            }
        }
    }

    /** After the last block. The lines are compared only at their own last block, so any that it never came to are not checked. */
    public void requireAllChecked() {
        if (checkedHeight < height) {
            throw new UnprovedException(
                    "they go up to block " + height + ", but it lacks block " + gaps.firstHeldFrom(checkedHeight + 1));
        }
    }
}

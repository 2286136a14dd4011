package coop.tidewater.lab.check;

import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The record of what clients sent and got, in 29 bytes an action, so that tens of millions fit. An action is known by its
 * <em>entry</em>, and by the first 64 bits of its id. What can be judged without the final order is judged as it
 * arrives; {@link OrderCheck} does the rest. One thread writes it.
 */
public final class ClientHistory {
    private static final int PAGE_ENTRIES = 1 << 16;
    private static final Nature[] NATURES = Nature.values();

    /** What the rules must make of an action. */
    public enum Nature {
        /** Well signed, with a number of its own, and allowed. */
        MUST_SUCCEED,
        /** The same, but the rules may say no: a join by someone who is in already. */
        MAY_BE_REJECTED,
        /** One of two, of which exactly one can succeed. */
        RACER,
        /** Its signature covers other bytes. */
        FORGED
    }

    record Race(int first, int second) {}

    private static final class Page {
        final long[] id = new long[PAGE_ENTRIES];
        final long[] position = new long[PAGE_ENTRIES];
        final int[] outcome = new int[PAGE_ENTRIES];
        final float[] sentSeconds = new float[PAGE_ENTRIES];
        final float[] receiptedSeconds = new float[PAGE_ENTRIES];
        final byte[] nature = new byte[PAGE_ENTRIES];
    }

    private final Findings findings;
    private final List<Page> pages = new ArrayList<>();
    private final BitSet succeeded = new BitSet();
    private final BitSet refusedAsUsed = new BitSet();
    private final List<Race> races = new ArrayList<>();
    private final Map<Long, Hash> blockAtHeight = new HashMap<>();
    private int size;
    private long highestPosition;

    public ClientHistory(Findings findings) {
        this.findings = findings;
    }

    /** Records an action's first sending, and returns its entry. */
    public int sent(Hash id, Nature nature, double seconds) {
        return add(id.first(), nature, seconds);
    }

    /** Records, after the run, the first 64 bits of the id of an action whose sender kept no receipt. */
    public void sentByAbuser(long id) {
        add(id, Nature.MAY_BE_REJECTED, Double.NaN);
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves this process.
    private int add(long id, Nature nature, double seconds) {
        int slot = size % PAGE_ENTRIES;
        if (slot == 0) {
            pages.add(new Page());
        }
        Page page = pages.getLast();
        page.id[slot] = id;
        page.nature[slot] = (byte) nature.ordinal();
        page.sentSeconds[slot] = (float) seconds;
        return size++;
    }

    public void raced(int entry, int rivalEntry) {
        races.add(new Race(entry, rivalEntry));
    }

    /** Records a verified receipt: the first, or one for a retry, a resubmission or a replay. */
    public void receipted(int entry, Placement placement, double seconds) {
        Optional<Placement> earlier = receipt(entry);
        if (earlier.isEmpty()) {
            page(entry).position[entry % PAGE_ENTRIES] = placement.position();
            page(entry).outcome[entry % PAGE_ENTRIES] = placement.outcome();
            page(entry).receiptedSeconds[entry % PAGE_ENTRIES] = (float) seconds;
            succeeded.set(entry, placement.succeeded());
        } else if (!earlier.get().equals(placement)) {
            findings.add(Promise.P3, describe(entry) + " has two receipts: " + earlier.get() + " and " + placement);
        }
        highestPosition = Math.max(highestPosition, placement.position());
    }

    /** A node said that the action's number has been used, so that it never can be applied (again). */
    public void refusedAsUsed(int entry) {
        refusedAsUsed.set(entry);
    }

    /** An honest node answered a read from a client that had already seen {@code seenPosition}. */
    public void read(int node, long seenPosition, long answeredPosition) {
        if (answeredPosition < seenPosition) {
            findings.add(
                    Promise.P4,
                    "node %d answered at position %d a client that had seen %d"
                            .formatted(node, answeredPosition, seenPosition));
        }
        highestPosition = Math.max(highestPosition, answeredPosition);
    }

    public void wrongAnswer(int node, String reason) {
        findings.add(Promise.P6, "honest node %d gave a wrong answer: %s".formatted(node, reason));
    }

    /** A receipt or a read hung from this certified block. */
    public void sawBlock(long height, Hash hash) {
        Hash earlier = blockAtHeight.putIfAbsent(height, hash);
        if (earlier != null && !earlier.equals(hash)) {
            findings.add(
                    Promise.P2, "two blocks are certified at height %d: %s and %s".formatted(height, earlier, hash));
        }
    }

    public long highestPosition() {
        return highestPosition;
    }

    public long highestHeight() {
        return blockAtHeight.keySet().stream().max(Long::compare).orElse(0L);
    }

    public int size() {
        return size;
    }

    long id(int entry) {
        return page(entry).id[entry % PAGE_ENTRIES];
    }

    Nature nature(int entry) {
        return NATURES[page(entry).nature[entry % PAGE_ENTRIES]];
    }

    Optional<Placement> receipt(int entry) {
        long position = page(entry).position[entry % PAGE_ENTRIES];
        return position == 0
                ? Optional.empty()
                : Optional.of(new Placement(position, page(entry).outcome[entry % PAGE_ENTRIES], succeeded.get(entry)));
    }

    boolean wasSentAndReceiptedDuring(int entry, Outage outage) {
        int slot = entry % PAGE_ENTRIES;
        return page(entry).position[slot] != 0
                && outage.contains(page(entry).sentSeconds[slot], page(entry).receiptedSeconds[slot]);
    }

    boolean wasRefusedAsUsed(int entry) {
        return refusedAsUsed.get(entry);
    }

    List<Race> races() {
        return races;
    }

    Optional<Hash> blockAt(long height) {
        return Optional.ofNullable(blockAtHeight.get(height));
    }

    String describe(int entry) {
        return "action %016x (sent at %.3f s)".formatted(id(entry), page(entry).sentSeconds[entry % PAGE_ENTRIES]);
    }

    private Page page(int entry) {
        return pages.get(entry / PAGE_ENTRIES);
    }
}

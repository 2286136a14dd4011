package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.migrate.v3.protocol.quota.Budget;
import coop.tidewater.migrate.v3.protocol.quota.Quota;
import coop.tidewater.migrate.v3.protocol.quota.Unarchived;
import coop.tidewater.migrate.v3.protocol.quota.Usage;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** What a co-op may consume, and what its accounts have consumed. Its number is the id of its seat. */
public record Coop(
        Budget budget,
        Usage usage,
        Unarchived unarchived,
        Heaviest heaviest,
        Optional<TreeRoot> tree,
        CoopCredit backing)
        implements StateRecord {
    public static final Coop NEW = new Coop(
            Budget.BASE,
            Usage.NONE,
            Unarchived.NONE,
            new Heaviest(0, Quota.MEMORY, 0, 0),
            Optional.empty(),
            CoopCredit.NONE);

    /**
     * The account that has lately come nearest to one of its own limits, so that a steward can see whom to talk to. It
     * decides nothing, and names nobody while {@code percent} is 0.
     */
    public record Heaviest(long account, Quota quota, long percent, long timeMillis) {
        private static final long REMEMBERED_MILLIS = 24 * 3600_000;

        public boolean yieldsTo(long otherPercent, long nowMillis) {
            return otherPercent > percent || nowMillis - timeMillis > REMEMBERED_MILLIS;
        }
    }

    /** Whether it has any account. The array has a record for every id up to the highest. */
    public boolean exists() {
        return usage.of(Quota.MEMORY) > 0;
    }

    public Usage usageAt(long timeMillis) {
        return usage.at(timeMillis, budget::ofCoop);
    }

    public Coop withBudget(Budget changed) {
        return new Coop(changed, usage, unarchived, heaviest, tree, backing);
    }

    public Coop withUsage(Usage changed) {
        return new Coop(budget, changed, unarchived, heaviest, tree, backing);
    }

    public Coop withUnarchived(Unarchived changed) {
        return new Coop(budget, usage, changed, heaviest, tree, backing);
    }

    public Coop withTree(Optional<TreeRoot> root) {
        return new Coop(budget, usage, unarchived, heaviest, root, backing);
    }

    public Coop withBacking(CoopCredit changed) {
        return new Coop(budget, usage, unarchived, heaviest, tree, changed);
    }

    /** The tree's root and the backing may each be absent. The root holds a hash, and the backing is shorter than one. */
    public static Coop decode(Decoder in) {
        return new Coop(
                Budget.decode(in),
                Usage.decode(in),
                Unarchived.decode(in),
                new Heaviest(in.varint(), in.choice(Quota.values()), in.varint(), in.varint()),
                in.remaining() > Hash.BYTES ? Optional.of(TreeRoot.decode(in)) : Optional.empty(),
                in.remaining() > 0 ? CoopCredit.decode(in) : CoopCredit.NONE);
    }

    @Override
    public void encode(Encoder out) {
        budget.encode(out);
        usage.encode(out);
        unarchived.encode(out);
        out.varint(heaviest.account)
                .choice(heaviest.quota)
                .varint(heaviest.percent)
                .varint(heaviest.timeMillis);
        tree.ifPresent(root -> root.encode(out));
        if (!backing.equals(CoopCredit.NONE)) {
            backing.encode(out);
        }
    }
}

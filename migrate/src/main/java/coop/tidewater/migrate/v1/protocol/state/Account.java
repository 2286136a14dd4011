package coop.tidewater.migrate.v1.protocol.state;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Collected;
import coop.tidewater.migrate.v1.protocol.quota.Usage;
import coop.tidewater.migrate.v1.protocol.statement.LineChain;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;

/**
 * A member, a treasury or an operator.
 *
 * @param key its first key, and nearly always its only one. {@link #accessAt} says who may act for it
 * @param steward whether it may enrol members into its co-op
 * @param frozen whether its actions are stopped. It keeps its credits, and can still be paid
 * @param extended empty if it has one key and nothing else, so that such an account costs nothing more
 * @param wards the accounts on which it may still back a motion as a guardian, so that the loss of its key can stop that motion
 */
public record Account(
        PublicKey key,
        int coop,
        boolean steward,
        boolean frozen,
        long balance,
        UsedNumbers used,
        Roles roles,
        Usage usage,
        LineChain lines,
        Optional<Access> extended,
        List<Long> wards,
        Collected collected)
        implements StateRecord {
    public static final int MAX_WARDS_OF_KEY = 32;
    /** A share for each key, and one for all that have left. */
    public static final int MAX_WARDS = (Access.MAX_KEYS + 1) * MAX_WARDS_OF_KEY;

    private static final int STEWARD = 1;
    private static final int FROZEN = 2;
    private static final int EXTENDED = 4;
    private static final int GUARDS = 8;
    private static final int HAS_PAID_MONTHLY = 16;

    public static Account member(PublicKey key, int coop, long balance) {
        return new Account(
                key,
                coop,
                false,
                false,
                balance,
                UsedNumbers.none(),
                Roles.NONE,
                Usage.NONE,
                LineChain.EMPTY,
                Optional.empty(),
                List.of(),
                Collected.NONE);
    }

    public static Account steward(PublicKey key, int coop, long balance) {
        return new Account(
                key,
                coop,
                true,
                false,
                balance,
                UsedNumbers.none(),
                Roles.NONE,
                Usage.NONE,
                LineChain.EMPTY,
                Optional.empty(),
                List.of(),
                Collected.NONE);
    }

    public Optional<Role> roleIn(long space) {
        return roles.in(space);
    }

    public boolean isIn(long space) {
        return roleIn(space).filter(Role::isInSpace).isPresent();
    }

    public boolean moderates(long space) {
        return roleIn(space).filter(Role::moderates).isPresent();
    }

    public Access accessAt(long timeMillis) {
        return extended.isEmpty() ? Access.of(key) : extended.get().at(timeMillis);
    }

    public Account withAccess(Access access) {
        Optional<Access> kept = access.isPlain() ? Optional.empty() : Optional.of(access);
        return new Account(
                access.keys().getFirst(),
                coop,
                steward,
                frozen,
                balance,
                used,
                roles,
                usage,
                lines,
                kept,
                wards,
                collected);
    }

    public Account withWards(List<Long> newWards) {
        return new Account(
                key, coop, steward, frozen, balance, used, roles, usage, lines, extended, newWards, collected);
    }

    public Account withCollected(Collected newCollected) {
        return new Account(
                key, coop, steward, frozen, balance, used, roles, usage, lines, extended, wards, newCollected);
    }

    public Account withBalance(long newBalance) {
        return new Account(
                key, coop, steward, frozen, newBalance, used, roles, usage, lines, extended, wards, collected);
    }

    public Account withRoles(Roles newRoles) {
        return new Account(
                key, coop, steward, frozen, balance, used, newRoles, usage, lines, extended, wards, collected);
    }

    public Account withUsage(Usage newUsage) {
        return new Account(
                key, coop, steward, frozen, balance, used, roles, newUsage, lines, extended, wards, collected);
    }

    public Account withLines(LineChain newLines) {
        return new Account(
                key, coop, steward, frozen, balance, used, roles, usage, newLines, extended, wards, collected);
    }

    public Account dismissed() {
        return new Account(key, coop, false, frozen, balance, used, roles, usage, lines, extended, wards, collected);
    }

    public Account withFrozen(boolean isFrozen) {
        return new Account(
                key, coop, steward, isFrozen, balance, used, roles, usage, lines, extended, wards, collected);
    }

    public static Account decode(Decoder in) {
        PublicKey key = PublicKey.decode(in);
        int coop = in.varint(Integer.MAX_VALUE);
        int flags = in.varint(STEWARD | FROZEN | EXTENDED | GUARDS | HAS_PAID_MONTHLY);
        return new Account(
                key,
                coop,
                (flags & STEWARD) != 0,
                (flags & FROZEN) != 0,
                in.varint(),
                UsedNumbers.decode(in),
                Roles.decode(in),
                Usage.decode(in),
                LineChain.decode(in),
                (flags & EXTENDED) != 0 ? Optional.of(Access.decode(key, in)) : Optional.empty(),
                (flags & GUARDS) != 0 ? in.list(MAX_WARDS, Decoder::varint) : List.of(),
                (flags & HAS_PAID_MONTHLY) != 0 ? Collected.decode(in) : Collected.NONE);
    }

    @Override
    public void encode(Encoder out) {
        key.encode(out);
        int flags = (steward ? STEWARD : 0)
                | (frozen ? FROZEN : 0)
                | (extended.isPresent() ? EXTENDED : 0)
                | (wards.isEmpty() ? 0 : GUARDS)
                | (collected.marks().isEmpty() ? 0 : HAS_PAID_MONTHLY);
        used.encode(out.varint(coop).octet(flags).varint(balance));
        roles.encode(out);
        usage.encode(out);
        lines.encode(out);
        if (extended.isPresent()) {
            extended.get().encode(out);
        }
        if (!wards.isEmpty()) {
            out.list(wards, (ward, into) -> into.varint(ward));
        }
        if (!collected.marks().isEmpty()) {
            collected.encode(out);
        }
    }
}

package coop.tidewater.protocol.state;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * A member, a treasury or an operator.
 *
 * @param key the one key that speaks for it now
 * @param steward whether it may enrol members into its co-op
 * @param frozen whether its actions are stopped. It keeps its credits, and can still be paid
 */
public record Account(
        PublicKey key,
        int coop,
        boolean steward,
        boolean frozen,
        long balance,
        UsedNumbers used,
        Roles roles,
        Usage usage)
        implements StateRecord {
    public static Account member(PublicKey key, int coop, long balance) {
        return new Account(key, coop, false, false, balance, UsedNumbers.none(), Roles.NONE, Usage.NONE);
    }

    public static Account steward(PublicKey key, int coop, long balance) {
        return new Account(key, coop, true, false, balance, UsedNumbers.none(), Roles.NONE, Usage.NONE);
    }

    public Optional<Role> roleIn(long space) {
        return roles.in(space);
    }

    public boolean isIn(long space) {
        return roleIn(space).filter(Role::isInSpace).isPresent();
    }

    public Account withKey(PublicKey newKey) {
        return new Account(newKey, coop, steward, frozen, balance, used, roles, usage);
    }

    public Account withBalance(long newBalance) {
        return new Account(key, coop, steward, frozen, newBalance, used, roles, usage);
    }

    public Account withRoles(Roles newRoles) {
        return new Account(key, coop, steward, frozen, balance, used, newRoles, usage);
    }

    public Account withUsed(UsedNumbers newUsed) {
        return new Account(key, coop, steward, frozen, balance, newUsed, roles, usage);
    }

    public Account withUsage(Usage newUsage) {
        return new Account(key, coop, steward, frozen, balance, used, roles, newUsage);
    }

    public Account dismissed() {
        return new Account(key, coop, false, frozen, balance, used, roles, usage);
    }

    public Account withFrozen(boolean isFrozen) {
        return new Account(key, coop, steward, isFrozen, balance, used, roles, usage);
    }

    public static Account decode(Decoder in) {
        return new Account(
                PublicKey.decode(in),
                in.varint(Integer.MAX_VALUE),
                in.flag(),
                in.flag(),
                in.varint(),
                UsedNumbers.decode(in),
                Roles.decode(in),
                Usage.decode(in));
    }

    @Override
    public void encode(Encoder out) {
        key.encode(out);
        used.encode(out.varint(coop).flag(steward).flag(frozen).varint(balance));
        roles.encode(out);
        usage.encode(out);
    }
}

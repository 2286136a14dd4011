package coop.tidewater.protocol.state;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A member, a treasury or an operator.
 *
 * @param key its first key, and nearly always its only one. {@link #accessAt} says who may act for it
 * @param steward whether it may enrol members into its co-op
 * @param frozen whether its actions are stopped. It keeps its credits, and can still be paid
 * @param balance is negative only within its {@link CreditLine}
 */
public record Account(
        PublicKey key,
        int coop,
        Salt salt,
        boolean steward,
        boolean frozen,
        long balance,
        UsedNumbers used,
        Roles roles,
        Usage usage,
        LineChain lines,
        Extras extras)
        implements StateRecord, HasDeadlines<Account> {
    public static final int MAX_WARDS_OF_KEY = 32;
    /** A share for each key, and one for all that have left. */
    public static final int MAX_WARDS = (Access.MAX_KEYS + 1) * MAX_WARDS_OF_KEY;

    private static final int STEWARD = 1;
    private static final int FROZEN = 2;
    private static final int EXTENDED = 4;
    private static final int GUARDS = 8;
    private static final int HAS_PAID_MONTHLY = 16;
    private static final int HAS_CHANGED_KEY = 32;
    private static final int HAS_MORE_ROLES = 64;
    private static final int HAS_TREE = 128;
    private static final int HAS_CREDIT = 256;
    private static final int CREDITOR = 512;
    private static final int CLOSED = 1024;
    private static final int TRAITS = CREDITOR | CLOSED;
    private static final int ALL_FLAGS = 2047;

    /**
     * The parts that an account may lack, and that then cost nothing. An ordinary transfer changes none.
     *
     * @param extended empty if it has one key and nothing else
     * @param wards the accounts on which it may still back a motion as a guardian, so that the loss of its key can stop that motion
     * @param openedWith the {@linkplain #markOf mark} of the key that opened it, once another has been its first
     * @param traits the flags that stand for no further bytes
     */
    public record Extras(
            Optional<Access> extended,
            List<Long> wards,
            Collected collected,

            OptionalLong openedWith,
            Optional<TreeRoot> tree,
            Optional<CreditLine> creditLine,
            int traits) {
        static final Extras NONE = new Extras(
                Optional.empty(),
                List.of(),
                Collected.NONE,
                OptionalLong.empty(),
                Optional.empty(),
                Optional.empty(),
                0);

        private int flags() {
            return (extended.isPresent() ? EXTENDED : 0)
                    | (wards.isEmpty() ? 0 : GUARDS)
                    | (collected.marks().isEmpty() ? 0 : HAS_PAID_MONTHLY)
                    | (openedWith.isPresent() ? HAS_CHANGED_KEY : 0)
                    | (tree.isPresent() ? HAS_TREE : 0)
                    | (creditLine.isPresent() ? HAS_CREDIT : 0)
                    | traits;
        }

        private static Extras decode(
                Decoder in, int flags, PublicKey key, OptionalLong openedWith, Optional<CreditLine> creditLine) {
            return flags < EXTENDED
                    ? NONE
                    : new Extras(
                            (flags & EXTENDED) != 0 ? Optional.of(Access.decode(key, in)) : Optional.empty(),
                            (flags & GUARDS) != 0 ? in.list(MAX_WARDS, Decoder::varint) : List.of(),
                            (flags & HAS_PAID_MONTHLY) != 0 ? Collected.decode(in) : Collected.NONE,
                            openedWith,
                            (flags & HAS_TREE) != 0 ? Optional.of(TreeRoot.decode(in)) : Optional.empty(),
                            creditLine,
                            flags & TRAITS);
        }

        private void encode(Encoder out) {
            if (extended.isPresent()) {
                extended.get().encode(out);
            }
            if (!wards.isEmpty()) {
                out.list(wards, (ward, into) -> into.varint(ward));
            }
            if (!collected.marks().isEmpty()) {
                collected.encode(out);
            }

            if (tree.isPresent()) {
                tree.get().encode(out);
            }
        }
    }

    public static Account member(PublicKey key, int coop, long balance) {
        return opened(key, coop, false, balance);
    }

    public static Account steward(PublicKey key, int coop, long balance) {
        return opened(key, coop, true, balance);
    }

    private static Account opened(PublicKey key, int coop, boolean steward, long balance) {
        return new Account(
                key,
                coop,
                Salt.FIRST,
                steward,
                false,
                balance,
                UsedNumbers.none(),
                Roles.NONE,
                Usage.NONE,
                LineChain.EMPTY,
                Extras.NONE);
    }

    /** A key's first eight bytes. */
    public static long markOf(PublicKey key) {
        return new Decoder(key.bytes()).fixed64();
    }

    /** What the account is found by that this key opened in this co-op. */
    public static long openingMark(PublicKey key, int coop) {
        return markOf(key) ^ coop;
    }

    /** That of an encoded account, which never changes. It reads no more than it must. */
    public static long openingMark(Decoder in) {
        long ofFirstKey = in.fixed64();
        in.skip(PublicKey.BYTES - Long.BYTES);
        long coop = in.varint();
        Salt.decode(in);
        return decodeOpenedWith(in, in.varint(ALL_FLAGS)).orElse(ofFirstKey) ^ coop;
    }

    /** Of an encoded account. It reads no more than it must. */
    public static boolean hasTree(Decoder in) {
        return (flagsOf(in) & HAS_TREE) != 0;
    }

    /** Likewise, whether some of its roles are in its tree. */
    public static boolean hasMoreRoles(Decoder in) {
        return (flagsOf(in) & HAS_MORE_ROLES) != 0;
    }

    private static int flagsOf(Decoder in) {
        in.skip(PublicKey.BYTES);
        in.varint();
        Salt.decode(in);
        return in.varint(ALL_FLAGS);
    }

    /** Whether an encoded account has one key, no invitation, and no flag but that of its tree. It reads no more than it must. */
    public static boolean isPlain(Decoder in) {
        if ((flagsOf(in) & ~HAS_TREE) != 0) {
            return false;
        }
        in.varint();
        UsedNumbers.decode(in);
        return !Roles.decode(in, false).mayHaveInvitations();
    }

    public Optional<Access> extended() {
        return extras.extended;
    }

    public List<Long> wards() {
        return extras.wards;
    }

    public Collected collected() {
        return extras.collected;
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
        return extended().isEmpty() ? Access.of(key) : extended().get().at(timeMillis);
    }

    public boolean hasDelay() {
        return extended().isPresent() && extended().get().hasDelay();
    }

    @Override
    public Account putOff(long millis) {
        return hasDelay() ? withAccess(extended().orElseThrow().putOff(millis)) : this;
    }

    public Account withAccess(Access access) {
        Optional<Access> kept = access.isPlain() ? Optional.empty() : Optional.of(access);
        PublicKey first = access.keys().getFirst();
        OptionalLong openedWith =
                first.equals(key) ? extras.openedWith : OptionalLong.of(extras.openedWith.orElse(markOf(key)));
        return with(first, new Extras(kept, wards(), collected(), openedWith, tree(), creditLine(), extras.traits));
    }

    public Account withWards(List<Long> newWards) {
        return with(
                key,
                new Extras(extended(), newWards, collected(), extras.openedWith, tree(), creditLine(), extras.traits));
    }

    public Account withCollected(Collected newCollected) {
        return with(
                key,
                new Extras(extended(), wards(), newCollected, extras.openedWith, tree(), creditLine(), extras.traits));
    }

    @Override
    public Optional<TreeRoot> tree() {
        return extras.tree;
    }

    public Account withTree(Optional<TreeRoot> root) {
        return with(
                key,
                new Extras(extended(), wards(), collected(), extras.openedWith, root, creditLine(), extras.traits));
    }

    public Optional<CreditLine> creditLine() {
        return extras.creditLine;
    }

    public Account withCreditLine(Optional<CreditLine> line) {
        return with(key, new Extras(extended(), wards(), collected(), extras.openedWith, tree(), line, extras.traits));
    }

    public long creditLimit() {
        return creditLine().isEmpty() ? 0 : creditLine().get().limit();
    }

    /** The most that it can pay, unless its co-op has left or is over its ceiling. */
    public long spendable() {
        return Math.max(0, balance + creditLimit());
    }

    /** What it takes of its co-op's ceiling. The record has the balance plus this, which is never negative. */
    public long backed() {
        return backedBy(creditLine());
    }

    private static long backedBy(Optional<CreditLine> line) {
        return line.isEmpty() ? 0 : line.get().backed();
    }

    /** Whether it has ever had a claim on anybody. Only then is a payment to it held against its tree. */
    public boolean isCreditor() {
        return (extras.traits & CREDITOR) != 0;
    }

    public Account asCreditor() {
        return withTraits(extras.traits | CREDITOR);
    }

    /** It is no co-op's member, though its last one still answers for its room. It can pay out what it has, and little else. */
    public boolean isClosed() {
        return (extras.traits & CLOSED) != 0;
    }

    /** A rescue has taken its number out of use. Nobody has acted for it, and nobody can. */
    public boolean isRetired() {
        return isClosed() && key().equals(PublicKey.nobodys()) && usage().equals(Usage.NONE);
    }

    public Account closed() {
        return dismissed().withTraits(extras.traits | CLOSED);
    }

    /** As an ordinary member of that co-op, with the {@linkplain #openingMark opening mark} that it had. */
    public Account movedTo(int newCoop) {
        OptionalLong openedWith = OptionalLong.of(extras.openedWith.orElse(markOf(key)) ^ coop ^ newCoop);
        var moved =
                new Extras(extended(), wards(), collected(), openedWith, tree(), creditLine(), extras.traits & ~CLOSED);
        return new Account(key, newCoop, salt, false, frozen, balance, used, roles, usage, lines, moved);
    }

    private Account withTraits(int traits) {
        return with(key, new Extras(extended(), wards(), collected(), extras.openedWith, tree(), creditLine(), traits));
    }

    private Account with(PublicKey first, Extras newExtras) {
        return new Account(first, coop, salt, steward, frozen, balance, used, roles, usage, lines, newExtras);
    }

    public Account withBalance(long newBalance) {
        return new Account(key, coop, salt, steward, frozen, newBalance, used, roles, usage, lines, extras);
    }

    public Account withRoles(Roles newRoles) {
        return new Account(key, coop, salt, steward, frozen, balance, used, newRoles, usage, lines, extras);
    }

    public Account withUsed(UsedNumbers newUsed) {
        return new Account(key, coop, salt, steward, frozen, balance, newUsed, roles, usage, lines, extras);
    }

    public Account withUsage(Usage newUsage) {
        return new Account(key, coop, salt, steward, frozen, balance, used, roles, newUsage, lines, extras);
    }

    public Account withSalt(Salt newSalt) {
        return new Account(key, coop, newSalt, steward, frozen, balance, used, roles, usage, lines, extras);
    }

    /** @param secret from {@link Salt#secretOfLine} */
    public Account withLine(LineChain newLines, Hash secret) {
        Salt stirred = salt.stirredWith(secret);
        return new Account(key, coop, stirred, steward, frozen, balance, used, roles, usage, newLines, extras);
    }

    public Account dismissed() {
        return new Account(key, coop, salt, false, frozen, balance, used, roles, usage, lines, extras);
    }

    public Account withFrozen(boolean isFrozen) {
        return new Account(key, coop, salt, steward, isFrozen, balance, used, roles, usage, lines, extras);
    }

    public static Account decode(Decoder in) {
        PublicKey key = PublicKey.decode(in);
        int coop = in.varint(Integer.MAX_VALUE);
        Salt salt = Salt.decode(in);
        int flags = in.varint(ALL_FLAGS);
        OptionalLong openedWith = decodeOpenedWith(in, flags);
        Optional<CreditLine> line = (flags & HAS_CREDIT) != 0 ? Optional.of(CreditLine.decode(in)) : Optional.empty();
        return new Account(
                key,
                coop,
                salt,
                (flags & STEWARD) != 0,
                (flags & FROZEN) != 0,
                in.varint() - backedBy(line),
                UsedNumbers.decode(in),
                Roles.decode(in, (flags & HAS_MORE_ROLES) != 0),
                Usage.decode(in),
                LineChain.decode(in),
                Extras.decode(in, flags, key, openedWith, line));
    }

    private static OptionalLong decodeOpenedWith(Decoder in, int flags) {
        return (flags & HAS_CHANGED_KEY) != 0 ? OptionalLong.of(in.fixed64()) : OptionalLong.empty();
    }

    @Override
    public void encode(Encoder out) {
        key.encode(out);
        out.varint(coop);
        if (!salt.equals(Salt.NONE)) {
            AccountCard.encodeDetails(this, out);
            salt.encode(out);
        }
        out.varint((steward ? STEWARD : 0)
                | (frozen ? FROZEN : 0)
                | (roles.hasMore() ? HAS_MORE_ROLES : 0)
                | extras.flags());
        if (extras.openedWith.isPresent()) {
            out.fixed64(extras.openedWith.getAsLong());
        }
        if (extras.creditLine.isPresent()) {
            extras.creditLine.get().encode(out);
        }
        used.encode(out.varint(balance + backed()));
        roles.encode(out);
        usage.encode(out);
        lines.encode(out);
        extras.encode(out);
    }
}

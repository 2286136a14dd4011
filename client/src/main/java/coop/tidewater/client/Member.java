package coop.tidewater.client;

import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.wire.Encoder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Signs for one account, giving each action the next number (nonce). It is thread-safe. Two devices that sign for one account
 * at the same time must start from numbers far apart, or one of each two actions with the same number will be turned away.
 */
public final class Member {
    /** An action whose outcome is unknown is either applied within this time, or provably never. */
    public static final Duration LIFETIME = Duration.ofMinutes(10);

    private static final int MAX_GAP = 1 << 20;
    private static final SecureRandom DICE = new SecureRandom();

    private final Hash network;
    private final long account;
    private final SigningKey key;
    private final AtomicLong nextNumber;
    private final LedgerClock clock;
    private boolean hasSkipped;

    /** For signing with no node at hand, by the device's clock alone. Otherwise use {@link LedgerClient#member}, or after a rescue {@link LedgerClock#after}. */
    public Member(Hash network, long account, SigningKey key, long nextNumber) {
        this(network, account, key, nextNumber, new LedgerClock());
    }

    public Member(Hash network, long account, SigningKey key, long nextNumber, LedgerClock clock) {
        this.clock = clock;
        this.network = network;
        this.account = account;
        this.key = key;
        this.nextNumber = new AtomicLong(nextNumber);
    }

    public long account() {
        return account;
    }

    public long nextNumber() {
        return nextNumber.get();
    }

    /** Once. A node that showed an old state could otherwise have an old action signed again to the byte, and pass off its receipt. */
    synchronized void skipSomeNumbers() {
        if (!hasSkipped) {
            hasSkipped = true;
            nextNumber.addAndGet(DICE.nextInt(MAX_GAP));
        }
    }

    public Action sign(Operation operation) {
        return sign(operation, clock.expiryAfter(LIFETIME));
    }

    /** @param expiryMillis from a {@link LedgerClock} */
    public Action sign(Operation operation, long expiryMillis) {
        // A thief who holds another of the account's keys could keep taking its next number first.
        int gap = operation instanceof Operation.Vote(long ward, Motion.Halt _) && ward == account
                ? DICE.nextInt(MAX_GAP)
                : 0;
        return Action.sign(
                network, clock.history(), account, key, nextNumber.getAndAdd(gap + 1L) + gap, expiryMillis, operation);
    }

    /** For a steward: vouches for the name of an account of their co-op. Nothing is sent. */
    public NameCard attest(long named, String name) {
        return NameCard.attest(network, account, key, named, name);
    }

    /** What the links of a {@link MemberRegister} follow from. Only this key gives it. */
    public Hash registerSecret() {
        var message = new Encoder().text("commons/register/1");
        network.encode(message);
        return Hash.of(key.sign(message.varint(account).toBytes()).bytes());
    }
}

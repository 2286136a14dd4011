package coop.tidewater.protocol.state;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.Optional;

/**
 * What can be proved of an account without showing the rest of it.
 *
 * @param extended empty if it has one key and nothing else. Anybody is shown {@linkplain Access#shownToAll a part}, and its guardians the whole
 */
public record AccountCard(PublicKey key, int coop, boolean steward, boolean frozen, Optional<Access> extended)
        implements HasDeadlines<AccountCard> {
    /** Each is followed by a zero. No number begins so, and an account of version 1 has its flags there. */
    private static final int PLAIN = 0x80;

    private static final int DETAILED = 0x81;
    private static final int MAX_DETAILS_BYTES = 512;
    private static final int SALT_BYTES = 16;

    private record Details(boolean steward, boolean frozen, Optional<Access> shown, Hash ofAccess) {
        static Details of(byte[] bytes, PublicKey key) {
            return bytes.length == 0
                    ? new Details(false, false, Optional.empty(), Hash.ZERO)
                    : Decoder.whole(bytes, in -> {
                        boolean steward = in.flag();
                        boolean frozen = in.flag();
                        return in.flag()
                                ? new Details(steward, frozen, Optional.of(Access.decode(key, in)), Hash.decode(in))
                                : new Details(steward, frozen, Optional.empty(), Hash.ZERO);
                    });
        }
    }

    /** With its whole access. */
    public static AccountCard of(Account account) {
        return new AccountCard(account.key(), account.coop(), account.steward(), account.frozen(), account.extended());
    }

    public Access accessAt(long timeMillis) {
        return extended.map(access -> access.at(timeMillis)).orElseGet(() -> Access.of(key));
    }

    @Override
    public AccountCard putOff(long millis) {
        return new AccountCard(key, coop, steward, frozen, extended.map(access -> access.putOff(millis)));
    }

    /** It stands in for the account where only its keys and its votes matter. */
    public Account asAccount() {
        return Account.member(key, coop, 0).withFrozen(frozen).withAccess(extended.orElseGet(() -> Access.of(key)));
    }

    static void encodeDetails(Account account, Encoder out) {
        if (!account.steward() && !account.frozen() && account.extended().isEmpty()) {
            out.octet(PLAIN).octet(0);
            return;
        }
        Encoder details = new Encoder()
                .flag(account.steward())
                .flag(account.frozen())
                .flag(account.extended().isPresent());
        account.extended().ifPresent(access -> {
            access.shownToAll().encode(details);
            Hash.of(saltedAccessOf(account)).encode(details);
        });
        out.octet(DETAILED).octet(0).bytes(details.toBytes());
    }

    /** Empty for an account of version 1, of which nothing is read. */
    private static Optional<byte[]> takeDetails(Decoder in) {
        return hasDetails(in) ? Optional.of(in.raw(takeLengthOfDetails(in))) : Optional.empty();
    }

    private static boolean hasDetails(Decoder in) {
        return in.remaining() >= 2 && (in.peek(0) & ~1) == PLAIN && in.peek(1) == 0;
    }

    private static int takeLengthOfDetails(Decoder in) {
        boolean isDetailed = in.octet() == DETAILED;
        in.skip(1);
        return isDetailed ? in.varint(MAX_DETAILS_BYTES) : 0;
    }

    /** False for an account of version 1. */
    static boolean skipsDetails(Decoder in) {
        boolean hasAny = hasDetails(in);
        if (hasAny) {
            in.skip(takeLengthOfDetails(in));
        }
        return hasAny;
    }

    /** What its guardians are shown beside the leaf. Its salt tells them nothing of the account's own. */
    public static byte[] saltedAccessOf(Account account) {
        var out = new Encoder();
        account.extended().filter(_ -> !account.salt().equals(Salt.NONE)).ifPresent(access -> {
            var own = new Encoder(SALT_BYTES);
            account.salt().encode(own);
            access.encode(out.raw(Hash.of(own).bytes(), 0, SALT_BYTES));
        });
        return out.toBytes();
    }

    /** What stands for an encoded account in its table's tree: its card, and the hash of the rest. One of version 1 stands for itself. */
    public static byte[] leafOf(byte[] bytes, int start, int length) {
        int cardBytes = bytesIn(bytes, start, length);
        if (cardBytes == 0) {
            return Arrays.copyOfRange(bytes, start, start + length);
        }

        var leaf = new Encoder(cardBytes + Hash.BYTES).raw(bytes, start, cardBytes);
        Hash.of(bytes, start + cardBytes, length - cardBytes).encode(leaf);
        return leaf.buffer();
    }

    /** An encoded account's card as its {@link CardGroup} has it: with zeros for the hash of its access, whose salt each payment changes. */
    public static byte[] bareOf(byte[] account) {
        return Arrays.copyOf(Arrays.copyOf(account, shownBytesIn(account, 0)), bytesIn(account, 0, account.length));
    }

    /** How many first bytes of an encoded account that has a card anybody is shown. Each payment asks, so it reads no more than it must. */
    public static int shownBytesIn(byte[] bytes, int start) {
        int at = start + PublicKey.BYTES;
        while (bytes[at] < 0) {
            at++;
        }
        if (bytes[at + 1] != (byte) DETAILED) {
            return at + 3 - start;
        }
        var in = new Decoder(bytes, at + 3, bytes.length - at - 3);
        int detailsBytes = in.varint(MAX_DETAILS_BYTES);
        return in.position() - start + detailsBytes - (detailsBytes > Hash.BYTES ? Hash.BYTES : 0);
    }

    /** The length of an encoded account's card; 0 if it has none. */
    public static int bytesIn(byte[] bytes, int start, int length) {
        var in = new Decoder(bytes, start, length);
        return skipsCard(in) ? in.position() - start : 0;
    }

    private static boolean skipsCard(Decoder in) {
        try {
            in.skip(PublicKey.BYTES);
            in.varint();
            return skipsDetails(in);
        } catch (MalformedException noAccount) {
            return false;
        }
    }

    /** How many of an encoded account's first bytes no payment changes: its card, up to the salted hash of its access. */
    public static int steadyBytesIn(byte[] bytes, int start, int length) {
        var in = new Decoder(bytes, start, length);
        return skipsCard(in) ? in.position() - start - Hash.BYTES : 0;
    }

    /** @param saltedAccess present if the whole access is wanted */
    public static AccountCard ofLeaf(byte[] leaf, Optional<byte[]> saltedAccess) {
        var in = new Decoder(leaf);
        PublicKey key = PublicKey.decode(in);
        int coop = in.varint(Integer.MAX_VALUE);
        Optional<Details> found = takeDetails(in).map(bytes -> Details.of(bytes, key));
        UnprovedException.check(
                saltedAccess.stream()
                        .allMatch(bytes -> found.flatMap(Details::shown).isEmpty()
                                ? bytes.length == 0
                                : Hash.of(bytes).equals(found.orElseThrow().ofAccess)),
                "the body is not the account's access");
        return found.map(details -> new AccountCard(
                        key,
                        coop,
                        details.steward,
                        details.frozen,
                        details.shown.map(shown -> saltedAccess
                                .map(bytes ->
                                        Access.decode(key, new Decoder(bytes, SALT_BYTES, bytes.length - SALT_BYTES)))
                                .orElse(shown))))
                .orElseGet(() -> of(Decoder.whole(leaf, Account::decode)));
    }
}

package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.wire.Encoder;
import java.util.stream.LongStream;

/**
 * A secret, for one block, that only those know who hold the whole state. It is the hash of some accounts' salts, each of which only that
 * account's readers know. Operators are among them, since those have acted since any copy of an earlier version's state was made.
 */
public final class StateSecret {
    private static final int ACCOUNTS_OF_EACH_KIND = 16;

    private final Hash secret;

    /** Before the block has changed any account. */
    StateSecret(Records records) {
        var salts = new Encoder();
        LongStream.concat(
                        LongStream.range(
                                        0,
                                        Math.min(
                                                ACCOUNTS_OF_EACH_KIND,
                                                records.accounts().count()))
                                .map(records.numbering()::numberAt),
                        records.governance().operators().stream()
                                .mapToLong(Governance.Operator::account)
                                .limit(ACCOUNTS_OF_EACH_KIND))
                .mapToObj(number -> records.accounts().peek(number).salt())
                .forEach(salt -> salts.fixed64(salt.high()).fixed64(salt.low()));
        this.secret = Hash.of(salts);
    }

    /** It tells nothing of the secret, or of its other uses. */
    public Hash mixedWith(Hash use) {
        return Hash.of(new Encoder().raw(secret.bytes()).raw(use.bytes()));
    }
}

package coop.tidewater.lab.abuse;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * {@code bad_signatures}: transfers that pass every cheap check. Each names a real account, its key and a free number, and has a
 * sound signature, by another key and of other bytes, so that only the whole verification shows it to be wrong.
 */
final class Forgeries implements ActionSource {
    private static final int SIGNATURES = 256;
    /** Above what an honest member reaches in a run, but not implausibly so. */
    private static final int FIRST_NUMBER = 1 << 20;

    private final Cast cast;
    private final Hash network;
    private final RandomGenerator random;
    private final List<Signature> signatures;

    Forgeries(Cast cast, Hash network, RandomGenerator random) {
        this.cast = cast;
        this.network = network;
        this.random = random;
        SigningKey stranger = SigningKey.fromSeed(cast.secret("stranger", 0));
        signatures = IntStream.range(0, SIGNATURES)
                .mapToObj(index -> stranger.sign(cast.secret("other bytes", index)))
                .toList();
    }

    @Override
    public boolean signs() {
        return false;
    }

    @Override
    public Action next() {
        int account = random.nextInt(cast.population().people());
        return Action.create(
                network,
                account,
                cast.key(account).publicKey(),
                FIRST_NUMBER + random.nextInt(FIRST_NUMBER),
                Action.NO_EXPIRY,
                new Operation.Transfer(0, 1),
                _ -> signatures.get(random.nextInt(SIGNATURES)));
    }
}

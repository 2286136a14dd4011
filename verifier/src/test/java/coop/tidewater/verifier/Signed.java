package coop.tidewater.verifier;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SignedMessage;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

final class Signed {
    private Signed() {}

    static List<SignedMessage> good(int count) {
        var random = new Random(count);
        var batch = new ArrayList<SignedMessage>();
        while (batch.size() < count) {
            var seed = new byte[SigningKey.SEED_BYTES];
            random.nextBytes(seed);
            SigningKey key = SigningKey.fromSeed(seed);
            batch.add(new SignedMessage(key.publicKey(), seed, key.sign(seed)));
        }
        return batch;
    }

    static List<PublicKey> keysOf(List<SignedMessage> batch) {
        return batch.stream().map(SignedMessage::key).distinct().toList();
    }

    static List<SignedMessage> withForgeries(int count, int oneIn) {
        List<SignedMessage> batch = good(count);
        for (int index = oneIn - 1; index < count; index += oneIn) {
            batch.set(
                    index,
                    new SignedMessage(
                            batch.get(index).key(),
                            new byte[1],
                            batch.get(index).signature()));
        }
        return batch;
    }
}

package coop.tidewater.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SignatureMemoTest {
    private static final Hash MESSAGE = Hash.of(new byte[1]);

    private final List<BlsSecretKey> blockKeys =
            Stream.generate(BlsSecretKey::generate).limit(2).toList();
    private final List<SigningKey> nodeKeys =
            Stream.generate(SigningKey::generate).limit(2).toList();

    @Test
    void itChangesNoVerdict() {
        List<Boolean> plain = verdicts();
        assertThat(plain).contains(true, false);
        SignatureMemo.during(() -> assertThat(verdicts()).isEqualTo(plain));
    }

    /** Of every sum against every list of signers, with repeats, and with a term of another message. */
    private List<Boolean> verdicts() {
        List<List<Integer>> groups =
                List.of(List.of(0), List.of(1), List.of(0, 1), List.of(1, 0), List.of(0, 0), List.of(0, 0, 1));
        var verdicts = new ArrayList<Boolean>();
        for (List<Integer> signers : groups) {
            for (Hash ofSecond : List.of(MESSAGE, Hash.ZERO)) {
                BlsSignature sum = Bls.aggregateShares(signers.stream()
                                .map(signer -> blockKeys.get(signer).signShare(signer == 0 ? MESSAGE : ofSecond))
                                .toList())
                        .orElseThrow();
                Signature single = nodeKeys.get(signers.getFirst()).sign(ofSecond.bytes());
                for (List<Integer> claimed : groups) {
                    verdicts.add(Bls.verifies(
                            claimed.stream()
                                    .map(signer -> blockKeys.get(signer).publicKey())
                                    .toList(),
                            MESSAGE,
                            sum));
                    verdicts.add(nodeKeys.get(claimed.getFirst()).publicKey().verifies(MESSAGE.bytes(), single));
                }
            }
        }
        return verdicts;
    }
}

package coop.tidewater.protocol.crypto;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers the signatures that one thread has made, and their sums, so that it need not verify them. Any other is verified as always.
 *
 * <p>That halves the cost of simulating whole nodes (journal 841). It is off everywhere else, since it never forgets, and a real node or client
 * checks only what others have signed. Turn it on only around a simulation.
 */
public final class SignatureMemo {
    private static final ScopedValue<Map<FixedBytes, Set<Signed>>> MADE = ScopedValue.newInstance();

    private record Signed(FixedBytes key, Hash ofMessage) {}

    private SignatureMemo() {}

    public static void during(Runnable simulation) {
        ScopedValue.where(MADE, new HashMap<>()).run(simulation);
    }

    static <S extends FixedBytes> S made(S signature, FixedBytes key, byte[] message) {
        if (MADE.isBound()) {
            MADE.get().put(signature, Set.of(new Signed(key, Hash.of(message))));
        }
        return signature;
    }

    static BlsSignature summed(BlsSignature sum, List<? extends FixedBytes> terms) {
        if (MADE.isBound() && MADE.get().keySet().containsAll(terms)) {
            List<Signed> all = terms.stream()
                    .flatMap(term -> MADE.get().getOrDefault(term, Set.of()).stream())
                    .toList();
            if (Set.copyOf(all).size() == all.size()) {
                MADE.get().put(sum, Set.copyOf(all));
            }
        }
        return sum;
    }

    /** Whether it was made of that message by just those keys, each once. */
    static boolean knows(FixedBytes signature, List<? extends FixedBytes> keys, byte[] message) {
        Set<Signed> makers = MADE.isBound() ? MADE.get().get(signature) : null;
        return makers != null
                && makers.size() == keys.size()
                && makers.equals(keys.stream()
                        .map(key -> new Signed(key, Hash.of(message)))
                        .collect(Collectors.toSet()));
    }
}

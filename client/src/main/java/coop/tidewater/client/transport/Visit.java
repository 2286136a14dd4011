package coop.tidewater.client.transport;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Problem.Code;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The passes that a client shows to one node. It signs none until that node has asked for one. Only the node's event loop touches it. */
public final class Visit {
    /** Whoever is given a pass can use it at that node for so long. */
    public static final Duration PASS_LIFETIME = Duration.ofHours(1);

    private static final int MOST_KEPT = 1_024;

    /** A node says the last two without their proof if that would show an account which the visitor may not read. */
    private static final Set<Code> ASKING_FOR_A_PASS =
            Set.of(Code.NO_PASS, Code.FORBIDDEN, Code.ALREADY_USED, Code.EXPIRED);

    private final Hash network;
    private final String address;
    private final ReadingKeys keys;
    private final Map<ReadingKeys.Key, Pass> signed = new HashMap<>();
    private boolean wasAsked;
    private long newestBlockMillis;

    public Visit(Hash network, Endpoint node, ReadingKeys keys) {
        this.network = network;
        this.address = node.authority();
        this.keys = keys;
    }

    /** The call as it is first to be sent. */
    public <T> Call<T> begin(Call<T> call) {
        return wasAsked && call.readers().isEmpty() && !(call.request() instanceof Request.Submit)
                ? withNextKey(call).orElse(call)
                : call;
    }

    /** The same call with another key, if that may help. */
    public <T> Optional<Call<T>> after(Call<T> call, Problem problem) {
        if (!ASKING_FOR_A_PASS.contains(problem.code()) || isPassAtFault(call, problem)) {
            return Optional.empty();
        }
        wasAsked |= problem.code() == Code.NO_PASS;
        return withNextKey(call);
    }

    /** A node does not say why it has held back the proof that an action is closed. */
    public static boolean mayPassHaveExpired(Call<?> call, Problem problem) {
        return ASKING_FOR_A_PASS.contains(problem.code())
                && problem.code() != Code.FORBIDDEN
                && !call.readers().isEmpty();
    }

    private static boolean isPassAtFault(Call<?> call, Problem problem) {
        return problem.code() == Code.NO_PASS && !call.readers().isEmpty();
    }

    private <T> Optional<Call<T>> withNextKey(Call<T> call) {
        return keys.next(call.request(), call.readers()).map(call::readingAs);
    }

    Optional<Pass> passFor(Call<?> call) {
        if (call.readers().isEmpty()) {
            return Optional.empty();
        }
        if (signed.size() > MOST_KEPT) {
            signed.clear();
        }
        long nowMillis = Math.max(System.currentTimeMillis(), newestBlockMillis);
        return Optional.of(signed.compute(
                call.readers().getLast(),
                (key, kept) -> kept != null && kept.expiryMillis() - nowMillis > PASS_LIFETIME.toMillis() / 2
                        ? kept
                        : Pass.sign(
                                network, address, key.account(), key.secret(), nowMillis + PASS_LIFETIME.toMillis())));
    }

    void saw(BlockHeader block) {
        newestBlockMillis = Math.max(newestBlockMillis, block.timeMillis());
    }
}

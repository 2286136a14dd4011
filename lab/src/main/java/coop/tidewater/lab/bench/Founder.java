package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.CastFounding;
import coop.tidewater.lab.crowd.FullQuotas;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Founds a plan's network. The same plan and addresses give the same genesis on every machine. */
final class Founder {
    private static final long FOUNDING_MILLIS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    private final BenchPlan plan;
    private final Cast cast;

    Founder(BenchPlan plan) {
        this.plan = plan;
        cast = plan.cast();
    }

    NodeKeys keysOf(int node) {
        return NodeKeys.fromPhrase(
                "bench seed %d node %d".formatted(plan.workload().seed(), node));
    }

    /** For a node that is admitted again: others for each {@code admission} of the run. */
    NodeKeys keysOf(int node, int admission) {
        return NodeKeys.fromPhrase(
                "bench seed %d node %d admission %d".formatted(plan.workload().seed(), node, admission));
    }

    SigningKey operatorKeyOf(int node) {
        return SigningKey.fromSeed(cast.secret("operator", node));
    }

    Genesis found(Path foundingState, List<Address> peerAddresses) throws IOException {
        return found(foundingState, peerAddresses, _ -> {});
    }

    Genesis found(Path foundingState, List<Address> peerAddresses, Consumer<Founding> addMore) throws IOException {
        cast.deriveKeys(Share.WHOLE);
        try (Founding founding = Founding.inFolder(foundingState, FOUNDING_MILLIS)) {
            IntFunction<PublicKey> keys = account -> cast.key(account).publicKey();
            if (plan.hasFullQuotas()) {
                FullQuotas.add(cast, founding, keys);
            } else {
                CastFounding.add(cast, founding, keys);
            }
            addMore.accept(founding);
            addOldPosts(founding);
            return founding.finish(plan.networkName(), roster(peerAddresses), Genesis.Discipline.STANDARD);
        }
    }

    private void addOldPosts(Founding founding) {
        SplittableRandom random = plan.workload().random("old bodies");
        cast.drawOldPosts(post -> {
            byte[] body = new byte[post.bodyBytes()];
            random.nextBytes(body);
            founding.addPost(post.space(), post.signer(), body);
        });
    }

    private Roster roster(List<Address> peerAddresses) {
        List<Seat> seats = IntStream.range(0, plan.nodes())
                .mapToObj(node -> keysOf(node).seat(node, operatorKeyOf(node).publicKey(), peerAddresses.get(node)))
                .toList();
        return new Roster(0, seats);
    }
}

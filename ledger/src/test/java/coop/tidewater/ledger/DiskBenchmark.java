package coop.tidewater.ledger;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Role;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whether a ledger's folder stops growing: one real ledger, without a network or signatures, under the mix of workloads/long-run.json, with an
 * archive that attests 20 s late. Run it with {@code mvn test -pl ledger -am -Dtest=DiskBenchmark}.
 */
class DiskBenchmark {
    private static final int MEMBERS = 200_000;
    private static final int ACTIONS_PER_BLOCK = 1250;
    private static final int BLOCKS_PER_SECOND = 16;
    private static final int PHASE_SECONDS = 150;
    private static final int ATTESTATION_SECONDS = 20;
    private static final long KEPT_BYTES = 200_000_000;
    private static final PublicKey KEY = Town.keyOf(0).publicKey();

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] nextNumbers = new long[MEMBERS];

    @Test
    void sixPhases(@TempDir Path folder) {
        Genesis genesis = found(folder.resolve("founding"));
        Path data = folder.resolve("ledger");
        try (Ledger ledger =
                Ledger.open(genesis, Optional.of(folder.resolve("founding")), data, Cadence.STANDARD, KEPT_BYTES)) {
            Reach held = Reach.NOTHING;
            var megabytes = new LongSummaryStatistics();
            for (int second = 1; second <= 6 * PHASE_SECONDS; second++) {
                long millis = Town.FOUNDED_MILLIS + second * 1000L;
                for (int block = 0; block < BLOCKS_PER_SECOND; block++) {
                    order(
                            ledger,
                            millis,
                            Stream.generate(() -> anyAction(genesis))
                                    .limit(ACTIONS_PER_BLOCK)
                                    .toList());
                }
                if (second % ATTESTATION_SECONDS == 0) {
                    order(
                            ledger,
                            millis,
                            List.of(action(
                                    genesis,
                                    0,
                                    new Operation.Attest(ledger.committee().id(), held))));
                    long posts = ledger.read(new Query.OfAccount(0))
                            .proof()
                            .summary()
                            .posts()
                            .count();
                    held = new Reach(ledger.applied().height(), posts / Post.PER_PAGE);
                }
                long now = Stream.of(data.toFile().listFiles())
                                .mapToLong(File::length)
                                .sum()
                        / 1_000_000;
                megabytes.accept(now);
                if (second % PHASE_SECONDS == 0) {
                    System.out.printf(
                            "position %,d: %d MB; in the phase %d to %d, mean %.0f%n",
                            ledger.applied().position(),
                            now,
                            megabytes.getMin(),
                            megabytes.getMax(),
                            megabytes.getAverage());
                    megabytes = new LongSummaryStatistics();
                }
            }
        }
    }

    private static Genesis found(Path folder) {
        try (Founding founding = Founding.inFolder(folder, Town.FOUNDED_MILLIS)) {
            founding.addSpace("square", true);
            for (int member = 0; member < MEMBERS; member++) {
                founding.grant(founding.addAccount(Account.member(KEY, 0, 1_000_000)), 0, Role.MEMBER);
            }
            founding.setArchives(Archives.NONE.requiring(1).with(new Archives.Archive(0, "http://archive")));
            var seats = IntStream.range(0, 4)
                    .mapToObj(id -> Town.candidate(id, "node").seat())
                    .toList();
            return founding.finish("disk", new Roster(0, seats), Genesis.Discipline.OFF);
        }
    }

    private Action anyAction(Genesis genesis) {
        int textBytes = Math.clamp(Math.round(120 * Math.exp(0.95 * random.nextGaussian())), 1, Post.MAX_TEXT_BYTES);
        return action(
                genesis,
                random.nextInt(MEMBERS),
                random.nextInt(3) == 0
                        ? Operation.Publish.unsalted(0, new byte[textBytes])
                        : new Operation.Transfer(random.nextInt(MEMBERS), 1));
    }

    private Action action(Genesis genesis, int signer, Operation operation) {
        return Action.create(
                genesis.hash(),
                signer,
                KEY,
                nextNumbers[signer]++,
                Action.NO_EXPIRY,
                operation,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    private static void order(Ledger ledger, long millis, List<Action> actions) {
        var event = new CheckedEvent(Hash.ZERO, 0, 0, actions, List.of(), Town.holdsOfAll(ledger));
        ledger.certify(Town.certified(ledger.apply(0, ledger.applied().nextRound(), millis, List.of(event))
                .orElseThrow()));
    }
}

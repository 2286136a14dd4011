package coop.tidewater.lab.bench;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.lab.check.ArchiveCheck;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Sees whether a run's archives keep up with its load, and whether they get all of it in the end. */
final class ArchiveProgress implements AutoCloseable {
    /** An archive may be behind for a while, as under an overload. It has not kept up if it is so far behind when the load ends. */
    static final Duration MOST_LAG = Duration.ofMinutes(1);

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final LedgerClient client;
    private final ArchiveCheck check;
    private final FutureTask<List<Integer>> laggards;

    ArchiveProgress(LedgerClient client, ArchiveCheck check, RunClock clock, double loadSeconds) {
        this.client = client;
        this.check = check;
        laggards = new FutureTask<>(() -> behindAt(Duration.ofMillis((long) (1000 * (loadSeconds - clock.seconds())))));
        Thread.ofPlatform().name("archive-watch").daemon().start(laggards);
    }

    private List<Integer> behindAt(Duration fromNow) throws InterruptedException {
        if (fromNow.compareTo(MOST_LAG) < 0) {
            return List.of();
        }
        Thread.sleep(fromNow.minus(MOST_LAG));
        Optional<Reach> before = reach();
        Thread.sleep(MOST_LAG);
        return before.map(check::behind).orElse(List.of());
    }

    /** Waits until the archives hold all that the load has made. Returns those that had not kept up when it ended. */
    List<Integer> finish(Findings findings) throws InterruptedException, ExecutionException {
        List<Integer> behind = laggards.get();
        // Without an answer there is no final order either, and the run fails for that.
        Optional<Reach> network = reach();
        if (network.isPresent()) {
            check.await(network.get(), PATIENCE, findings);
        }
        return behind;
    }

    private Optional<Reach> reach() {
        return NodeAudit.orEmpty(client.answer(new Query.OfErasures(0))).join().map(ArchiveProgress::reachOf);
    }

    private static Reach reachOf(Answer answer) {
        return new Reach(
                answer.anchor().header().height(),
                answer.proof().summary().posts().count() / Post.PER_PAGE);
    }

    @Override
    public void close() {
        laggards.cancel(true);
        client.close();
    }
}

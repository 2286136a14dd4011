package coop.tidewater.node.archive;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.node.runtime.Chore;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A node's check on the archives. An attestation is only a claim, so it reads a random block and a random page of what each has attested to. And
 * it warns when archives that a vote requires have stalled, since its disk then fills.
 */
public final class ArchiveWatch implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(ArchiveWatch.class.getName());
    private static final Duration PERIOD = Duration.ofSeconds(30);
    private static final long STALLED_MILLIS = Duration.ofMinutes(30).toMillis();

    /** A sample that fails is tried again until it passes. One failure may be a restart, or a post that was erased a moment ago. */
    private record Doubt(Reach sample, int failures) {
        boolean isAlarming() {
            return failures > 1;
        }
    }

    private final Ledger ledger;
    private final Function<String, ArchiveReader> connect;
    private final RandomGenerator random;
    private final Map<Long, Doubt> doubts = new ConcurrentHashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("archive-watch").daemon().factory());
    private Reach attested = Reach.NOTHING;
    private long blocksMovedMillis;
    private long pagesMovedMillis;
    private volatile boolean isStalled;

    /** @param connect from an archive's address */
    public ArchiveWatch(Ledger ledger, Function<String, ArchiveReader> connect, RandomGenerator random) {
        this.ledger = ledger;
        this.connect = connect;
        this.random = random;
    }

    public ArchiveWatch start(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("commons_archives_failing")
                .help("How many archives do not give what they have attested to. The log names them")
                .callback(report -> report.call((double)
                        doubts.values().stream().filter(Doubt::isAlarming).count()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("commons_archives_stalled")
                .help("1 if too few archives have attested to anything new for half an hour")
                .callback(report -> report.call(isStalled ? 1 : 0))
                .register(registry);
        thread.scheduleWithFixedDelay(
                Chore.of(this::check), PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        return this;
    }

    public boolean isFailing(long account) {
        return Optional.ofNullable(doubts.get(account))
                .filter(Doubt::isAlarming)
                .isPresent();
    }

    public boolean isStalled() {
        return isStalled;
    }

    public void check() {
        try {
            Archives archives = ledger.governance().archives();
            checkProgress(archives);
            doubts.keySet().removeIf(account -> archives.signingAs(account).isEmpty());
            archives.listed().forEach(archive -> check(archive, archives.waived()));
        } catch (NotHeldException | StoreException notNow) {
            // This node is in no state to judge. Its own troubles are reported elsewhere.
        }
    }

    private void checkProgress(Archives archives) {
        long nowMillis = ledger.certified().header().timeMillis();
        long fullPages =
                ledger.read(new Query.OfErasures(0)).proof().summary().posts().count() / Post.PER_PAGE;
        Reach now = archives.attestedBy(Math.max(1, archives.required()));
        // A node that has just started does not know since when, and the genesis may be far older than the first block.
        boolean isFirst = blocksMovedMillis <= ledger.genesis().timeMillis();
        blocksMovedMillis = isFirst || now.height() > attested.height() ? nowMillis : blocksMovedMillis;
        pagesMovedMillis =
                isFirst || now.pages() > attested.pages() || now.pages() == fullPages ? nowMillis : pagesMovedMillis;
        attested = now;
        boolean wasStalled = isStalled;
        isStalled =
                archives.required() > 0 && nowMillis - Math.min(blocksMovedMillis, pagesMovedMillis) > STALLED_MILLIS;
        if (isStalled && !wasStalled) {
            LOG.log(
                    WARNING,
                    "fewer than " + archives.required() + " of the "
                            + archives.listed().size()
                            + " listed archives have attested to anything new for half an hour. Until they do, this node drops nothing, and co-ops"
                            + " run out of room for posts. See 'commons archive show'");
        }
    }

    private void check(Archives.Archive archive, Reach waived) {
        Optional<Doubt> doubt = Optional.ofNullable(doubts.get(archive.account()));
        Reach sample = doubt.map(Doubt::sample)
                .filter(archive.attested()::covers)
                .orElseGet(() -> new Reach(
                        draw(waived.height(), archive.attested().height()),
                        draw(waived.pages(), archive.attested().pages())));
        try {
            ArchiveReader reader = connect.apply(archive.address());
            if (sample.height() > waived.height()) {
                ledger.checkBlockIn(reader, sample.height(), random);
            }
            if (sample.pages() > waived.pages()) {
                ledger.checkPageIn(reader, sample.pages() - 1);
            }
            if (isFailing(archive.account())) {
                LOG.log(INFO, "the archive at " + archive.address() + " passes its check again");
            }
            doubts.remove(archive.account());
        } catch (StoreException | NotHeldException ownTrouble) {
            throw ownTrouble;
        } catch (RuntimeException e) {
            boolean wasFailing = isFailing(archive.account());
            doubts.put(
                    archive.account(),
                    new Doubt(sample, doubt.map(Doubt::failures).orElse(0) + 1));
            if (!wasFailing && isFailing(archive.account())) {
                LOG.log(
                        WARNING,
                        "the archive at " + archive.address() + " does not give what it has attested to: "
                                + e.getMessage());
            }
        }
    }

    /** Above the first and up to the second; 0 if there is nothing between. */
    private long draw(long above, long through) {
        return through > above ? through - random.nextLong(through - above) : 0;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

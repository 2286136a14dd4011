package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.STRETCH_PATIENCE_MILLIS;

import coop.tidewater.ledger.snapshot.Arrears.Unlined;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.wire.Message.AskChains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fetches the accounts' chains from which the ledger writes the lines of the blocks that it skipped. Each answer is checked against the
 * one before, so the few that are fetched ahead wait for their turn.
 */
public final class LineFiller {
    private record Early(int peer, byte[] chains) {}

    private final Downloader downloader;
    private final Effects effects;
    private final Clock clock;
    private final Counters counters;

    private Optional<Unlined> stretch = Optional.empty();
    private Optional<AskChains> asked = Optional.empty();
    private final Map<AskChains, Early> early = new HashMap<>();
    private List<AskChains> following = List.of();
    private long askedMillis;
    private boolean isBeingChecked;

    /** Every peer may lack another part of a stretch, and be waiting too. If none gives it, its blocks are asked for one by one. */
    private long singlyFromHeight = Long.MAX_VALUE;

    public LineFiller(Downloader downloader, Effects effects, Clock clock, Counters counters) {
        this.downloader = downloader;
        this.effects = effects;
        this.clock = clock;
        this.counters = counters;
    }

    public void need(Optional<Unlined> next) {
        stretch = next;
        following = next.stream()
                .flatMap(due -> due.following().stream())
                .map(later -> new AskChains(later.firstHeight(), later.lastHeight()))
                .toList();
        asked = asked.filter(this::isDue);
        Predicate<AskChains> isNeedless = request -> !isDue(request) && !following.contains(request);
        early.keySet().removeIf(isNeedless);
        downloader.cancelIf(request -> request instanceof AskChains chains && isNeedless.test(chains));
        if (next.filter(due -> due.lastHeight() >= singlyFromHeight).isEmpty()) {
            singlyFromHeight = Long.MAX_VALUE;
        }
    }

    private boolean isDue(AskChains request) {
        return stretch.filter(due -> due.endsWith(request.firstHeight(), request.lastHeight()))
                .isPresent();
    }

    private void stopAsking() {
        asked = Optional.empty();
        downloader.cancelIf(AskChains.class::isInstance);
    }

    public void tick() {
        if (stretch.isEmpty() || isBeingChecked) {
            return;
        }
        Unlined next = stretch.get();
        if (asked.filter(ask -> ask.firstHeight() < ask.lastHeight()).isPresent()
                && clock.nowMillis() - askedMillis > STRETCH_PATIENCE_MILLIS) {
            singlyFromHeight = next.firstHeight();
            stopAsking();
        }
        if (asked.isEmpty()) {
            long last = next.lastHeight();
            asked = Optional.of(new AskChains(last >= singlyFromHeight ? last : next.firstHeight(), last));
            askedMillis = clock.nowMillis();
        }
        AskChains due = asked.get();
        Early answer = early.remove(due);
        if (answer == null) {
            downloader.want(due, 0);
        } else {
            receive(answer.peer, due, answer.chains);
        }
        for (AskChains later : following) {
            if (singlyFromHeight < Long.MAX_VALUE || !(early.containsKey(later) || downloader.wantIfRoom(later))) {
                return;
            }
        }
    }

    public void receive(int peer, AskChains request, byte[] chains) {
        if (!isBeingChecked && asked.equals(Optional.of(request))) {
            isBeingChecked = true;
            effects.keepChains(peer, request, chains);
        } else if (following.contains(request)) {
            early.putIfAbsent(request, new Early(peer, chains));
        }
    }

    public void checked(int peer, Delivery delivery) {
        isBeingChecked = false;
        if (delivery == Delivery.FORGED) {
            counters.add(Mark.CHAINS_FORGED);
            downloader.report(peer, Offence.FORGED_ANSWER);
        } else if (delivery == Delivery.KEPT) {
            counters.add(Mark.STRETCHES_LINED);
        }
    }

    public Optional<String> waitingFor() {
        return stretch.map(
                next -> "the older lines of statements, in " + next.blocksLeft() + " blocks that it skipped");
    }
}

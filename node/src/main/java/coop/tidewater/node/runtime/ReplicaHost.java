package coop.tidewater.node.runtime;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.Platform;
import coop.tidewater.node.api.GraphSnapshot;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.SeatHealth;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.host.Submission;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The replica as the API sees it, from other threads. */
public record ReplicaHost(
        Platform platform,

        List<String> otherNodes,
        ReplicaLoop loop,
        Threads threads,
        BiConsumer<Integer, byte[]> links,
        CompletableFuture<HistoryKeeper> history,
        GoodActions goodActions,
        RelayLine relayLine)
        implements Host {
    @Override
    public NodeStatus status() {
        return loop.lifecycle().status();
    }

    @Override
    public List<String> stuckThreads() {
        return threads.isStopped() ? List.of() : threads.watchdog().stuck();
    }

    @Override
    public DoorClock clock() {
        return platform.doorClock();
    }

    @Override
    public RandomGenerator dice() {
        return platform.random();
    }

    @Override
    public AdmissionPolicy admission() {
        return loop.admission();
    }

    @Override
    public List<Integer> peersAhead() {
        return whileRunning().map(Progress::peersAhead).orElse(List.of());
    }

    @Override
    public boolean isVotingOnly() {
        return whileRunning().filter(now -> now.mode().isVotingOnly()).isPresent();
    }

    @Override
    public List<Integer> relays() {
        return whileRunning().map(Progress::relays).orElse(List.of());
    }

    @Override
    public Predicate<BlockHeader> recentBlocks(Roster roster) {
        return whileRunning()
                .map(now -> relayLine.at(now, roster.supermajority()))
                .orElse(_ -> false);
    }

    private Optional<Progress> whileRunning() {
        return loop.progress().filter(_ -> !threads.isStopped());
    }

    @Override
    public ArchivePasses archivePasses() {
        return history.join().passes();
    }

    @Override
    public ArchiveSource oldHistory(ArchiveSource archives, LongConsumer onRead) {
        return history.join().before(archives, onRead);
    }

    @Override
    public void tell(int peer, byte[] message) {
        links.accept(peer, message);
    }

    @Override
    public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {
        loop.post(replica -> {
            for (IncomingAction action : actions) {
                Submission verdict = replica.submit(action);
                if (verdict == Submission.TAKEN) {
                    loop.stages().taken(action);
                } else {
                    refused.accept(action, verdict);
                }
            }
        });
    }

    @Override
    public CompletableFuture<GraphSnapshot> graphSnapshot() {
        var snapshot = new CompletableFuture<GraphSnapshot>();
        loop.post(replica -> snapshot.complete(GraphSnapshot.of(replica.graph(), replica.roster(), replica::reaches)));
        return snapshot;
    }

    @Override
    public List<SeatHealth> seats() {
        return loop.seats().findings();
    }

    @Override
    public void settle(List<Item> actions) {
        loop.post(replica -> actions.forEach(action -> {
            loop.stages().settled(action).ifPresent(loop.stageMetrics()::observe);
            replica.settle(action);
        }));
    }
}

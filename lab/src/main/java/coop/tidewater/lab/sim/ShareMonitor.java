package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.host.Note;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Watches one life of a replica for a share that leaves too early. Each must be an executor's (C2) or a countersigner's (C3). */
final class ShareMonitor {
    private record Round(long epoch, long number) {}

    private final SafetyMonitor monitor;
    private final int node;

    /** By height, how many events the log had been given when the ledger was given that round. */
    private final Map<Long, Long> executionNeeds = new HashMap<>();

    /** The same when the graph decided the round, which is long before if the ledger lags. */
    private final Map<Round, Long> decisionNeeds = new HashMap<>();

    /** Of the blocks that it has taken from peers. No events on its disk decide them. */
    private final NavigableSet<Long> fetchedHeights = new TreeSet<>();

    private final Map<Round, EventRef> syncedNotes = new HashMap<>();
    private final Set<Long> countersignedHeights = new HashSet<>();
    private Round seenDecided = new Round(0, -1);

    ShareMonitor(SafetyMonitor monitor, int node) {
        this.monitor = monitor;
        this.node = node;
    }

    /** To be called whenever the log is given an event, and whenever it is asked to sync. */
    void look(long epoch, Hashgraph graph, long eventsLogged) {
        long first = seenDecided.epoch == epoch ? seenDecided.number + 1 : 0;
        for (long round = Math.max(first, graph.floor()); round <= graph.orderedRound(); round++) {
            if (graph.judgeOf(round).isPresent()) {
                decisionNeeds.put(new Round(epoch, round), eventsLogged);
            }
            seenDecided = new Round(epoch, round);
        }
    }

    void executed(long height, long decidingEvents) {
        executionNeeds.put(height, decidingEvents);
    }

    void fetched(long height) {
        fetchedHeights.add(height);
    }

    void synced(Note note) {
        if (note.kind() == Note.Kind.COUNTERSIGNED) {
            syncedNotes.put(new Round(note.epoch(), note.event().round()), note.event());
        }
    }

    /** The ledger would keep the blocks up to that one in a loss of power. */
    void ledgerSynced(long height) {
        fetchedHeights.headSet(height, true).clear();
    }

    /** The ledger forgets its uncertified blocks, and executes none until the snapshot is on its disk. */
    void restores() {
        fetchedHeights.clear();
    }

    /** A countersignature is judged when it first leaves. It may be sent again once the ledger has been given later events. */
    void signs(long height, Committee committee, long eventsSynced) {
        if (countersignedHeights.contains(height)) {
            return;
        }
        againstExecuting(height, eventsSynced)
                .ifPresent(fault -> againstCountersigning(height, committee, eventsSynced)
                        .ifPresentOrElse(
                                other -> monitor.broken(
                                        Promise.P1,
                                        "node %d signed block %d %s, and %s".formatted(node, height, fault, other)),
                                () -> countersignedHeights.add(height)));
    }

    private Optional<String> againstExecuting(long height, long eventsSynced) {
        if (!(executionNeeds.get(height) instanceof Long needed)) {
            return Optional.of("without executing it");
        }
        return needed > eventsSynced
                ? Optional.of("before its events were on disk")
                : Optional.ofNullable(fetchedHeights.floor(height))
                        .map("before block %d, which it fetched, was on disk"::formatted);
    }

    private Optional<String> againstCountersigning(long height, Committee committee, long eventsSynced) {
        if (committee.roster().version() < Version.FOURTH) {
            return Optional.of("its version has no countersigning");
        }
        if (!(monitor.agreed(height) instanceof BlockHeader header)
                || monitor.signersOf(height, committee.roster()) * 2
                        <= committee.roster().size()) {
            return Optional.of("before a majority had");
        }
        var round = new Round(header.epoch(), header.round());
        if (decisionNeeds.getOrDefault(round, Long.MAX_VALUE) > eventsSynced) {
            return Optional.of("no events on its disk had decided that round");
        }
        return syncedNotes.get(round) instanceof EventRef noted && noted.hash().equals(header.hash(committee.network()))
                ? Optional.empty()
                : Optional.of("its disk had no note of that header");
    }
}

package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Niceness;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.store.NodeLog;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.replica.host.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The thread that writes a node's event log. One sync runs at a time, and the next serves all who asked meanwhile. */
final class LogThread {
    private final Machine machine;
    private final Costs costs;
    private final Processor processor;
    private final LongConsumer synced;

    private List<NodeLog.Entry> queued = new ArrayList<>();
    private List<NodeLog.Entry> writing = List.of();
    private long wantedMark;
    private boolean isSyncing;

    LogThread(Machine machine, Costs costs, Processor processor, LongConsumer synced) {
        this.machine = machine;
        this.costs = costs;
        this.processor = processor;
        this.synced = synced;
    }

    List<Event> open() {
        List<Event> events = machine.log().open();
        machine.opened(events);
        return events;
    }

    void append(Event event, boolean isOwn) {
        machine.sendMonitor().logged(event, isOwn);
        queued.add(new NodeLog.Admitted(event, isOwn));
    }

    void append(Note note) {
        queued.add(new NodeLog.Noted(note));
    }

    void append(ForkProof proof) {
        queued.add(new NodeLog.Proved(proof));
    }

    void sync(long mark) {
        wantedMark = mark;
        if (!isSyncing) {
            beginSync();
        }
    }

    private void beginSync() {
        long mark = wantedMark;
        isSyncing = true;
        writing = queued;
        queued = new ArrayList<>();
        processor.spend(
                writing.size() * Costs.LOG_APPEND * machine.scale(),
                Niceness.GRAPH,
                () -> processor.later(
                        costs.syncMicros(machine.random())
                                + machine.limits().syncDelayMicros()
                                + processor.drawWakeUpMicros(1),
                        () -> {
                            List<NodeLog.Admitted> events = writing.stream()
                                    .filter(NodeLog.Admitted.class::isInstance)
                                    .map(NodeLog.Admitted.class::cast)
                                    .toList();
                            events.stream()
                                    .filter(NodeLog.Admitted::isOwn)
                                    .forEach(own -> machine.requireNew(own.event()));
                            machine.log().write(writing);
                            machine.recordLastSigned();
                            machine.sendMonitor().synced(events.size());
                            for (NodeLog.Entry entry : writing) {
                                if (entry instanceof NodeLog.Noted(Note note)) {
                                    machine.sendMonitor().shares().synced(note);
                                }
                            }
                            writing = List.of();
                            isSyncing = false;
                            if (wantedMark > mark) {
                                beginSync();
                            }
                            synced.accept(mark);
                        }));
    }

    void interrupt() {
        machine.log().interrupt(Stream.concat(writing.stream(), queued.stream()).toList());
    }
}

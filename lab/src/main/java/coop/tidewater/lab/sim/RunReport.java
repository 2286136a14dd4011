package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.lab.report.Report;
import coop.tidewater.lab.report.ReportJson;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.node.metrics.StageTimer.Stage;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Spans;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The figures of one run of a scenario. Rates and bytes are over the phase with the highest rate. */
record RunReport(World world, RunRecorder recorder, Tally tally) {
    ObjectNode toJson() {
        Plan plan = world.plan();
        ObjectNode json = SimJson.object();
        ArrayNode phases = json.putArray("phases");
        for (int phase = 0; phase < plan.workload().phases().size(); phase++) {
            Waits spread = tally.byPhase().get(phase);
            double seconds = plan.workload().phases().get(phase).seconds();
            phases.addObject()
                    .put("seconds", seconds)
                    .put("offered_per_s", Math.round(spread.offered() / seconds))
                    .put("receipted_per_s", Math.round(spread.receipted() / seconds))
                    .set("wait_ms", SimJson.of(spread))
                    .set("read_ms", SimJson.of(tally.readsByPhase().get(phase)));
        }
        json.put("worst_coop_p99_ms", tally.worstCoopP99Millis());
        json.put("worst_coop_p999_ms", tally.worstCoopP999Millis());
        json.set("read_ms", SimJson.of(Waits.sum(tally.readsByPhase())));
        json.put(
                "connections_opened",
                world.crowds().stream()
                        .mapToLong(SimulatedClients::connectionsOpened)
                        .sum());
        json.set("batches", ReportJson.tree(Report.Batch.of(plan.workload(), world.payouts(), tally)));
        if (recorder.aroundPeak().size() == 2) {
            addPeak(
                    json,
                    recorder.aroundPeak().getFirst(),
                    recorder.aroundPeak().getLast());
        }
        if (!plan.faultWindows().isEmpty()) {
            long faultMicros = plan.faultWindows().getFirst().fromMicros();
            json.put(
                    "events_held_last_grew_s_after_fault", Micros.toSeconds(recorder.lastGrowthMicros() - faultMicros));
            json.put(
                    "first_receipt_s_after_healing",
                    Micros.toSeconds(recorder.receiptsResumedMicros() - plan.healedMicros()));
        }
        if (!recorder.recoveries().isEmpty()) {
            json.set("spared_entry_wait_ms", SimJson.of(tally.sparedEntry()));
            json.set("comebacks", recorder.recoveries().toJson());
        }
        addTimeline(json.putArray("timeline"));
        return json;
    }

    private void addPeak(ObjectNode json, RunRecorder.Meters before, RunRecorder.Meters after) {
        Plan plan = world.plan();
        int peak = plan.workload().peakPhase();
        double seconds = plan.workload().phases().get(peak).seconds();
        double megabitsPerByte = Byte.SIZE / 1e6 / seconds;
        double actionBytes = after.actionBytes() - before.actionBytes();
        List<Integer> healthy = IntStream.range(0, plan.nodes())
                .filter(node -> !plan.isUnderFault(node, plan.phaseMicros(peak)))
                .boxed()
                .toList();
        ToDoubleFunction<Integer> bytesOut =
                node -> after.bytesOut().get(node) - before.bytesOut().get(node);
        ToDoubleFunction<Integer> bytesIn =
                node -> after.bytesIn().get(node) - before.bytesIn().get(node);
        ToDoubleFunction<Mark> count =
                mark -> (double) (after.counts().of(mark) - before.counts().of(mark));
        double late = count.applyAsDouble(Mark.ROUNDS_DECIDED_LATE);
        json.put("events_per_s", Math.round(count.applyAsDouble(Mark.EVENTS_CREATED) / seconds));
        json.put(
                "late_elections_percent",
                SimJson.rounded(100 * late / Math.max(1, late + count.applyAsDouble(Mark.ROUNDS_DECIDED))));
        json.put("rounds_per_s", SimJson.rounded((after.height() - before.height()) / seconds));
        json.put("actions_mbit", SimJson.rounded(actionBytes * megabitsPerByte));
        json.set(
                "node_mbit_out",
                SimJson.medianAndMax(healthy.stream().mapToDouble(bytesOut).map(bytes -> bytes * megabitsPerByte)));
        json.set(
                "node_mbit_out_to_clients",
                SimJson.medianAndMax(healthy.stream()
                        .mapToDouble(node -> (after.bytesToClients().get(node)
                                        - before.bytesToClients().get(node))
                                * megabitsPerByte)));
        json.set(
                "node_cores",
                SimJson.medianAndMax(healthy.stream()
                        .mapToDouble(node -> (after.busyMicros().get(node)
                                        - before.busyMicros().get(node))
                                / 1e6
                                / seconds)));
        json.set("stages_ms", stages(before, after));
        json.set("spans_ms", spans(before, after));
        json.set(
                "node_mbit_in",
                SimJson.medianAndMax(healthy.stream().mapToDouble(bytesIn).map(bytes -> bytes * megabitsPerByte)));
        json.set(
                "wire_bytes_in_per_action_byte",
                SimJson.medianAndMax(healthy.stream().mapToDouble(bytesIn).map(bytes -> bytes / actionBytes)));
        ToDoubleFunction<Integer> messageBytesIn =
                node -> sum(after.messageBytesIn().get(node))
                        - sum(before.messageBytesIn().get(node));
        json.set(
                "message_bytes_in_per_action_byte",
                SimJson.medianAndMax(
                        healthy.stream().mapToDouble(messageBytesIn).map(bytes -> bytes / actionBytes)));
        var byKind = new Counts();
        for (int node : healthy) {
            after.messageBytesIn().get(node).forEach(byKind::add);
            before.messageBytesIn().get(node).forEach((kind, bytes) -> byKind.add(kind, -bytes));
        }
        ObjectNode kinds = json.putObject("mean_message_mbit_in");
        byKind.byName()
                .forEach((kind, bytes) -> kinds.put(kind, SimJson.rounded(bytes * megabitsPerByte / healthy.size())));
        json.set(
                "longest_uplink_queue_ms",
                SimJson.medianAndMax(healthy.stream().mapToDouble(this::longestQueueMillis)));
        json.putObject("watched_node")
                .put("node", plan.watchedNode())
                .put(
                        "share_of_actions",
                        SimJson.rounded((double) tally.watchedEntry().offered()
                                / Waits.sum(tally.byPhase()).offered()))
                .put("mbit_out", SimJson.rounded(bytesOut.applyAsDouble(plan.watchedNode()) * megabitsPerByte))
                .put("longest_uplink_queue_ms", longestQueueMillis(plan.watchedNode()))
                .set("wait_ms", SimJson.of(tally.watchedEntry()));
    }

    /** The mean of each stage among the waits that nodes timed, and among the slowest fiftieth of those. */
    private ObjectNode stages(RunRecorder.Meters before, RunRecorder.Meters after) {
        List<Map<Stage, Long>> slowestFirst = world.honestMachines().stream()
                .flatMap(machine -> machine
                        .timedWaits()
                        .subList(
                                before.timedWaits().get(machine.id()),
                                after.timedWaits().get(machine.id()))
                        .stream())
                .sorted(Comparator.comparingLong(wait -> -sum(wait)))
                .toList();
        ObjectNode json = SimJson.object().put("sampled", slowestFirst.size());
        json.set("mean", means(slowestFirst));
        json.set("slowest_2_percent", means(slowestFirst.subList(0, Math.ceilDiv(slowestFirst.size(), 50))));
        return json;
    }

    private static ObjectNode spans(RunRecorder.Meters before, RunRecorder.Meters after) {
        var spans = new Spans();
        spans.add(after.counts().spans(), 1);
        spans.add(before.counts().spans(), -1);
        ObjectNode json = SimJson.object();
        for (Spans.Span span : Spans.Span.values()) {
            json.putObject(span.label())
                    .put("p50", spans.millisAt(span, 0.5))
                    .put("p90", spans.millisAt(span, 0.9))
                    .put("p99", spans.millisAt(span, 0.99));
        }
        return json;
    }

    private static ObjectNode means(List<Map<Stage, Long>> waits) {
        ObjectNode json = SimJson.object();
        for (Stage stage : Stage.values()) {
            json.put(
                    stage.label(),
                    Math.round(waits.stream()
                            .mapToLong(wait -> wait.getOrDefault(stage, 0L))
                            .average()
                            .orElse(0)));
        }
        return json;
    }

    private static long sum(Map<?, Long> parts) {
        return parts.values().stream().mapToLong(Long::longValue).sum();
    }

    private double longestQueueMillis(int node) {
        return (double) world.machines().get(node).port().uplink().longestQueueMicros() / Micros.PER_MILLI;
    }

    private void addTimeline(ArrayNode timeline) {
        for (RunRecorder.Second second : recorder.seconds()) {
            int ofLoad = second.second() - (int) (world.plan().startMicros() / Micros.PER_SECOND);
            timeline.addObject()
                    .put("second", second.second())
                    .put("round", second.round())
                    .put("nodes_signing", second.signing())
                    .put("lowest_height", second.lowestHeight())
                    .put("highest_height", second.highestHeight())
                    .put("events_held", second.eventsHeld())
                    .put("receipts", second.receipts())
                    .put(
                            "p99_ms_of_those_due",
                            ofLoad >= 0 && ofLoad < tally.bySecond().size()
                                    ? tally.bySecond().get(ofLoad).millisAt(99)
                                    : 0);
        }
    }
}

package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.replica.host.Progress;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** How long the nodes whose fault was the last to end took to come back, and what they received meanwhile. */
final class Recoveries {
    /** What a node had received by some moment, since the run began. */
    private record Reading(long micros, long wireBytes, Map<String, Long> messageBytes) {
        static Reading of(Machine machine, long micros) {
            return new Reading(
                    micros, machine.port().downlink().bytes(), machine.port().messageBytesIn());
        }
    }

    private final World world;
    private final Map<Integer, Reading> healed = new TreeMap<>();

    /** Making events that keep up, whatever its ledger has. */
    private final Map<Integer, Reading> voting = new TreeMap<>();

    /** Within a block of the others. */
    private final Map<Integer, Reading> serving = new TreeMap<>();

    /** Both, and so no longer among the faulty. */
    private final Map<Integer, Reading> signing = new TreeMap<>();

    /** With the older posts and blocks too. */
    private final Map<Integer, Reading> whole = new TreeMap<>();

    /** A node that has just woken does not know yet that it is behind. */
    private long healedHeight = -1;

    Recoveries(World world) {
        this.world = world;
    }

    void look(long nowMicros) {
        long healedMicros = world.plan().healedMicros();
        if (healedMicros == 0 || nowMicros < healedMicros) {
            return;
        }
        if (healedHeight < 0) {
            healedHeight = world.honestMachines().stream()
                    .mapToLong(machine -> machine.ledger().certified().height())
                    .max()
                    .orElse(0);
        }
        for (Machine machine : world.honestMachines()) {
            if (!whole.containsKey(machine.id()) && world.plan().isUnderFault(machine.id(), healedMicros - 1)) {
                note(healed, machine, nowMicros);
                machine.progress().ifPresent(progress -> look(machine, progress, nowMicros));
            }
        }
    }

    private void look(Machine machine, Progress progress, long nowMicros) {
        if (world.isSigning(machine)) {
            note(voting, machine, nowMicros);
        }
        if (progress.isCurrent()
                && progress.certifiedHeight() >= progress.networkHeight() - 1
                && progress.certifiedHeight() >= healedHeight) {
            note(serving, machine, nowMicros);
            if (world.isSigning(machine)) {
                note(signing, machine, nowMicros);
                if (progress.waitingFor().isEmpty()) {
                    note(whole, machine, nowMicros);
                }
            }
        }
    }

    private static void note(Map<Integer, Reading> stage, Machine machine, long nowMicros) {
        stage.computeIfAbsent(machine.id(), _ -> Reading.of(machine, nowMicros));
    }

    boolean isEmpty() {
        return serving.isEmpty();
    }

    ObjectNode toJson() {
        ObjectNode json = SimJson.object();
        json.set("voting", toJson(voting));
        json.set("serving", toJson(serving));
        json.set("signing", toJson(signing));
        json.set("holding_everything", toJson(whole));
        return json;
    }

    private ObjectNode toJson(Map<Integer, Reading> stage) {
        Collection<Reading> since = stage.entrySet().stream()
                .map(entry -> sinceHealing(entry.getKey(), entry.getValue()))
                .toList();
        ObjectNode json = SimJson.object().put("nodes", since.size());
        if (!since.isEmpty()) {
            json.set(
                    "seconds", SimJson.medianAndMax(since.stream().mapToDouble(node -> Micros.toSeconds(node.micros))));
            json.set("mb_received", SimJson.medianAndMax(since.stream().mapToDouble(node -> node.wireBytes / 1e6)));
            var byKind = new Counts();
            since.forEach(node -> node.messageBytes.forEach(byKind::add));
            ObjectNode kinds = json.putObject("mean_mb_by_message");
            byKind.byName().forEach((kind, bytes) -> kinds.put(kind, SimJson.rounded(bytes / 1e6 / since.size())));
        }
        return json;
    }

    private Reading sinceHealing(int node, Reading now) {
        Reading then = healed.getOrDefault(node, now);
        var byKind = new Counts();
        now.messageBytes.forEach(byKind::add);
        then.messageBytes.forEach((kind, bytes) -> byKind.add(kind, -bytes));
        return new Reading(now.micros - then.micros, now.wireBytes - then.wireBytes, byKind.byName());
    }
}

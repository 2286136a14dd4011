package coop.tidewater.lab.workload;

import coop.tidewater.lab.workload.Fault.Effect;
import coop.tidewater.lab.workload.Traffic.Hostile;
import coop.tidewater.lab.workload.Traffic.Kind;
import coop.tidewater.lab.workload.Traffic.PostBytes;
import coop.tidewater.lab.workload.Traffic.Retry;
import coop.tidewater.lab.workload.Traffic.Skews;
import coop.tidewater.lab.workload.Traffic.Visits;
import coop.tidewater.lab.workload.Workload.Batch;
import coop.tidewater.lab.workload.Workload.Phase;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The schema of a workload file. */
final class WorkloadReader {
    private static final double MIX_TOLERANCE = 1e-6;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private WorkloadReader() {}

    static Workload parse(String json) {
        try {
            return Fields.read(JSON.readTree(json), "", WorkloadReader::workload);
        } catch (JacksonException malformed) {
            throw new WorkloadException("not valid JSON: " + malformed.getOriginalMessage());
        }
    }

    private static Workload workload(Fields top) {
        int coops = top.count("coops");
        Traffic traffic = traffic(top, top);
        List<Phase> phases = top.list(
                "phases",
                phase -> new Phase(phase.positive("seconds"), phase.atLeastZero("rate"), traffic(phase, top)));
        top.require(!phases.isEmpty(), "phases", "must hold at least one phase");
        return new Workload(
                top.text("name"),
                top.integer("seed"),
                top.count("members"),
                coops,
                top.atLeastZero("coop_skew"),
                top.count("spaces"),
                top.atLeastZero("state_gb"),
                new Workload.Households(top.probabilityOrZero("guardians"), top.probabilityOrZero("rents")),
                traffic,
                phases,
                top.list("batches", batch -> batch(batch, coops)),
                top.list("faults", WorkloadReader::fault),
                top.has("abusers") ? top.list("abusers", WorkloadReader::abuser) : List.of());
    }

    private static Traffic traffic(Fields phase, Fields top) {
        var traffic = new Traffic(
                holder("mix", phase, top).object("mix", WorkloadReader::mix),
                holder("zipf", phase, top).object("zipf", WorkloadReader::skews),
                holder("senders", phase, top).count("senders"),
                holder("post_bytes", phase, top).object("post_bytes", WorkloadReader::postBytes),
                holder("home_share", phase, top).probability("home_share"),
                holder("reads_per_action", phase, top).atLeastZero("reads_per_action"),
                holder("old_reads", phase, top).probability("old_reads"),
                holder("confirm", phase, top).probability("confirm"),
                holder("retry", phase, top).object("retry", WorkloadReader::retry),
                holder("devices", phase, top).probabilityOrZero("devices"),
                holder("hostile", phase, top).object("hostile", WorkloadReader::hostile),
                top.has("visits") ? Optional.of(top.object("visits", WorkloadReader::visits)) : Optional.empty());
        holder("reads_per_action", phase, top)
                .require(
                        traffic.readsPerAction() + 1
                                >= traffic.visits().map(Visits::requests).orElse(1),
                        "reads_per_action",
                        "must be at least visits.requests - 1, since a visit has at most one action");
        return traffic;
    }

    /** A phase's override replaces the whole field. */
    private static Fields holder(String name, Fields phase, Fields top) {
        return phase.has(name) ? phase : top;
    }

    private static Map<Kind, Double> mix(Fields fields) {
        Map<Kind, Double> mix = new EnumMap<>(Kind.class);
        for (Kind kind : Kind.values()) {
            mix.put(kind, fields.probabilityOrZero(Fields.spelling(kind)));
        }
        double sum = mix.values().stream().mapToDouble(Double::doubleValue).sum();
        fields.require(Math.abs(sum - 1) <= MIX_TOLERANCE, "*", "must sum to 1 over the known kinds, not to " + sum);
        return Collections.unmodifiableMap(mix);
    }

    private static Skews skews(Fields fields) {
        return new Skews(
                fields.atLeastZero("senders"),
                fields.atLeastZero("recipients"),
                fields.atLeastZero("spaces"),
                fields.atLeastZero("entry_nodes"));
    }

    private static PostBytes postBytes(Fields fields) {
        fields.require(fields.positive("p99") >= fields.positive("median"), "p99", "must not be below the median");
        return new PostBytes(fields.positive("median"), fields.positive("p99"));
    }

    private static Retry retry(Fields fields) {
        return new Retry(fields.positive("after"), fields.count("fanout"), fields.positive("give_up"));
    }

    private static Visits visits(Fields fields) {
        return new Visits(fields.count("requests"), fields.positive("gap"));
    }

    private static Hostile hostile(Fields fields) {
        return new Hostile(
                fields.probabilityOrZero("resubmit"),
                fields.probabilityOrZero("bad_signature"),
                fields.probabilityOrZero("replay"),
                fields.probabilityOrZero("double_spend"),
                fields.probabilityOrZero("role_race"));
    }

    private static Batch batch(Fields fields, int coops) {
        JsonNode range = fields.get("coops");
        boolean isPair = range.isArray()
                && range.size() == 2
                && range.get(0).isInt()
                && range.get(1).isInt();
        fields.require(isPair, "coops", "must be a pair [first, last]");
        int first = range.get(0).intValue();
        int last = range.get(1).intValue();
        fields.require(1 <= first && first <= last && last <= coops, "coops", "must be a range within 1.." + coops);
        return new Batch(fields.atLeastZero("at"), first - 1, last - 1, fields.count("window"), fields.isTrue("bulk"));
    }

    private static Fault fault(Fields fields) {
        fields.probability("share");
        return new Fault(
                fields.atLeastZero("at"),
                fields.atLeastZero("for"),
                effect(fields),
                fields.exact("share"),
                fields.choice("pick", Fault.Pick.values()));
    }

    private static Abuser abuser(Fields fields) {
        fields.probability("share");
        return new Abuser(
                fields.atLeastZero("at"),
                fields.atLeastZero("for"),
                fields.choice("do", Abuser.Attack.values()),
                fields.exact("share"));
    }

    private static Effect effect(Fields fields) {
        return switch (fields.text("do")) {
            case "kill" -> new Fault.Kill();
            case "power_loss" -> new Fault.PowerLoss();
            case "pause" -> new Fault.Pause();
            case "old_disk" -> new Fault.OldDisk();
            case "wipe" -> new Fault.Wipe();
            case "leave" -> new Fault.Leave();
            case "partition" -> new Fault.Partition();
            case "slow" ->
                new Fault.Slow(fields.atLeastZero("delay_ms"), fields.probability("loss"), fields.positive("mbit"));
            case "throttle" -> new Fault.Throttle(fields.positive("cores"));
            case "slow_disk" -> new Fault.SlowDisk(fields.positive("sync_ms"));
            case "clock" -> new Fault.Clock(fields.number("offset_s"));
            case "fork" -> new Fault.Fork(fields.count("branches"));
            case "fork_bomb" -> new Fault.ForkBomb();
            case "withhold" -> new Fault.Withhold();
            case "forge" -> new Fault.Forge();
            default -> throw fields.error("do", "names no known fault: " + fields.text("do"));
        };
    }
}

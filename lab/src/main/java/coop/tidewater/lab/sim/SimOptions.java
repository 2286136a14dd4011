package coop.tidewater.lab.sim;

import static java.util.Objects.requireNonNullElse;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.replica.host.Pace;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The options that change what nodes are built with, for measuring trade-offs. Each applies to scenarios only. */
final class SimOptions {
    @Option(
            names = "--set",
            paramLabel = "FIELD=VALUE",
            description = "One field of the pace, such as eventMillis=80 or maxOtherParents=16.")
    Map<String, String> fields = new LinkedHashMap<>();

    @Option(names = "--depth", description = "The rounds for which an event can still be ordered.")
    @Nullable
    Integer depth;

    @Option(names = "--sync-millis", description = "The mean time of a disk sync (default: ${DEFAULT-VALUE}).")
    double syncMillis = (double) Costs.TARGET.syncMicros() / Micros.PER_MILLI;

    @Option(names = "--apply-micros", description = "The time to apply one action (default: ${DEFAULT-VALUE}).")
    double applyMicros = Costs.TARGET.applyMicrosPerItem();

    // Shows the waits of rented machines, which are about twice those on quiet ones. It is off because the scenarios'
    // limits and earlier reports are for quiet hosts. Turn it on to foresee a run on real machines. Journal 586.
    @Option(
            names = "--hosts",
            paramLabel = "quiet|busy|throttled|shared",
            description = "Whether each node has its cores to itself (the default), or shares a host that"
                    + " stalls it now and then, and starves a few, or one that takes much of its processor in short slices,"
                    + " or such a host with two nodes on it, each with the work of one among 300.")
    Hosting hosts = Hosting.QUIET;

    // Shows the protocol's own wait, apart from the machines'. That gain was not measured by itself. It is off because
    // it flatters the figures. Turn it on to find where a wait comes from. Journal 360.
    @Option(names = "--no-noise", description = "Like machines that start at once, never pause, and agree on the time.")
    boolean isQuiet;

    // Keeps an attack going for the whole run; there is no gain to measure. It is off because a real network suspends
    // its liars. Turn it on to measure what liars cost while they stay. Journal 080.
    @Option(names = "--no-suspension", description = "Proved liars keep their seats.")
    boolean keepsLiars;

    Genesis.Discipline discipline() {
        return keepsLiars ? Genesis.Discipline.OFF : Genesis.Discipline.STANDARD;
    }

    boolean isStandard() {
        return !keepsLiars && fields.isEmpty() && depth == null && costs().equals(Costs.TARGET);
    }

    Pace pace(int rosterSize) {
        Pace pace = Pace.standard(rosterSize);
        if (fields.isEmpty()) {
            return pace;
        }
        ObjectNode json = SimJson.MAPPER.valueToTree(pace);
        fields.forEach((field, value) -> {
            if (!json.has(field)) {
                throw new IllegalArgumentException("a pace has no field " + field + ", only " + json.propertyNames());
            }
            json.put(field, value);
        });
        return SimJson.MAPPER.treeToValue(json, Pace.class);
    }

    Rules rules(int rosterSize) {
        Rules rules = Rules.standard(rosterSize);
        return rules.withDepth(requireNonNullElse(depth, rules.depth()));
    }

    Costs costs() {
        return new Costs(Micros.ofMillis(syncMillis), applyMicros, isQuiet ? Noise.NONE : Noise.TARGET, hosts);
    }
}

package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Waits;
import java.util.stream.DoubleStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The shapes that recur in a report. */
final class SimJson {
    static final JsonMapper MAPPER = new JsonMapper();

    private SimJson() {}

    static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    static ObjectNode of(Waits waits) {
        return object().put("p50", waits.millisAt(50))
                .put("p99", waits.millisAt(99))
                .put("p999", waits.millisAtPerMille(999))
                .put("max", waits.millisAt(100));
    }

    static ObjectNode medianAndMax(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return object().put("median", rounded(sorted[sorted.length / 2]))
                .put("max", rounded(sorted[sorted.length - 1]));
    }

    static double rounded(double value) {
        return Double.isFinite(value) ? Math.round(value * 1000) / 1000.0 : value;
    }
}

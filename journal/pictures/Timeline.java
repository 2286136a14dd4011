import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Draws a run's latency and goodput, second by second, with its faults. From the top of a built checkout:
 *
 * <pre>java -cp 'dist/*' journal/pictures/Timeline.java REPORT.json > docs/pictures/crashes.svg</pre>
 *
 * <p>The report is that of {@code bench}, {@code fleet merge} or {@code sim}. The times of the faults come from its workload.
 */
static final int LEFT = 70, RIGHT = 740;

static final Map<String, String> FAULTS = Map.of("kill", "killed", "pause", "paused", "slow", "slowed");

/** A band of the picture, whose values run from {@code low} at {@code bottom} to {@code high} at {@code top}. */
record Panel(int top, int bottom, double low, double high, DoubleUnaryOperator scale) {
    long pixelOf(double value) {
        double from = scale.applyAsDouble(low);
        double share = (scale.applyAsDouble(Math.clamp(value, low, high)) - from) / (scale.applyAsDouble(high) - from);
        return Math.round(bottom + share * (top - bottom));
    }
}

double seconds;

void main(String[] arguments) {
    JsonNode report = JsonMapper.shared().readTree(Path.of(arguments[0]));
    JsonNode workload = JsonMapper.shared().readTree(Path.of("workloads", report.get("workload").asString() + ".json"));
    double timeFactor = report.path("options").path("time_factor").asDouble(1);
    seconds = timeFactor * workload.get("phases").valueStream().mapToDouble(phase -> phase.get("seconds").asDouble()).sum();
    var latency = new Panel(50, 230, 300, 100_000, Math::log);
    var goodput = new Panel(275, 375, 0, 120_000, value -> value);

    draw("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 760 420' font-family='sans-serif' font-size='12'>");
    draw("<rect width='760' height='420' fill='white'/>");
    for (int i = 0; i < workload.get("faults").size(); i++) {
        drawFault(workload.get("faults").get(i), report.get("faults").get(i).get("nodes").size(), timeFactor);
    }
    draw("<text x='%d' y='18' font-weight='bold'>p99 latency of the actions that were due in each second</text>", LEFT);
    for (int millis : new int[] {500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000}) {
        drawLevel(latency.pixelOf(millis), millis < 1_000 ? millis + " ms" : millis / 1_000 + " s");
    }
    drawSeries(report.get("p99_ms_by_second"), latency, "#c8452c");
    draw("<text x='%d' y='262' font-weight='bold'>Receipts a second</text>", LEFT);
    for (int rate = 0; rate <= goodput.high; rate += 40_000) {
        drawLevel(goodput.pixelOf(rate), String.format(Locale.US, "%,d", rate));
    }
    drawSeries(report.get("receipted_by_second"), goodput, "#1f6fb2");
    for (int second = 0; second <= seconds; second += 20) {
        draw("<text x='%d' y='393' text-anchor='middle'>%d</text>", pixelOf(second), second);
    }
    draw("<text x='%d' y='412' text-anchor='middle'>seconds</text>", (LEFT + RIGHT) / 2);
    draw("</svg>");
}

void drawFault(JsonNode fault, int nodes, double timeFactor) {
    long from = pixelOf(timeFactor * fault.get("at").asDouble());
    long to = pixelOf(timeFactor * (fault.get("at").asDouble() + fault.get("for").asDouble()));
    String kind = fault.get("do").asString();
    draw("<rect x='%d' y='28' width='%d' height='347' fill='#f0f0f0'/>", from, to - from);
    draw("<text x='%d' y='42' text-anchor='middle'>%d %s</text>", (from + to) / 2, nodes, FAULTS.getOrDefault(kind, kind));
}

void drawLevel(long y, String label) {
    draw("<path d='M%d %dH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
    draw("<text x='%d' y='%d' text-anchor='end'>%s</text>", LEFT - 8, y + 4, label);
}

void drawSeries(JsonNode values, Panel panel, String colour) {
    var corners = new StringJoiner(" ");
    for (int second = 0; second < Math.min(values.size(), seconds); second++) {
        // An action that was given up waited for ever, which a report may write as a string.
        corners.add(pixelOf(second + 0.5) + "," + panel.pixelOf(Double.parseDouble(values.get(second).asString())));
    }
    draw("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", corners, colour);
}

long pixelOf(double second) {
    return Math.round(LEFT + second / seconds * (RIGHT - LEFT));
}

void draw(String format, Object... values) {
    IO.println(String.format(Locale.US, format, values));
}

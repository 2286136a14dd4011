package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Random graphs of our own, with the answers of Hiero 0.76.1, which counts rounds from 1. Hiero departs from the paper on
 * most such graphs; on these the two agree. */
class VectorsTest {
    @ParameterizedTest
    @ValueSource(strings = {"n4.json", "n7-slow.json"})
    void equalsHiero(String name) {
        JsonNode vector = new JsonMapper().readTree(Path.of("src/test/resources/hiero", name));
        var rules = new Rules(1_000, vector.get("coinFreq").asInt(), Judges.ALL);
        var graph = new Hashgraph(vector.get("n").asInt(), rules);
        int lastDecided = vector.get("lastDecidedRound").asInt() - 1;

        List<Event> events = eventsOf(vector);
        Events.deliverShuffled(events, new Random(1), graph::add);
        assertThat(graph.size()).as("events admitted with Hiero's rounds").isEqualTo(events.size());
        assertThat(graph.decidedRound()).isGreaterThanOrEqualTo(lastDecided);

        var receivedIn = new HashMap<Event, Integer>();
        for (OrderedRound round : graph.takeOrdered().subList(0, lastDecided + 1)) {
            round.events().forEach(event -> receivedIn.put(event, (int) round.round() + 1));
        }
        for (JsonNode expected : vector.get("events")) {
            Event event = events.get(expected.get("id").asInt());
            JsonNode received = expected.get("roundReceived");
            assertThat(event.slot().isWitness())
                    .isEqualTo(expected.get("witness").asBoolean());
            assertThat(receivedIn.get(event)).as("%s", expected).isEqualTo(received.isNull() ? null : received.asInt());
            if (event.slot().isWitness() && event.round() <= lastDecided) {
                assertThat(graph.judgesOf(event.round()).contains(event))
                        .as("%s", expected)
                        .isEqualTo(expected.get("famous").asBoolean());
            }
        }
    }

    private static List<Event> eventsOf(JsonNode vector) {
        var events = new ArrayList<Event>();
        for (JsonNode event : vector.get("events")) {
            List<EventRef> parents = Stream.of(event.get("selfParent"), event.get("otherParent"))
                    .filter(JsonNode::isNumber)
                    .map(id -> events.get(id.asInt()).ref())
                    .toList();
            events.add(
                    Events.make(event.get("creator").asInt(), event.get("round").asInt() - 1, parents, 0));
        }
        return events;
    }
}

package coop.tidewater.hashgraph;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Plays a graph that is written as text into one node. An event's creator is the first letter of its name.
 *
 * <pre>
 * roster 4 depth 50                      a new node; events keep their names
 * roster 4 depth 50 draw 3               ...whose elections have their first draw so soon
 * b2 round 1 ticket 3: b1 a1 c1          an event with its round, its ticket if any (1 is the lowest) and its parents, which must be ADDED...
 * b2 round 1: b1 d@0 => MISSING_PARENT   ...or get this answer. d@0 names an event of round 0 that does not exist
 * again b2                               offers it once more; may also end in => and an answer
 * certified 3
 * decided 2
 * judge 1: a1
 * orders 1: a0 b0                        in any order
 * likely a0 b0                           the same for the forecast of the lowest undecided round
 * </pre>
 */
final class GraphScript {
    private static final List<DrawTicket> TICKETS = IntStream.range(0, 10)
            .mapToObj(creator -> Events.ticket(0, creator, 0))
            .sorted(Comparator.comparingLong(Events::lotOf))
            .toList();

    final Map<String, Event> events = new LinkedHashMap<>();
    final Map<Long, OrderedRound> ordered = new HashMap<>();
    Hashgraph graph;
    private long clockMillis;

    GraphScript(long startMillis) {
        clockMillis = startMillis;
    }

    GraphScript() {
        this(0);
    }

    GraphScript play(String text) {
        for (String line : text.lines().toList()) {
            String[] sides = line.replaceAll("#.*", "").replace(':', ' ').split("=>", -1);
            if (sides[0].isBlank()) {
                continue;
            }
            try {
                Admission expected = sides.length > 1 ? Admission.valueOf(sides[1].strip()) : Admission.ADDED;
                play(List.of(sides[0].strip().split(" +")), expected);
            } catch (AssertionError e) {
                throw new AssertionError(line + e.getMessage(), e);
            }
            graph.takeOrdered().forEach(round -> ordered.put(round.round(), round));
        }
        return this;
    }

    private void play(List<String> words, Admission expected) {
        List<String> names = words.subList(2, words.size());
        switch (words.getFirst()) {
            case "roster" -> {
                Rules rules = Rules.standard(number(words, 1)).withDepth(number(words, 3));
                graph = new Hashgraph(
                        number(words, 1), words.contains("draw") ? rules.withFirstDraw(number(words, 5)) : rules);
                ordered.clear();
            }
            case "again" ->
                eventsNamed(words.subList(1, words.size()))
                        .forEach(event -> assertThat(graph.add(event)).isEqualTo(expected));
            case "certified" -> graph.certifiedThrough(number(words, 1));
            case "decided" -> assertThat(graph.decidedRound()).isEqualTo(number(words, 1));
            case "judge" ->
                assertThat(namesOf(graph.judgeOf(number(words, 1)).stream().toList()))
                        .isEqualTo(names);
            case "likely" ->
                assertThat(namesOf(graph.takeLikely().orElseThrow().events()))
                        .containsExactlyInAnyOrderElementsOf(words.subList(1, words.size()));
            case "orders" ->
                assertThat(namesOf(ordered.get((long) number(words, 1)).events()))
                        .containsExactlyInAnyOrderElementsOf(names);
            default -> {
                Optional<DrawTicket> ticket =
                        words.contains("ticket") ? Optional.of(TICKETS.get(number(words, 4))) : Optional.empty();
                List<EventRef> parents = refs(words.subList(ticket.isPresent() ? 5 : 3, words.size()));
                Event event =
                        Events.make(creatorOf(words.getFirst()), number(words, 2), parents, ++clockMillis, ticket);
                events.put(words.getFirst(), event);
                assertThat(graph.add(event)).isEqualTo(expected);
            }
        }
    }

    List<EventRef> refs(List<String> names) {
        return names.stream()
                .map(name -> name.contains("@")
                        ? Events.phantom(creatorOf(name), Long.parseLong(name.substring(2)))
                        : events.get(name).ref())
                .toList();
    }

    private List<Event> eventsNamed(List<String> names) {
        return names.stream().map(events::get).toList();
    }

    private List<String> namesOf(List<Event> some) {
        return events.keySet().stream()
                .filter(name -> some.contains(events.get(name)))
                .toList();
    }

    private static int creatorOf(String name) {
        return name.charAt(0) - 'a';
    }

    private static int number(List<String> words, int position) {
        return Integer.parseInt(words.get(position));
    }
}

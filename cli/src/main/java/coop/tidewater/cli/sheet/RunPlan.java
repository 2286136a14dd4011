package coop.tidewater.cli.sheet;

import coop.tidewater.node.config.Settings;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.HistoryId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fixes the number that each enrolment in a {@link Sheet} is signed with. It is on disk before any row is sent, and the ledger
 * lets a number be used once, so no row can be done twice, whatever else is lost. Signing is deterministic, so a row that
 * is sent again is the same action, and gets the same receipt.
 *
 * @param expiryMillis also makes the actions differ from those of any earlier run
 * @param moved by row, its new number, where it is proved that the row never had the one before and never will
 */
record RunPlan(RunSubject subject, long highestNumber, long expiryMillis, Map<Integer, Long> moved) {
    static final Duration LIFETIME = Duration.ofDays(30);

    /** Downward: once the first row is applied, anything else that signs for the account starts above the whole run. */
    private long numberOf(int row) {
        return moved.getOrDefault(row, highestNumber - row);
    }

    RunPlan moving(List<Integer> rows, long lowestNumber) {
        var numbers = new TreeMap<>(moved);
        long number = lowestNumber + rows.size();
        for (int row : rows) {
            numbers.put(row, --number);
        }
        return new RunPlan(subject, highestNumber, expiryMillis, numbers);
    }

    Action sign(int row, Operation operation, SigningKey key, HistoryId history) {
        return Action.sign(subject.network(), history, subject.account(), key, numberOf(row), expiryMillis, operation);
    }

    boolean made(Action action, int row) {
        return action.number() == numberOf(row) && action.expiryMillis() == expiryMillis;
    }

    /** A pay run's file holds only its subject. */
    static boolean isIn(Settings plan) {
        return plan.optional("highest-number", Long::parseLong).isPresent();
    }

    static RunPlan read(Settings plan) {
        return new RunPlan(
                RunSubject.read(plan),
                plan.required("highest-number", Long::parseLong),
                plan.required("expiry-millis", Long::parseLong),
                plan.optional("moved", RunPlan::parseMoved).orElse(Map.of()));
    }

    private static Map<Integer, Long> parseMoved(String text) {
        return Stream.of(text.split(" "))
                .map(pair -> pair.split(":", 2))
                .collect(Collectors.toMap(pair -> Integer.parseInt(pair[0]), pair -> Long.parseLong(pair[1])));
    }

    String text() {
        return "# This is what keeps a row from being done twice. Do not delete it.\n%shighest-number = %s\nexpiry-millis = %s\n"
                        .formatted(subject.text(), highestNumber, expiryMillis)
                + (moved.isEmpty()
                        ? ""
                        : moved.entrySet().stream()
                                .map(row -> row.getKey() + ":" + row.getValue())
                                .collect(Collectors.joining(" ", "moved = ", "\n")));
    }
}

package coop.tidewater.migrate;

import coop.tidewater.migrate.v1.log.LogReader;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * An event log that version 1 wrote. It may be a receipt's only record, so it is only ever read.
 *
 * @param events all that could be read, even beside damage
 * @param ownNewest the highest of them that the node signed itself
 * @param damage what was synced and is lost. With any, the node may have signed more
 */
public record V1Log(List<V1Event> events, Optional<V1Event> ownNewest, List<String> damage) {
    public static boolean isIn(Path folder) throws IOException {
        for (Path segment : LogReader.segmentsIn(folder)) {
            if (LogReader.hasItsMagic(segment)) {
                return true;
            }
        }
        return false;
    }

    /** A folder that does not exist has an empty one. */
    public static V1Log read(Path folder, Hash network) throws IOException {
        var events = new LinkedHashMap<Hash, V1Event>();
        var own = new ArrayList<V1Event>();
        List<String> damage = LogReader.read(folder, network, (logged, isOwn) -> {
            V1Event event = events.computeIfAbsent(logged.hash(), _ -> new V1Event(logged));
            if (isOwn) {
                own.add(event);
            }
        });
        return new V1Log(
                List.copyOf(events.values()),
                own.stream().max(Comparator.comparingLong(V1Event::epoch).thenComparingLong(V1Event::packedSlot)),
                damage);
    }
}

package coop.tidewater.lab.sim;
import coop.tidewater.protocol.event.*;
import java.util.*;
import java.util.concurrent.*;
final class Trace {
    static final String FILE = System.getProperty("x.trace");
    static final Map<EventRef, int[]> SEEN = new ConcurrentHashMap<>();
    static final Map<EventRef, Event> ALL = new ConcurrentHashMap<>();
    static void logged(int node, Event e, long millis) {
        if (FILE == null || e.round() < 20 || e.round() > 50) return;
        ALL.putIfAbsent(e.ref(), e);
        SEEN.computeIfAbsent(e.ref(), _ -> new int[300])[node] = (int) millis;
    }
    static {
        if (FILE != null) Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try (var out = new java.io.PrintWriter(FILE)) {
                for (Event e : ALL.values()) {
                    var b = new StringBuilder(e.creator() + " " + e.round() + " " + e.ref().index() + " " + e.payload().sizeBytes() + "|");
                    for (int t : SEEN.get(e.ref())) b.append(t).append(' ');
                    b.append('|');
                    for (EventRef p : e.parents()) b.append(p.creator() + "," + p.round() + "," + p.index() + " ");
                    out.println(b);
                }
            } catch (Exception x) { x.printStackTrace(); }
        }));
    }
}

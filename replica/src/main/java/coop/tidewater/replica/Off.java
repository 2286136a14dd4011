package coop.tidewater.replica;

/** Switches one heuristic off, to see what it is worth: -Doff=name,name. */
public final class Off {
    private static final java.util.Set<String> NAMES = java.util.Set.of(System.getProperty("off", "").split(","));

    public static boolean is(String name) {
        return NAMES.contains(name);
    }

    private Off() {}
}

package coop.tidewater.replica;

/** Switches for experiments. */
public final class X {
    private X() {}

    public static int of(String name, int usual) {
        return Integer.getInteger("x." + name, usual);
    }

    public static final int INV = of("inv", 8);
    public static final int AGE = of("age", 8);
    public static final int MOST = of("most", 10);
    public static final int SEEK = of("seek", 0);
    public static final int RELAY = of("relay", 1);
    public static final int NEAR = of("near", 10);
    public static final int DELAY = of("delay", 20);
    public static final int ORDER = of("order", 0);
    public static final int TELL = of("tell", -5);
    public static final int KEEP = of("keep", 1);
    public static final int HEED = of("heed", 1);
    public static final int EVID = of("evid", 30);
    public static final int LATE = of("late", 30);
    public static final int BEHIND = of("behind", 1);
    public static final int PACE = of("pace", 10);
    public static final int ROOM = of("room", 150);
    public static final int CUT = of("cut", 0);
    public static final int MADE = of("made", 0);
    public static final int SKIP = of("skip", 1);
    public static final int BEAT = of("beat", 90);
    public static final int FIRST = of("first", 44);
    public static final int LAST = of("last", 1);
    public static final int FILL = of("fill", 200);
    public static final int PAUSE = of("pause", 100);
    public static final int LOSS = of("loss", 100);
    public static final int WAIT = of("wait", 100);
}

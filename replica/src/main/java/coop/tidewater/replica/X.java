package coop.tidewater.replica;

public final class X {
    public static final int BEAT = Integer.getInteger("beat", 1);
    public static final int SKIP = Integer.getInteger("skip", 35);
    public static final int LAG = Integer.getInteger("lag", 40);
    public static final int OUT = Integer.getInteger("out", 0);
    public static final int T = Integer.getInteger("t", 0);
    public static final int SEEK = Integer.getInteger("seek", 1);
    public static final int SEAL = Integer.getInteger("seal", 4);
    public static final int FILL = Integer.getInteger("fill", 150);
    public static final int LOOK = Integer.getInteger("look", 8);
    public static final int HALF = Integer.getInteger("half", 50);
    public static final int LAZY = Integer.getInteger("lazy", 0);
    public static final int PAY = Integer.getInteger("pay", 0);
    public static final int DIV = Integer.getInteger("div", 0);
    public static final int BRANCH = Integer.getInteger("branch", 16);
    public static final int NARROW = Integer.getInteger("narrow", 1000);
    public static final int NONE = Integer.getInteger("none", 1);
    public static final int KEEP = Integer.getInteger("keep", 1);
    public static final int FB = Integer.getInteger("fb", 1);
    public static final int ALERTS = Integer.getInteger("alerts", 1);

    private X() {}
}

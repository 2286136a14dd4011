package coop.tidewater.replica;

/** Switches for experiments. */
public final class X {
    private X() {}

    public static final int CONTESTED = Integer.getInteger("x.contested", 1);
    public static final int ACROSS = Integer.getInteger("x.across", 1);
    public static final int NEXT = Integer.getInteger("x.next", 1);
    public static final int CUT = Integer.getInteger("x.cut", 1);
    public static final int PROBE = Integer.getInteger("x.probe", 1);
    public static final int CHAIN = Integer.getInteger("x.chain", 1);
    public static final int SPONSOR = Integer.getInteger("x.sponsor", 1);
    public static final int ALERT = Integer.getInteger("x.alert", 1);
    public static final int DELAY = Integer.getInteger("x.delay", 20);
    public static final int ANCIENT = Integer.getInteger("x.ancient", 1);
    public static final int PASSON = Integer.getInteger("x.passon", 1);
    public static final int SLOTWAIT = Integer.getInteger("x.slotwait", 1);
}

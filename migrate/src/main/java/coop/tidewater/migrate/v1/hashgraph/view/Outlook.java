package coop.tidewater.migrate.v1.hashgraph.view;

/**
 * An event's sight of its own round and of the one before: all that its descendants ever ask of it. It refers to no
 * other event, so keeping it keeps no history alive. Only the code that creates one may change it, before it shares it.
 *
 * <p>Hundreds are read for each event, so its four sets lie end to end in one. An even round's two come first, and so a
 * round's sight has the same place in every outlook that covers it.
 */
public final class Outlook {
    private static final int SETS_PER_SIGHT = 2;

    private final long round;
    private final int wordsPerSet;
    private final Witnesses sets;

    /** Of no witness at all. */
    public Outlook(int rosterSize, long round) {
        this.round = round;
        wordsPerSet = Math.ceilDiv(rosterSize, Long.SIZE);
        sets = new Witnesses(2 * SETS_PER_SIGHT * wordsPerSet * Long.SIZE);
    }

    public Outlook(int rosterSize, long round, Sight own, Sight previous) {
        this(rosterSize, round);
        enter(round, own);
        enter(round - 1, previous);
    }

    public long round() {
        return round;
    }

    /** A copy. */
    public Sight of(long witnessRound) {
        int at = placeOf(witnessRound);
        return new Sight(sets.part(at, wordsPerSet), sets.part(at + wordsPerSet, wordsPerSet));
    }

    public Sight previous() {
        return of(round - 1);
    }

    /** Takes a parent's choices, in the rounds that both cover, wherever this has none yet. */
    public void fillFrom(Outlook parent) {
        int words = SETS_PER_SIGHT * wordsPerSet;
        if (parent.round == round) {
            sets.fillFrom(parent.sets, 0, 0, 2 * words);
        } else {
            sets.fillFrom(parent.sets, placeOf(parent.round), placeOf(parent.round), words);
        }
    }

    /** The witnesses of a round that are endorsed in at least so many of the outlooks, which all cover it. */
    public static Witnesses endorsedIn(int threshold, Outlook[] outlooks, long witnessRound) {
        var sets = new Witnesses[outlooks.length];
        for (int i = 0; i < sets.length; i++) {
            sets[i] = outlooks[i].sets;
        }
        return Witnesses.commonTo(threshold, sets, outlooks[0].placeOf(witnessRound), outlooks[0].wordsPerSet);
    }

    private void enter(long witnessRound, Sight sight) {
        sets.fillFrom(sight.endorsed(), 0, placeOf(witnessRound), wordsPerSet);
        sets.fillFrom(sight.stronglySeen(), 0, placeOf(witnessRound) + wordsPerSet, wordsPerSet);
    }

    private int placeOf(long witnessRound) {
        return (int) (witnessRound & 1) * SETS_PER_SIGHT * wordsPerSet;
    }
}

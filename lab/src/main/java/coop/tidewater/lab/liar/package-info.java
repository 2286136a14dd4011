/**
 * The lies that nodes can tell, for the simulator and for real processes alike. Start at {@link Middleman}.
 *
 * <pre>
 * A liar's means   Middleman, Insider, Impostor, Ghostwriter, Stash
 * Lies to peers    Forker, Twist, ForkBomb, Forger, Withholder, Hoarder, Antiquarian, Flooder, Tricks
 * Lies of timing   Dawdler, Sprinter, WitnessTimer
 * Lies to clients  Swindle
 * The network      VoteSplitter
 * A real process   LyingNode, Order, FalseClock
 * </pre>
 */
package coop.tidewater.lab.liar;

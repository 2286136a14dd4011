package coop.tidewater.node.startup;

import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.node.signatures.KeySigner;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A node takes retired keys by itself because they have once run here. An event of theirs beyond this machine's last shows that they have
 * moved on since. It gives them up then, which is before it could sign on top of that event.
 */
public record FormerKeyWatch(RetiredKeys keys, LastSigned atTheStart, KeySigner notary, Threads threads)
        implements Consumer<Event> {
    /** It is to be given each event that a peer brings, on the replica's thread. */
    public static Consumer<Event> over(Path keyFile, NodeKeys running, KeySigner notary, Threads threads)
            throws IOException {
        var keys = new RetiredKeys(keyFile);
        return keys.isTakenByTheNote()
                ? new FormerKeyWatch(
                        keys, LastSigned.read(keyFile, running.nodeKey().publicKey()), notary, threads)
                : _ -> {};
    }

    @Override
    public void accept(Event event) {
        Roster roster = notary.roster();
        if (event.epoch() == roster.epoch()
                && notary.holds(roster.seat(event.creator()))
                && !atTheStart.reaches(event)) {
            try {
                keys.forgetRunningHere();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            threads.fail(
                    new StrandedException("its former keys have signed on another machine, so it waits for the vote"));
        }
    }
}

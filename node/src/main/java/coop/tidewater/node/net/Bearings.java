package coop.tidewater.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * Finds the present roster for a node whose own is so old that it knows none of its peers' keys, as after losing its
 * disk. Once it has lacked peers for a while, it lets a few strangers be guides: they are asked for the changes of
 * roster, and nothing else that they say is heard. Each change is certified by the roster before, so a guide need not
 * be trusted. All but {@link #isLost} runs on the mesh's thread.
 */
final class Bearings {
    private static final int LOST_AFTER_MILLIS = 5_000;
    private static final int ANSWER_MILLIS = 5_000;
    private static final int MAX_GUIDES = 4;
    private static final int MAX_SLICES = Link.MAX_FRAME_BYTES / Message.Slice.MAX_BYTES;

    /** Beyond this it begins to count them anew. */
    private static final int MAX_PREFIXES = 65_536;

    /** Each kind has places of its own, or whoever calls most often would have them all. */
    private enum Origin {
        OUR_CALL,
        NEW_PREFIX,
        KNOWN_PREFIX
    }

    private final Mesh mesh;

    private final EventLoop loop;
    private final Executor checks;
    private final Map<Link, List<Message.Slice>> answers = new HashMap<>();
    private final Map<Link, Future<?>> deadlines = new HashMap<>();
    private final Map<Link, Origin> origins = new HashMap<>();

    /** Those that have had a place since the node last had enough peers. */
    private final Set<AddressPrefix> prefixes = new HashSet<>();

    private volatile boolean hasEnoughPeers;
    private volatile long hadEnoughPeersNanos = System.nanoTime();

    Bearings(Mesh mesh, EventLoop loop, Executor checks) {
        this.mesh = mesh;

        this.loop = loop;
        this.checks = checks;
    }

    void countPeers(int peers) {
        if (hasEnoughPeers) {
            hadEnoughPeersNanos = System.nanoTime();
            prefixes.clear();
        }
        hasEnoughPeers = peers + 1 >= mesh.roster().supermajority();
    }

    boolean isLost() {
        return !hasEnoughPeers && System.nanoTime() - hadEnoughPeersNanos >= MILLISECONDS.toNanos(LOST_AFTER_MILLIS);
    }

    /** Whether this stranger is taken as a guide. */
    boolean consults(Link stranger) {
        if (!isLost() || !(stranger.remoteAddress() instanceof InetSocketAddress remote)) {
            return false;
        }
        var prefix = AddressPrefix.of(remote.getAddress());
        Origin origin = stranger.isOurCall()
                ? Origin.OUR_CALL
                : prefixes.contains(prefix) ? Origin.KNOWN_PREFIX : Origin.NEW_PREFIX;
        if (Collections.frequency(origins.values(), origin) >= MAX_GUIDES) {
            return false;
        }
        if (prefixes.size() >= MAX_PREFIXES) {
            prefixes.clear();
        }
        prefixes.add(prefix);
        origins.put(stranger, origin);
        ask(stranger);
        return true;
    }

    private void ask(Link guide) {
        deadlines.put(guide, loop.schedule(() -> dismiss(guide), ANSWER_MILLIS, MILLISECONDS));
        answers.put(guide, new ArrayList<>());
        guide.write(Link.frame(new Message.AskEpochs(mesh.roster().epoch())::encode));
        guide.flush();
    }

    /** A guide keeps its place while its answer is checked, and its deadline is spent, so it can cause one check at a time. */
    void heard(Link guide, Message message) {
        Future<?> deadline = deadlines.get(guide);
        List<Message.Slice> answer = answers.get(guide);
        if (!(message instanceof Message.Slice slice)
                || deadline == null
                || answer == null
                || answer.size() >= MAX_SLICES) {
            return;
        }
        answer.add(slice);
        if (slice.isLast() && deadline.cancel(false)) {
            answers.remove(guide);
            Committee known = mesh.committee();
            checks.execute(() -> {
                Committee newest = newestAfter(known, changesIn(answer));
                mesh.execute(() -> learn(guide, newest));
            });
        }
    }

    private static List<EpochChange> changesIn(List<Message.Slice> answer) {
        try {
            return Decoder.whole(Message.Slice.join(answer), Message.AskEpochs::decodeAnswer);
        } catch (MalformedException none) {
            return List.of();
        }
    }

    private Committee newestAfter(Committee known, List<EpochChange> changes) {
        Committee newest = known;
        for (EpochChange change : changes) {
            if (change.next().epoch() > newest.id().number()) {
                if (!change.fits(newest.roster()) || !newest.certifies(change.lastBlock())) {
                    break;
                }
                newest = newest.after(change.lastBlock().header(), change.next());
            }
        }
        return newest;
    }

    private void learn(Link guide, Committee newest) {
        if (newest.id().number() > mesh.roster().epoch()) {
            mesh.adopt(newest);
            ask(guide);
        } else {
            dismiss(guide);
        }
    }

    /** If its key has turned out to be seated, the next call will make a proper link. */
    private void dismiss(Link guide) {
        origins.remove(guide);
        deadlines.remove(guide);
        answers.remove(guide);
        guide.close(new ProtocolException("its key " + guide.key() + " was not in the roster"));
    }
}

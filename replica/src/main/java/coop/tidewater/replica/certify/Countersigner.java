package coop.tidewater.replica.certify;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Signs the blocks of one epoch that this node's ledger has yet to come to, so that certificates go on while many ledgers lag. This
 * is safety, and docs/ARCHITECTURE.md has the argument.
 *
 * <p>Invariant C3: a header is signed unexecuted only if a majority of the seats have signed it, this node's graph has ordered its
 * round, and the log has those events and a note of that header on disk. The node then signs no other header for that round.
 */
final class Countersigner {
    private record Noted(BlockHeader header, long logMark) {}

    private final Committee committee;
    private final BlockSigner.Pen pen;
    private final SignatureChecks signatures;
    private final Durability durability;
    private final Peers peers;
    private final Counters counters;

    /** The rounds above {@link #executedRound} that the graph has ordered. */
    private final NavigableSet<Long> ordered = new TreeSet<>();

    /** By round, the headers that a majority has signed and that are not noted yet. Each has been checked. */
    private final NavigableMap<Long, BlockHeader> proved = new TreeMap<>();

    /** By round, the hash of each header that this node or a former self has noted. */
    private final NavigableMap<Long, Hash> bound = new TreeMap<>();

    private final Deque<Noted> unsynced = new ArrayDeque<>();

    /** By height. */
    private final NavigableMap<Long, BlsShare> given = new TreeMap<>();

    private long executedRound = -1;
    private boolean hasNews;

    Countersigner(
            Committee committee,
            BlockSigner.Pen pen,
            SignatureChecks signatures,
            Durability durability,
            Peers peers,
            Counters counters) {
        this.committee = committee;
        this.pen = pen;
        this.signatures = signatures;
        this.durability = durability;
        this.peers = peers;
        this.counters = counters;
    }

    /** An older release knows neither the message nor the note, and its read gate takes every signer for an executor. Of four seats, a majority certifies. */
    static boolean isAllowedBy(Roster roster) {
        return roster.version() >= Version.FOURTH && roster.majority() < roster.supermajority();
    }

    /** @param notes of this epoch */
    void recover(List<Note> notes) {
        notes.stream()
                .filter(note -> note.kind() == Note.Kind.COUNTERSIGNED)
                .forEach(note -> bound.put(note.event().round(), note.event().hash()));
    }

    void ordered(long round) {
        if (round > executedRound) {
            ordered.add(round);
            hasNews = true;
        }
    }

    /** It may come before the round is decided here. A forger is heard no more, so each block costs one check. */
    void receive(int peer, Message.Majority majority) {
        BlockHeader header = majority.header();
        if (!isAllowedBy(committee.roster())
                || header.epoch() != committee.roster().epoch()
                // No round decides a restart, and only a rescue's own steps may sign one.
                || header.isRestart()
                || !isNeeded(header)
                || proved.containsKey(header.round())
                || peers.reputation().isSuspect(peer, Role.SIGNER)) {
            return;
        }
        if (signatures.isSignedByAMajority(committee, header, majority.signatures())) {
            proved.put(header.round(), header);
            hasNews = true;
        } else {
            peers.reputation().report(peer, Offence.BAD_SHARE);
            counters.add(Mark.MAJORITIES_FORGED);
        }
    }

    /** What an honest peer has certified can be fetched from there. */
    private boolean isNeeded(BlockHeader header) {
        return header.round() > executedRound
                && header.height() > peers.honestHeight()
                && !given.containsKey(header.height())
                && unsynced.stream().noneMatch(noted -> noted.header.round() == header.round());
    }

    /** False if a majority has signed another header than one that this node is bound to, so that it must halt. */
    boolean tick() {
        if (hasNews) {
            hasNews = false;
            proved.values().removeIf(header -> !isNeeded(header));
            for (BlockHeader header : List.copyOf(proved.values())) {
                if (ordered.contains(header.round()) && !note(header)) {
                    return false;
                }
            }
        }
        while (!unsynced.isEmpty() && durability.covers(unsynced.getFirst().logMark)) {
            sign(unsynced.removeFirst().header);
        }
        return true;
    }

    /** The sync covers the round's events too, since they were logged before it was ordered. */
    private boolean note(BlockHeader header) {
        if (contradicts(header)) {
            return false;
        }
        var name = new EventRef(new Slot(0, header.round(), 0), header.hash(committee.network()));
        proved.remove(header.round());
        bound.put(header.round(), name.hash());
        durability.note(new Note(Note.Kind.COUNTERSIGNED, header.epoch(), name, 0, 0));
        unsynced.addLast(new Noted(header, durability.sync()));
        return true;
    }

    private void sign(BlockHeader header) {
        if (header.round() > executedRound) {
            given.put(header.height(), pen.share(header, committee.shareMessage(header)));
            counters.add(Mark.BLOCKS_COUNTERSIGNED);
        }
    }

    /** A rescue's restart takes the place of whatever was signed at its height, and is dealt with as for any signer. */
    boolean contradicts(BlockHeader header) {
        return bound.get(header.round()) instanceof Hash signed
                && !signed.equals(header.hash(committee.network()))
                && !header.isRestart();
    }

    /** The ledger has come to that round. Its own block is then the only one that this node may sign. */
    void executed(long round) {
        executedRound = Math.max(executedRound, round);
        ordered.headSet(executedRound, true).clear();
        proved.headMap(executedRound, true).clear();
    }

    void certified(BlockHeader header) {
        executed(header.nextRound() - 1);
        bound.headMap(header.nextRound(), false).clear();
        given.headMap(header.height(), true).clear();
    }

    @Nullable
    BlsShare shareAt(long height) {
        return given.get(height);
    }

    /** By height. */
    NavigableMap<Long, BlsShare> sharesAbove(long height) {
        return given.tailMap(height, false);
    }

    /** Of the newest block that it has countersigned and the ledger has no certificate for, or -1. */
    long height() {
        return given.isEmpty() ? -1 : given.lastKey();
    }
}

package coop.tidewater.replica;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.create.DoubleSignGuard;
import coop.tidewater.replica.dag.NextEpochEvents;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.host.Start;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.sync.ReadGate;
import coop.tidewater.replica.wire.CompactEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Leads from each {@link Epoch} to the next, with what outlives one: the log's later events, and what the node knows of its own signing. */
final class Epochs {
    private final Certifier certifier;
    private final Peers peers;
    private final ReadGate readGate;
    private final Function<DoubleSignGuard, Epoch> maker;
    private final int listeningMillis;
    private final NextEpochEvents early = new NextEpochEvents();

    /** Events from the log that belong to epochs which the ledger has not reached again yet. */
    private final List<Event> logged;

    private final List<Note> notes;
    private final List<ForkProof> proofs;
    private long firstRememberedEpoch;

    /** @param maker makes the epoch of the certifier's roster */
    Epochs(
            Start start,
            int listeningMillis,
            Certifier certifier,
            Peers peers,
            ReadGate readGate,
            Function<DoubleSignGuard, Epoch> maker) {
        this.certifier = certifier;
        this.peers = peers;
        this.readGate = readGate;
        this.maker = maker;
        this.listeningMillis = listeningMillis;
        firstRememberedEpoch = start.firstRememberedEpoch();
        logged = new ArrayList<>(start.logged());
        notes = new ArrayList<>(start.notes());
        proofs = start.proofs();
    }

    Epoch first() {
        return begin(false);
    }

    void keepIfEarly(int peer, CompactEvent event, Roster current) {
        if (event.epoch() == current.epoch() + 1 && current.creatorOf(peer) >= 0) {
            early.keep(peer, event, current.size());
        }
    }

    Epoch after(Epoch ended) {
        // If it has signed, its log holds the last of that, as a restart would find. If it was told that its disk is
        // old, it still is.
        if (ended.guard.mayBeCountedOn()) {
            firstRememberedEpoch = ended.roster.epoch();
        } else if (ended.roster.epoch() >= firstRememberedEpoch) {
            firstRememberedEpoch = Start.NO_EPOCH;
        }
        BlockHeader last = certifier.certified();
        boolean sawItEnd = last.endsEpoch() && last.epoch() == ended.roster.epoch();
        Epoch epoch = begin(sawItEnd && ended.guard.wasOpenBy(last.round()));
        // The ended epoch's proofs of forks may not have been ordered.
        epoch.forks.inheritFrom(ended.forks);
        epoch.gossip.inheritFrom(ended.gossip);
        epoch.vouching.inheritFrom(ended.vouching);
        epoch.backdating.inheritFrom(ended.backdating);
        early.handOver(epoch::receive);
        return epoch;
    }

    private Epoch begin(boolean sawItBegin) {
        Roster roster = certifier.roster();
        if (readGate.firstForeignEpoch().isPresent()) {
            // Such a log says nothing of what this node has signed in the ledger's history.
            firstRememberedEpoch = Start.NO_EPOCH;
            logged.clear();
            notes.clear();
        }
        List<Event> events =
                logged.stream().filter(event -> event.epoch() == roster.epoch()).toList();
        logged.removeIf(event -> event.epoch() <= roster.epoch());
        EventRef newestOwn = events.stream()
                .map(Event::ref)
                .filter(event -> event.creator() == roster.creatorOf(peers.self()))
                .max(Comparator.comparingLong(EventRef::packedSlot))
                .orElse(null);
        var guard = new DoubleSignGuard(
                roster.supermajority(), roster.epoch() >= firstRememberedEpoch, newestOwn, listeningMillis);
        if (sawItBegin && newestOwn == null) {
            guard.openFromTheStart();
        }
        Epoch begun = maker.apply(guard);
        begun.recover(
                events,
                notes.stream().filter(note -> note.epoch() == roster.epoch()).toList());
        notes.removeIf(note -> note.epoch() <= roster.epoch());
        proofs.forEach(begun::recover);
        return begun;
    }
}

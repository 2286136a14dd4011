package coop.tidewater.node.api;

import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What the API needs of the node that it serves. Any thread may call these, and none of them blocks. */
public interface Host {
    NodeStatus status();

    /** The names of the working threads that have long finished no task. */
    default List<String> stuckThreads() {
        return List.of();
    }

    default ArchivePasses archivePasses() {
        return ArchivePasses.NONE;
    }

    /** Those whose signatures it has checked, wherever they came from. */
    default GoodActions goodActions() {
        return new GoodActions(1);
    }

    default DoorClock clock() {
        return SystemDoorClock.INSTANCE;
    }

    /** For lots that no client may foresee. */
    default RandomGenerator dice() {
        return new SecureRandom();
    }

    /** Whose actions it would take, as of a moment ago. */
    default AdmissionPolicy admission() {
        return AdmissionPolicy.OPEN;
    }

    /** Offers checked actions for ordering. Those that are refused are given back with the reason, on any thread. */
    void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused);

    /** These actions have their receipts or can never have one, so they need not be sent again. */
    void settle(List<Item> actions);

    /** The top of the graph, if the host has one. */
    default CompletableFuture<GraphSnapshot> graphSnapshot() {
        return CompletableFuture.completedFuture(new GraphSnapshot(-1, List.of(), List.of()));
    }

    /** Where what this node has dropped is read: on the seats, and else in those archives. */
    default ArchiveSource oldHistory(ArchiveSource archives, LongConsumer onRead) {
        return archives;
    }

    /** The slowest first. */
    default List<SeatHealth> seats() {
        return List.of();
    }

    /** Where else the members' page may turn. The roster does not say: its addresses are for peers. */
    default List<String> otherNodes() {
        return List.of();
    }

    /** Peers that are current, the nearest first, if this node has fallen behind them even by a moment. */
    default List<Integer> peersAhead() {
        return List.of();
    }

    /** Whether it is too short of processor to relay much. */
    default boolean isVotingOnly() {
        return false;
    }

    /** As {@link #peersAhead}, if this node is so far behind that it is to relay its clients' requests. */
    default List<Integer> relays() {
        return List.of();
    }

    /** Those from which a value may be passed on, if it is asked of a peer now. */
    default Predicate<BlockHeader> recentBlocks(Roster roster) {
        return _ -> true;
    }

    /** Sends to the peer's {@link ApiServer#fromPeer}, if there is a link. */
    default void tell(int peer, byte[] message) {}

    /** What the client is to be sent, if anything. Only a test's liar has reason to change it. */
    default Optional<Response> release(Response response) {
        return Optional.of(response);
    }
}

package coop.tidewater.lab.crowd;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;

/** What a client hears from one node. A request gets at most one, apart from a {@link Taken} before it. */
public sealed interface Reply {
    /** What the client wanted, verified. */
    sealed interface Answered extends Reply {
        /** The certified block that it hangs from. */
        BlockHeader block();
    }

    record Receipted(long position, Outcome outcome, BlockHeader block) implements Answered {}

    /** The value itself is dropped at once: a busy treasury's is kilobytes long, and replies may queue. */
    record Value(BlockHeader block, boolean isAbsent) implements Answered {}

    /** The node says that it has taken the action. */
    record Taken() implements Reply {}

    /** No node's: the runner will hear no more of this call, since a device has hung up, or a played node has its like already. */
    record Dropped() implements Reply {}

    /** Proof that the action's number is used, by itself or by another. */
    record Closed() implements Reply {}

    /**
     * The same, where it is known that the receipt may be nowhere to be had: the client gives up at once. Only a simulated node,
     * which may keep receipts for mere moments, says so.
     *
     * @param countName what such a giving up is counted as
     */
    record Forgotten(String countName) implements Reply {}

    /** A read that was proved at a position below the one asked for. */
    record Stale(long position) implements Reply {}

    /** A refusal, a lost connection, or an answer that failed its checks. */
    record Failed(Problem problem) implements Reply {}
}

package coop.tidewater.replica.host;

import java.util.List;
import java.util.Optional;

/**
 * Where a replica stands, for status pages and metrics.
 *
 * @param networkHeight a certified height that at least one honest peer has reached
 * @param signers how many of this node and its peers say that they could sign the next block
 * @param isCurrent whether the node answers clients: it has heard from enough peers, is close enough to them, and would
 *     sign if they needed it
 * @param isBack whether it also has its copy of every block and post that is not released, so that another node may lose its own
 * @param peersAhead if it has fallen behind, peers that could answer its clients sooner, the nearest first
 * @param relays the same if it is seconds behind, and had better leave all answers to them
 * @param waitingFor why the node is not making events, if it is not; or else what it still lacks
 */
public record Progress(
        long epoch,
        long round,
        long decidedRound,
        long certifiedHeight,
        long networkHeight,
        int peersConnected,
        int signers,
        int eventsHeld,
        int eventsWaiting,
        long mempoolBytes,
        boolean isSeated,
        boolean isCurrent,
        boolean isBack,
        Mode mode,
        boolean isUplinkCongested,
        List<Integer> peersAhead,
        List<Integer> relays,
        Optional<String> waitingFor) {}

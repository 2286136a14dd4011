package coop.tidewater.node.metrics;

import static coop.tidewater.replica.Tuning.FAR_BEHIND_BLOCKS;
import static coop.tidewater.replica.Tuning.FRESH_ROUNDS;

import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Progress;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/** Says where the time of a return goes: a line for each stage, with what was fetched and applied in it. For the replica's thread. */
public final class ReturnLog {
    /** A long stage gets a line after this time, and then ever more seldom. */
    private static final int FIRST_INTERIM_MILLIS = 4_000;

    private enum Stage {
        LINKING("hearing where its peers stand"),
        SNAPSHOT("fetching and loading a snapshot"),
        FETCHING("fetching and replaying blocks"),
        APPLYING("applying what it holds"),
        FILLING_IN("level with its peers, and filling in"),
        BACK("back");

        private final String words;

        Stage(String words) {
            this.words = words;
        }
    }

    private final Consumer<String> log;
    private final Map<Mark, Long> counted = new EnumMap<>(Mark.class);
    private Stage stage = Stage.BACK;
    private boolean hasHeardPeers;
    private long beganMillis;
    private long loggedMillis;

    public ReturnLog(Consumer<String> log) {
        this.log = log;
    }

    /** @param heldBlocks those above the certified one that the ledger has been given */
    public void observe(long nowMillis, Progress progress, long heldBlocks, Counters counters) {
        hasHeardPeers |= progress.networkHeight() >= 0;
        long lagBlocks = Math.max(0, progress.networkHeight() - progress.certifiedHeight());
        Stage next = stageOf(progress, lagBlocks, heldBlocks, counters);
        boolean isInterimDue = isBehind()
                && nowMillis - loggedMillis >= Math.max(FIRST_INTERIM_MILLIS, (loggedMillis - beganMillis) / 4);
        if (next == stage && !isInterimDue) {
            return;
        }
        String amounts =
                "%d positions applied; MB received: %d of blocks, %d of pieces, %d in all answers, %d of gossip"
                        .formatted(
                                since(Mark.POSITIONS_APPLIED, counters),
                                since(Mark.BLOCK_BYTES_FETCHED, counters) / 1_000_000,
                                since(Mark.PIECE_BYTES_KEPT, counters) / 1_000_000,
                                since(Mark.ANSWER_BYTES_RECEIVED, counters) / 1_000_000,
                                since(Mark.GOSSIP_BYTES_RECEIVED, counters) / 1_000_000);
        if (stage == Stage.BACK) {
            beganMillis = nowMillis;
        } else {
            log.accept("return, ms %d to %d: %s; %s; then %d blocks behind, of which it holds %d%s"
                    .formatted(
                            loggedMillis - beganMillis,
                            nowMillis - beganMillis,
                            stage.words,
                            amounts,
                            lagBlocks,
                            Math.min(lagBlocks, heldBlocks),
                            next == stage ? "" : "; now " + next.words));
        }
        loggedMillis = nowMillis;
        stage = next;
    }

    private boolean isBehind() {
        return stage == Stage.SNAPSHOT || stage == Stage.FETCHING || stage == Stage.APPLYING;
    }

    private Stage stageOf(Progress progress, long lagBlocks, long heldBlocks, Counters counters) {
        if (progress.networkHeight() < 0) {
            return hasHeardPeers ? stage : Stage.LINKING;
        }
        if (counters.count(Mark.SNAPSHOTS_BEGUN) > counters.count(Mark.SNAPSHOTS_RESTORED)) {
            return Stage.SNAPSHOT;
        }
        if (lagBlocks - heldBlocks > (stage == Stage.FETCHING ? FRESH_ROUNDS : FAR_BEHIND_BLOCKS)) {
            return Stage.FETCHING;
        }
        if (lagBlocks > (isBehind() ? 0 : FAR_BEHIND_BLOCKS)) {
            return Stage.APPLYING;
        }
        if (stage == Stage.LINKING && !progress.isCurrent()) {
            return stage;
        }
        return stage == Stage.BACK || progress.isBack() ? Stage.BACK : Stage.FILLING_IN;
    }

    private long since(Mark mark, Counters counters) {
        Long before = counted.put(mark, counters.count(mark));
        return counters.count(mark) - (before == null ? 0 : before);
    }
}

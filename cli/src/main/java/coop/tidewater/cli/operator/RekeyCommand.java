package coop.tidewater.cli.operator;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.RefusedException;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Mending;
import coop.tidewater.protocol.state.NewNodeKeys;
import coop.tidewater.protocol.wire.Decoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "rekey",
        description = "Seat your own node's new keys, after a loss or one double signature. It needs no approval.")
final class RekeyCommand implements Callable<Integer> {
    static final String FILE = "new-keys";

    /** Each try that is too soon has lost its turn to another seat. */
    private static final int MAX_TRIES = 10;

    @Mixin
    private Acting acting;

    @Parameters(
            paramLabel = "FILE",
            description = "The file " + FILE + ", from 'coop init --new-node-key'. It holds no secret.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        NewNodeKeys keys = HexFile.read(
                file, "a file of new keys, such as " + FILE, bytes -> Decoder.whole(bytes, NewNodeKeys::decode));
        require(keys.isProved(), file + " is damaged: its keys have not signed it");
        for (int tries = 1; ; tries++) {
            try {
                acting.perform(session -> {
                    awaitTurn(keys.seat(), session);
                    return new Operation.Rekey(keys);
                });
                return 0;
            } catch (CommandException failure) {
                Verdict verdict = failure.getCause() instanceof RefusedException refused ? refused.verdict() : null;
                if (verdict == Verdict.NEEDS_A_VOTE) {
                    throw new CommandException(
                            failure.getMessage() + ". It can do so every " + Mending.BETWEEN_KEYS.toDays()
                                    + " days, and within "
                                    + Mending.REPRIEVE.toDays() + " days of its first double signature in a year."
                                    + " Have the descriptor proposed, by 'roster replace' or, without a seat, 'roster admit'",
                            failure);
                }
                if (verdict != Verdict.TOO_SOON || tries == MAX_TRIES) {
                    throw failure;
                }
            }
        }
    }

    private void awaitTurn(Seat seat, Session session) {
        Governance governance = session.governanceOfVersion4("seating keys without 'roster replace'");
        require(!governance.roster().seats().contains(seat), "the keys in " + file + " have their seat already");
        long waitMillis = Mending.nextEpochMillis(governance) - session.lastReadMillis();
        if (waitMillis > 0 && acting.sends()) {
            acting.home()
                    .say("The roster has just changed, so this waits for " + Math.ceilDiv(waitMillis, 1000) + " s.");
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(waitMillis));
        }
    }
}

package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerException;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/**
 * Replaces the signer's key. It can be repeated after a kill at any step.
 *
 * @param name as it was typed, which may be that of a key in the folder
 */
record Rotation(Acting acting, String name, NewKey next, boolean leavesBehind) {
    void perform() throws IOException {
        long account = acting.signersAccount();
        try {
            acting.perform(this::prepare, _ -> acting.linkIfHere(name, account));
        } catch (CompletionException failure) {
            if (!acting.sends() || !LedgerException.isDenial(failure)) {
                throw failure;
            }
            try (Session session = acting.open()) {
                if (!isDone(session)) {
                    throw failure;
                }
            }
            acting.home().say("Your key is replaced already. Only the new one may read the receipt.");
            acting.linkIfHere(name, account);
        }
    }

    private boolean isDone(Session session) {
        return Cards.showReplaced(
                session.client(), acting.signersAccount(), acting.key().secret().publicKey(), next.key());
    }

    private Operation prepare(Session session) {
        long account = acting.signersAccount();
        if (acting.sends() && isDone(session)) {
            if (acting.wallet().hasKey(name)) {
                session.client().readAs(account, acting.wallet().key(name).secret());
            }
        } else if (acting.sends()) {
            // A key that is not the account's is told so, and not that its hand-over has failed.
            session.client().member(account, acting.key().secret()).join();
            if (!session.handOver(acting.key(), next.key()) && !leavesBehind) {
                throw new CommandException(
                        "your key was NOT replaced, since the new one would lose some of what it can read."
                                + " Repeat the command later or with another --node. If the key cannot wait, add --leave-behind");
            }
        }
        return new Operation.RotateKey(next);
    }
}

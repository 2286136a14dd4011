package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerException;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.PublicKey;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Replaces the signer's key. It can be repeated after a kill at any step.
 *
 * @param name as it was typed, which may be that of a key in the folder
 */
record Rotation(Acting acting, String name, NewKey next, HandOver handOver) {
    void perform() throws IOException {
        try {
            acting.perform(this::prepare, _ -> finish());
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
            finish();
        }
    }

    /** Whatever was sealed between the hand-over and the rotation opens only for the old key. */
    private void finish() throws IOException {
        acting.linkIfHere(name, acting.signersAccount());
        if (acting.wallet().hasKey(name)) {
            acting.followUp(session -> {
                HandOver.takeOver(acting.home(), session, acting.wallet().key(name), acting.key());
                return Optional.empty();
            });
        } else {
            acting.home().warn(HandOver.KEEP_THE_KEY);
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
        } else {
            PublicKey old = acting.key().secret().publicKey();
            handOver.prepare(
                    acting,
                    session,
                    keys -> keys.stream()
                            .map(key -> key.equals(old) ? next.key() : key)
                            .toList(),
                    "replaced");
        }
        return new Operation.RotateKey(next);
    }
}

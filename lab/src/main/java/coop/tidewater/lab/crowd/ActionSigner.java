package coop.tidewater.lab.crowd;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;

/** Signs for any account of the {@link Cast}, on any thread. */
public interface ActionSigner {
    Action sign(int signer, long number, Operation operation);

    /** The same, but with a well-formed signature of other bytes. */
    Action forge(int signer, long number, Operation operation);

    /** With the cast's real keys. */
    static ActionSigner of(Cast cast, Hash network) {
        return new ActionSigner() {
            @Override
            public Action sign(int signer, long number, Operation operation) {
                return Action.sign(network, signer, cast.key(signer), number, operation);
            }

            @Override
            public Action forge(int signer, long number, Operation operation) {
                SigningKey key = cast.key(signer);
                return Action.create(
                        network,
                        signer,
                        key.publicKey(),
                        number,
                        Action.NO_EXPIRY,
                        operation,
                        message -> key.sign(Hash.of(message).bytes()));
            }
        };
    }
}

package coop.tidewater.client.outbox;

import coop.tidewater.client.Ending;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.util.Optional;

/** What a {@link KeyedOutbox} keeps under each key. It serves one outbox, from any number of threads, and forgets nothing. */
public interface KeyedStore {
    /**
     * @param request the hash of what was asked for
     * @param action empty if nothing was signed
     * @param opening of its sealed reference
     * @param ending empty until that is proved
     */
    record Filed(Hash request, Optional<Action> action, Optional<Opening> opening, Optional<Ending> ending) {
        Filed endedBy(Ending end) {
            return new Filed(request, action, opening, Optional.of(end));
        }
    }

    Optional<Filed> find(String key) throws IOException;

    /** It is on the disk when this returns. If it throws, it may be there or not. */
    void put(String key, Filed filed) throws IOException;
}

package coop.tidewater.client.outbox;

import coop.tidewater.client.Ending;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.util.List;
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

    /** A payment on the ledger that is under no key here: another device's, or one that was made since this copy of the store. */
    record Unfiled(long position, long timeMillis, long payee, long amount) {}

    /**
     * @param timeMillis of the newest of the signer's receipts here, or 0
     * @param open its actions that have no ending
     */
    record Extent(long timeMillis, List<Action> open) {}

    Extent extentOf(long signer) throws IOException;

    /** Keeps these, and gives all of the signer's that have been kept and are that recent. */
    List<Unfiled> addUnfiled(long signer, List<Unfiled> found, long sinceMillis) throws IOException;

    Optional<Filed> find(String key) throws IOException;

    /** It is on the disk when this returns. If it throws, it may be there or not. */
    void put(String key, Filed filed) throws IOException;
}

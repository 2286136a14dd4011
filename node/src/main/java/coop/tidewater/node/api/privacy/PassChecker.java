package coop.tidewater.node.api.privacy;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.crypto.Hash;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds out whether a pass was signed for this node. A visit over HTTP shows it with each request, so the good ones are remembered. */
final class PassChecker {
    /** Some minutes of the peak's visits to the busiest node. One that is forgotten is checked again. */
    private static final int REMEMBERED = 1 << 17;

    private final Hash network;
    private final Privacy privacy;
    private final OwnAddresses addresses;
    private final AtomicReferenceArray<@Nullable Hash> genuine;

    PassChecker(Ledger ledger, int seat, Privacy privacy) {
        this.network = ledger.genesis().hash();
        this.privacy = privacy;
        this.addresses = new OwnAddresses(ledger, seat, privacy.addresses());
        this.genuine = new AtomicReferenceArray<>(privacy.isOpen() ? 1 : REMEMBERED);
    }

    /** Whether {@link #fault} needs no check of a signature. */
    boolean remembers(Pass pass) {
        Hash id = Hash.of(pass.bytes());
        return id.equals(genuine.get(placeOf(id)));
    }

    Optional<String> fault(Pass pass, Entrance entrance) {
        if (privacy.mayBeOverheard(entrance)) {
            return Optional.of("this node takes no pass over plain HTTP, where it can be overheard. Dial it by https."
                    + " Its operator may have to set up TLS, or add a proxy to secure-networks in node.conf");
        }
        if (!addresses.include(pass.address(), entrance)) {
            return Optional.of("the pass is for " + pass.address()
                    + ". If that is this node, its operator must add it to public-addresses in node.conf");
        }
        Hash id = Hash.of(pass.bytes());
        if (!id.equals(genuine.get(placeOf(id))) && !pass.verifies(network)) {
            return Optional.of("the pass was not signed by its key for this network");
        }
        genuine.set(placeOf(id), id);
        return Optional.empty();
    }

    private int placeOf(Hash id) {
        return Math.floorMod(id.first(), genuine.length());
    }
}

package coop.tidewater.node.archive;

import coop.tidewater.client.Cards;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.node.api.privacy.Entrance;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Archives;
import java.net.URI;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;

/** An archive holds every account's past, so its port is for seats and for the other listed archives. */
final class ArchiveGuard implements BiPredicate<Optional<Pass>, Entrance> {
    private static final long LOOK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PATIENCE_SECONDS = 2;

    /** @param addresses those at which the ledger lists this archive */
    private record Listed(Set<String> addresses, Set<PublicKey> archivesKeys) {}

    private final LedgerClient client;
    private final Optional<Long> ownAccount;
    private CompletableFuture<Listed> listed = CompletableFuture.completedFuture(new Listed(Set.of(), Set.of()));
    private long lookNanos = System.nanoTime();

    ArchiveGuard(LedgerClient client, Optional<Long> ownAccount) {
        this.client = client;
        this.ownAccount = ownAccount;
    }

    @Override
    public boolean test(Optional<Pass> shown, Entrance entrance) {
        return shown.filter(pass -> {
                    Listed known = listed().join();
                    return (entrance.isAt(pass.address()) || known.addresses.contains(pass.address()))
                            && (isOfASeat(pass.key()) || known.archivesKeys.contains(pass.key()))
                            && pass.expiryMillis() >= System.currentTimeMillis()
                            && pass.verifies(client.verifier().network());
                })
                .isPresent();
    }

    private boolean isOfASeat(PublicKey key) {
        return client.verifier().lineage().stream()
                .flatMap(known -> known.newest().roster().seats().stream())
                .anyMatch(
                        seat -> seat.nodeKey().equals(key) || seat.operatorKey().equals(key));
    }

    /** While no node answers, what was last known holds. */
    private synchronized CompletableFuture<Listed> listed() {
        if (listed.isDone() && System.nanoTime() - lookNanos >= 0) {
            lookNanos = System.nanoTime() + LOOK_AGAIN_NANOS;
            Listed last = listed.join();
            listed = CompletableFuture.supplyAsync(this::look, Thread::startVirtualThread)
                    .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .exceptionally(_ -> last);
        }
        return listed;
    }

    private Listed look() {
        var found = new Listed(new HashSet<>(), new HashSet<>());
        for (Archives.Archive archive : client.readNewest(new Query.OfGovernance())
                .join()
                .value()
                .orElseThrow()
                .archives()
                .listed()) {
            if (ownAccount.equals(Optional.of(archive.account()))) {
                found.addresses.add(ArchivePasses.addressOf(URI.create(archive.address())));
            }
            Reading<AccountCard> card = Cards.of(client, archive.account()).join();
            card.value()
                    .map(own -> own.accessAt(card.block().timeMillis()))
                    .ifPresent(access ->
                            access.keys().stream().filter(access::keeps).forEach(found.archivesKeys::add));
        }
        return found;
    }
}

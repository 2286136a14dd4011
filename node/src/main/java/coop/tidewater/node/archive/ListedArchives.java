package coop.tidewater.node.archive;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveReader;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.ArchivedException;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.protocol.state.Archives;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The archives that the ledger lists, as one source. They share the reads, and one that has just failed or lied is asked last. */
public final class ListedArchives implements ArchiveSource {
    private static final long PASSED_OVER_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Ledger ledger;
    private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

    public ListedArchives(Ledger ledger) {
        this.ledger = ledger;
    }

    @Override
    public <T> T fromAny(String what, Function<ArchiveReader, T> readAndVerify) {
        var failures = new ArrayList<String>();
        for (String address : inOrder()) {
            try {
                return readAndVerify.apply(new HttpArchive(address));
            } catch (ArchivedException lacksIt) {
                failures.add(address + ": " + lacksIt.getMessage());
            } catch (StoreException | NotHeldException ownTrouble) {
                throw ownTrouble;
            } catch (RuntimeException e) {
                failedNanos.put(address, System.nanoTime());
                failures.add(address + ": " + e.getMessage());
            }
        }
        throw new ArchivedException("this node has left " + what + " to the archives, and "
                + (failures.isEmpty() ? "none is listed" : "none gave it. " + String.join("; ", failures)));
    }

    private List<String> inOrder() {
        failedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > PASSED_OVER_NANOS);
        var addresses = new ArrayList<>(ledger.governance().archives().listed().stream()
                .map(Archives.Archive::address)
                .toList());
        Collections.shuffle(addresses, ThreadLocalRandom.current());
        addresses.sort(Comparator.comparing(Set.copyOf(failedNanos.keySet())::contains));
        return addresses;
    }
}

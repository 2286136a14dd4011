package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.block.CertifiedHeader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Holds back the certificates of fetched blocks until the disk has those, so that the ledger's writer goes on to the next blocks
 * meanwhile. All that are saved during one sync share the next. This is only for speed: {@link Ledger#certify} waits if it must.
 */
public final class CertificateQueue {
    /** Every reader searches the undo logs of each, however short. With more, the writer waits for the disk. */
    static final int MAX_WAITING_BLOCKS = 32;

    private final Ledger ledger;
    private final Consumer<Receipts> certified;
    private final Runnable wakeWriter;
    private final Queue<CertifiedHeader> arrived = new ConcurrentLinkedQueue<>();
    private final Queue<CertifiedHeader> waiting = new ArrayDeque<>();
    private volatile boolean isSyncing;

    /**
     * @param certified is told of each block in turn, on the writer's thread
     * @param wakeWriter is run on any thread when a sync has ended or failed. The writer is then to {@link #certifyReady}
     */
    public CertificateQueue(Ledger ledger, Consumer<Receipts> certified, Runnable wakeWriter) {
        this.ledger = ledger;
        this.certified = certified;
        this.wakeWriter = wakeWriter;
    }

    /** The checked certificate of the next block, which the ledger has finished. Any thread may call this. */
    public void add(CertifiedHeader block) {
        arrived.add(block);
    }

    /** Certifies those that need no wait for the disk. */
    public void certifyReady() {
        for (CertifiedHeader block; (block = arrived.poll()) != null; ) {
            waiting.add(block);
            // No block of the next epoch may be on a disk that lacks its roster.
            if (block.header().endsEpoch()) {
                certifyDownTo(0);
            }
        }
        certifyDownTo(MAX_WAITING_BLOCKS);
        if (!waiting.isEmpty() && !isSyncing) {
            isSyncing = true;
            ledger.startSync(() -> {
                isSyncing = false;
                wakeWriter.run();
            });
        }
    }

    /** Certifies all, though it may have to wait. */
    public void certifyAll() {
        certifyReady();
        certifyDownTo(0);
    }

    private void certifyDownTo(int mayWait) {
        waiting.forEach(ledger::saveIfFetched);
        while (!waiting.isEmpty() && (waiting.size() > mayWait || !ledger.awaitsSync(waiting.element()))) {
            certified.accept(ledger.certify(waiting.remove()));
        }
    }
}

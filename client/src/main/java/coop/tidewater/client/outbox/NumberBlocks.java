package coop.tidewater.client.outbox;

import coop.tidewater.protocol.action.Action;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Takes accounts' numbers from the outbox's folder many at a time, since each reservation costs a read and two syncs. */
final class NumberBlocks {
    private static final int SIZE = 1_000;

    private static final class Reserved {
        long next;
        long end;
    }

    private final Outbox outbox;
    private final Fencing fencing;
    private final Map<Long, Reserved> byAccount = new ConcurrentHashMap<>();

    NumberBlocks(Outbox outbox, Fencing fencing) {
        this.outbox = outbox;
        this.fencing = fencing;
    }

    long next(Intention intent) throws IOException {
        Reserved block = of(intent.account());
        synchronized (block) {
            if (block.next == block.end) {
                long first = outbox.reserveNumbers(intent.account(), intent.key(), SIZE);
                fencing.requireNoLaterFenceBelow(
                        first + SIZE, intent.account(), intent.key().publicKey());
                block.next = first;
                block.end = first + SIZE;
            }
            return block.next++;
        }
    }

    /** Another device counts on from the highest number that is used, and so has come into that action's block. */
    void giveUpBlockOf(Action displaced) {
        Reserved block = of(displaced.signer());
        synchronized (block) {
            if (displaced.number() >= block.end - SIZE) {
                block.next = block.end;
            }
        }
    }

    private Reserved of(long account) {
        return byAccount.computeIfAbsent(account, _ -> new Reserved());
    }
}

package coop.tidewater.lab.abuse;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * An account whose key an abuser holds. It uses a refused action's number again: gaps would soon fill its record, and stop it
 * before it had done the harm that it set out to do.
 */
final class OwnAccount {
    /** Each node's siege counts from a number of its own. */
    private static final int NUMBER_BITS_PER_NODE = 24;

    private final Hash network;
    private final long id;
    private final SigningKey key;
    private final Queue<Long> refusedNumbers = new PriorityQueue<>(1);
    private long nextNumber;

    OwnAccount(Hash network, long id, SigningKey key, int node) {
        this.network = network;
        this.id = id;
        this.key = key;
        nextNumber = (long) node << NUMBER_BITS_PER_NODE;
    }

    long id() {
        return id;
    }

    Action sign(Operation operation) {
        return sign(refusedNumbers.isEmpty() ? nextNumber++ : refusedNumbers.remove(), operation);
    }

    Action sign(long number, Operation operation) {
        return Action.sign(network, id, key, number, operation);
    }

    void refused(Action action) {
        if (action.number() < nextNumber) {
            refusedNumbers.add(action.number());
        }
    }
}

package coop.tidewater.replica.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Hierarchical weighted fair queueing. Items wait in lines, oldest first, and each line lies at the end of a path of
 * {@link FairShare}s. At every step the share that has been {@linkplain #charge charged} least for its weight goes next, so a
 * share that asks for little never waits for the others' backlog, and what one leaves goes to whoever wants it.
 *
 * <p>A cost may be charged after the work, when it is known. A share is remembered for as long as it waits, and while it is in
 * debt until some thousands of newer ones have come: strangers can make shares faster than the clock passes their debts.
 */
public final class FairQueue<T> {
    private static final Comparator<Node<?>> LEAST_SERVED =
            Comparator.<Node<?>>comparingDouble(node -> node.served).thenComparingLong(node -> node.arrival);

    /** After this many new shares, those that were idle all that time are forgotten. */
    private static final int ARRIVALS_PER_SWEEP = 4_096;

    private static final class Node<T> {
        final FairShare share;
        final long arrival;
        final Map<Object, Node<T>> children = new HashMap<>(2);
        final TreeSet<Node<T>> order = new TreeSet<>(LEAST_SERVED);
        final ArrayDeque<T> line = new ArrayDeque<>(1);

        /** Cost by weight, on its parent's virtual clock. */
        double served;

        /** What the least served of its waiting children has had. Newcomers start just before that. */
        double clock;

        double childrenWeight;
        int size;
        boolean isNew = true;
        boolean wasUsed;

        Node(FairShare share, double served, long arrival) {
            this.share = share;
            this.served = served;
            this.arrival = arrival;
        }
    }

    private final Node<T> root = new Node<>(FairShare.equal(this), 0, 0);
    private long arrivals;
    private long sweptArrivals;

    public boolean isEmpty() {
        return root.size == 0;
    }

    public int size() {
        return root.size;
    }

    /** All paths in one queue must be equally long. */
    public void add(List<FairShare> path, T item) {
        lengthen(path).addLast(item);
    }

    public void addFirst(List<FairShare> path, T item) {
        lengthen(path).addFirst(item);
    }

    private ArrayDeque<T> lengthen(List<FairShare> path) {
        if (arrivals - sweptArrivals >= ARRIVALS_PER_SWEEP) {
            sweptArrivals = arrivals;
            sweep(root);
        }
        Node<T> node = root;
        node.size++;
        for (FairShare share : path) {
            node = child(node, share);
            node.size++;
        }
        return node.line;
    }

    /** Takes the next item from a queue that is not empty. The caller is to charge its path. */
    public T remove() {
        Node<T> node = root;
        node.size--;
        while (node.line.isEmpty()) {
            node = nextChild(node);
            node.size--;
        }
        return node.line.removeFirst();
    }

    /** Takes the oldest item of a line that is not empty, out of turn. */
    public T remove(List<FairShare> path) {
        return shorten(path).removeFirst();
    }

    /** Takes back an item that waits in that line. */
    public void withdraw(List<FairShare> path, T item) {
        shorten(path).remove(item);
    }

    /** Gives a line from which the caller is to take one item. */
    private ArrayDeque<T> shorten(List<FairShare> path) {
        Node<T> node = root;
        node.size--;
        for (FairShare share : path) {
            node = child(node, share);
            node.size--;
        }
        return node.line;
    }

    public void charge(List<FairShare> path, double cost) {
        Node<T> node = root;
        for (FairShare share : path) {
            Node<T> child = child(node, share);
            serve(child, cost, node.order);
            // Without this an endless supply of newcomers would stop the clock, and starve all who came before.
            node.clock += child.isNew ? cost / node.childrenWeight : 0;
            child.isNew = false;
            node = child;
        }
    }

    /** On most steps of a path a share has no rival, and keeps its place. */
    private void serve(Node<T> child, double cost, TreeSet<Node<T>> order) {
        boolean hasRivals = order.size() > 1;
        if (hasRivals) {
            order.remove(child);
        }
        child.served += cost / child.share.weight();
        if (hasRivals) {
            order.add(child);
        }
    }

    /** The oldest item of every line. */
    public List<T> heads() {
        var heads = new ArrayList<T>();
        forEachHead(root, heads::add);
        return heads;
    }

    private void forEachHead(Node<T> node, Consumer<T> visitor) {
        if (!node.line.isEmpty()) {
            visitor.accept(node.line.getFirst());
        } else if (node.size > 0) {
            node.order.forEach(child -> forEachHead(child, visitor));
        }
    }

    private Node<T> child(Node<T> parent, FairShare share) {
        Node<T> child = parent.children.get(share.key());
        if (child == null) {
            child = new Node<>(share, Math.nextDown(parent.clock), ++arrivals);
            parent.children.put(share.key(), child);
            parent.order.add(child);
            parent.childrenWeight += share.weight();
        }
        child.wasUsed = true;
        return child;
    }

    /** A share whose turn comes while it has nothing waiting owes nothing, and is forgotten. */
    private Node<T> nextChild(Node<T> parent) {
        while (parent.order.first().size == 0) {
            forget(parent, parent.order.first());
        }
        Node<T> next = parent.order.first();
        parent.clock = Math.max(parent.clock, next.served);
        return next;
    }

    private void sweep(Node<T> parent) {
        for (Node<T> child : List.copyOf(parent.order)) {
            if (child.size == 0 && !child.wasUsed) {
                forget(parent, child);
            } else {
                child.wasUsed = false;
                sweep(child);
            }
        }
    }

    private void forget(Node<T> parent, Node<T> idle) {
        parent.order.remove(idle);
        parent.children.remove(idle.share.key());
        parent.childrenWeight -= idle.share.weight();
    }
}

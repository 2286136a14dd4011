package coop.tidewater.lab.crowd;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.proof.Query;

/** The network as its clients reach it. Replies come on the {@link Timers}' thread, and never from within the call. */
public interface NodeApi {
    @FunctionalInterface
    interface Listener {
        /** @param seconds when the reply had arrived and been verified */
        void hear(Reply reply, int node, double seconds);

        /** Has that run when the request is over, whichever node has answered it. */
        default void whenOver(Runnable task) {}

        /** This listener, with another that hears everything just before it. */
        default Listener after(Listener first) {
            Listener second = this;
            return new Listener() {
                @Override
                public void hear(Reply reply, int node, double seconds) {
                    first.hear(reply, node, seconds);
                    second.hear(reply, node, seconds);
                }

                @Override
                public void whenOver(Runnable task) {
                    second.whenOver(task);
                }
            };
        }
    }

    void submit(Action action, boolean isRepeat, int node, Listener listener);

    /** A forgery or a copy, which never comes from the member's own device. */
    default void submitHostile(Action action, int node, Listener listener) {
        submit(action, false, node, listener);
    }

    void read(long reader, Query<?> query, long minPosition, int node, Listener listener);

    /** Whether the runner only plays that node. */
    default boolean isPlayed(int node) {
        return false;
    }
}

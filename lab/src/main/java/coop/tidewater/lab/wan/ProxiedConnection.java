package coop.tidewater.lab.wan;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** An accepted connection and the one that carries it on. While its route is cut, neither end hears anything. */
final class ProxiedConnection {
    /** Small, so that little can queue in the kernel, out of the throttles' sight. */
    static final int RECEIVE_BUFFER_BYTES = 128 << 10;

    private final Door door;
    private final SocketChannel caller;
    private final SocketChannel callee;
    private final Pipe outward;
    private final Pipe back;
    private boolean isEstablished;

    ProxiedConnection(Door door, SocketChannel caller, NetworkState conditions) throws IOException {
        this.door = door;
        this.caller = caller;
        this.callee = SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        caller.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        callee.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        Door.End from = door.from();
        Door.End to = door.to();
        outward = new Pipe(caller, from.uplink(), conditions.route(from.number(), to.number()), to.downlink(), callee);
        back = new Pipe(callee, to.uplink(), conditions.route(to.number(), from.number()), from.downlink(), caller);
    }

    void follow(NetworkState conditions) {
        outward.follow(conditions.route(door.from().number(), door.to().number()));
        back.follow(conditions.route(door.to().number(), door.from().number()));
    }

    /** Moves what is due, and says whether the connection has ended. */
    boolean advance(long nowNanos, Selector selector) {
        try {
            if (!isEstablished) {
                establish(selector);
                return false;
            }
            outward.deliver(nowNanos);
            back.deliver(nowNanos);
            if (!outward.isFinished() && !back.isFinished()) {
                return false;
            }
        } catch (IOException refusedOrReset) {
            // The other end learns of it as it would without a proxy: its connection closes.
        }
        close();
        return true;
    }

    void close() {
        Proxy.closeQuietly(caller);
        Proxy.closeQuietly(callee);
    }

    private void establish(Selector selector) throws IOException {
        if (outward.isBlocked() || back.isBlocked()) {
            return;
        }
        isEstablished = callee.isConnectionPending() ? callee.finishConnect() : callee.connect(door.target());
        if (isEstablished) {
            caller.register(selector, SelectionKey.OP_READ, outward);
            callee.register(selector, SelectionKey.OP_READ, back);
        }
    }
}

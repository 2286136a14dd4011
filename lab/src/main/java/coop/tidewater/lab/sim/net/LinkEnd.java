package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a connection. What it sends arrives in order, and with no gap: after a loss, nothing more arrives. */
final class LinkEnd {
    /** TCP's and TLS's, counted in one-way trips. */
    private static final int HANDSHAKE_TRIPS = 5;

    private final Port port;
    private final Port remote;
    private final LinkEnd farEnd;
    private final long oneWayMicros;

    /** What a partition has kept from leaving. */
    private final List<Runnable> heldBack = new ArrayList<>(0);

    private long heldSinceMicros;
    private long lastArrivalMicros;
    private long quietSinceMicros = Micros.NEVER;
    private long queuedBytes;
    private boolean hasOverflowed;
    private boolean isUp;
    private boolean hasSaidGoodbye;

    /** What would arrive later than this had not left when the link broke. That is always beyond the present window. */
    private long lostAfterMicros = Micros.NEVER;

    private LinkEnd(Port port, Port remote, @Nullable LinkEnd farEnd) {
        this.port = port;
        this.remote = remote;
        this.oneWayMicros = port.network.topology().oneWayMicros(port.node, remote.node);
        this.farEnd = farEnd == null ? new LinkEnd(remote, port, this) : farEnd;
    }

    static LinkEnd dial(Port port, Port remote) {
        var link = new LinkEnd(port, remote, null);
        link.post(link.nowMicros() + HANDSHAKE_TRIPS * link.flightMicros(), ScheduledTask.of(link.farEnd::answer));
        return link;
    }

    private void answer() {
        if (port.accept(this)) {
            whenClear(() -> post(nowMicros() + flightMicros(), ScheduledTask.of(farEnd::comeUp)));
            comeUp();
        } else {
            sayGoodbye(0);
        }
    }

    private void comeUp() {
        if (port.holds(this)) {
            isUp = true;
            port.connected(this);
        }
    }

    int peer() {
        return remote.node;
    }

    boolean isUp() {
        return isUp;
    }

    /** As on a real node, a message of any size may join a queue that is not yet full. */
    void send(SizedMessage sized) {
        boolean isLimited = port.queueLimits().areSet();
        if (hasOverflowed || (isLimited && overflows())) {
            return;
        }
        int countedBytes = isLimited ? sized.sizeBytes() : 0;
        queuedBytes += countedBytes;
        if (isClear()) {
            transmit(sized, countedBytes);
        } else {
            whenClear(() -> transmit(sized, countedBytes));
        }
    }

    /** What had not left is lost. The sender hears of it later, since it is in the middle of sending. */
    private boolean overflows() {
        hasOverflowed = port.queueLimits().overflowAt(queuedBytes);
        if (hasOverflowed) {
            lostAfterMicros = nowMicros() + flightMicros();
            port.actor.at(nowMicros(), () -> {
                if (port.holds(this)) {
                    close();
                }
            });
        }
        return hasOverflowed;
    }

    private boolean isClear() {
        return heldBack.isEmpty() && !isCut();
    }

    private boolean isCut() {
        return port.network.isCut(port.node, remote.node);
    }

    private void whenClear(Runnable sending) {
        if (isClear()) {
            sending.run();
            return;
        }
        if (heldBack.isEmpty()) {
            heldSinceMicros = nowMicros();
        }
        heldBack.add(sending);
    }

    private void transmit(SizedMessage sized, int countedBytes) {
        long flightMicros = flightMicros();
        long stallMicros =
                Tcp.stallMicros(sized.sizeBytes(), port.conditions().loss(), flightMicros + oneWayMicros, port.random);
        port.upload(sized, leftMicros -> {
            post(leftMicros + flightMicros + stallMicros, new Delivery(sized));
            if (countedBytes > 0) {
                port.actor.at(leftMicros, () -> queuedBytes -= countedBytes);
            }
        });
    }

    private void post(long arrivalMicros, ScheduledTask arrival) {
        lastArrivalMicros = Math.max(lastArrivalMicros, arrivalMicros);
        port.actor.post(remote.actor, lastArrivalMicros, arrival);
    }

    void tend() {
        quietSinceMicros = port.hears(peer()) ? Micros.NEVER : Math.min(quietSinceMicros, nowMicros());
        if (nowMicros() - quietSinceMicros >= silenceMicros()) {
            close();
        } else if (!heldBack.isEmpty() && !isCut()) {
            // TCP has been doubling its timeout, so its next try is anywhere up to as long again away.
            long backOffMicros = port.random.nextLong(1 + Math.min(nowMicros() - heldSinceMicros, silenceMicros() / 2));
            lastArrivalMicros = Math.max(lastArrivalMicros, nowMicros() + backOffMicros);
            heldBack.forEach(Runnable::run);
            heldBack.clear();
        }
    }

    void close() {
        port.drop(this);
        sayGoodbye(isCut() ? silenceMicros() : 0);
    }

    void abandon(boolean hasPower) {
        lostAfterMicros = nowMicros() + flightMicros();
        if (hasPower) {
            sayGoodbye(isCut() ? silenceMicros() : 0);
        } else {
            port.actor.post(
                    remote.actor,
                    Math.max(lastArrivalMicros, lostAfterMicros + silenceMicros()),
                    ScheduledTask.of(farEnd::closedByPeer));
        }
    }

    private void sayGoodbye(long delayMicros) {
        if (!hasSaidGoodbye) {
            hasSaidGoodbye = true;
            post(nowMicros() + flightMicros() + delayMicros, ScheduledTask.of(farEnd::closedByPeer));
        }
    }

    private void closedByPeer() {
        hasSaidGoodbye = true;
        if (port.holds(this)) {
            port.drop(this);
        }
    }

    private void receive(SizedMessage sized) {
        if (port.holds(this)) {
            port.deliver(this, sized);
        } else if (port.isAwake() && !isCut()) {
            sayGoodbye(0);
        }
    }

    private long nowMicros() {
        return port.actor.nowMicros();
    }

    private long flightMicros() {
        return oneWayMicros + port.conditions().delayMicros();
    }

    private long silenceMicros() {
        return port.network.topology().silenceMicros();
    }

    /** Runs twice at the far end: on reaching its downlink, and on having crossed it. */
    private final class Delivery extends ScheduledTask {
        private final SizedMessage sized;
        private boolean hasCrossed;

        Delivery(SizedMessage sized) {
            this.sized = sized;
        }

        @Override
        protected void run() {
            if (hasCrossed) {
                farEnd.receive(sized);
            } else if (remote.actor.nowMicros() <= lostAfterMicros) {
                hasCrossed = true;
                remote.download(sized, inMicros -> remote.actor.at(inMicros, this));
            }
        }
    }
}

package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.client.failover.Itinerary;
import coop.tidewater.client.failover.SendWindow;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * The shared connections to one usual node are those of one gateway, which runs the library's windows. Where its members are played on
 * several threads, each has its part of them.
 */
final class Gateway {
    private final SendWindow actions;
    private final SendWindow reads;

    Gateway(Stage stage, Timers timers, int usual, RandomGenerator random) {
        var policy = new FailoverPolicy(stage.nodes(), random.nextInt());
        LibraryFailover.introduceNodes(policy, usual, node -> node != usual, random);
        ObjLongConsumer<SendWindow> alarm = (window, millis) ->
                timers.at(LibraryFailover.seconds(millis), () -> window.tick(LibraryFailover.millis(timers.seconds())));
        int parts = stage.slice().count();
        actions = new SendWindow(policy, Failover.Kind.ACTION, _ -> usual, parts, alarm);
        reads = new SendWindow(policy, Failover.Kind.READ, _ -> usual, parts, alarm);
    }

    /** The library does not know whose a read is. */
    Itinerary begin(Failover.Kind kind, long account, Runnable wake) {
        return kind == Failover.Kind.ACTION ? actions.begin(account, wake) : reads.begin(0, wake);
    }
}

package coop.tidewater.lab.wan;

import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;

/** The port at which one end calls another. Having a port for each pair is how the proxy knows who is calling. */
record Door(ServerSocketChannel listener, End from, End to, InetSocketAddress target) {

    record End(int number, Throttle uplink, Throttle downlink) {
        End(int number) {
            this(number, new Throttle(), new Throttle());
        }
    }
}

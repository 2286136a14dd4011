package coop.tidewater.cli.doctor;

import coop.tidewater.client.transport.NameLookup;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Finds paths that lose full packets, which no call or handshake shows. A node hangs up as soon as it reads something that is not TLS, so
 * a peer that does so for a few bytes, and not for many, has not got the first of those.
 *
 * @param from the address that the node calls from, if it is told one
 */
public record LongPackets(Optional<InetAddress> from, Duration timeout) {
    private static final int SHORT_BYTES = 16;

    /** More than a jumbo frame. */
    private static final int LONG_BYTES = 10_000;

    private static final int MAX_NAMED = 10;

    public Finding to(List<String> peers) {
        List<String> lossy = peers.stream()
                .gather(Gatherers.mapConcurrent(
                        Roster.MAX_SEATS, peer -> Optional.of(peer).filter(_ -> losesLongPackets(peer))))
                .flatMap(Optional::stream)
                .toList();
        return lossy.isEmpty()
                ? Finding.ok("no path to a peer was found to lose long packets")
                : Finding.warn("long packets vanish on the way to " + lossy.size() + " of " + peers.size() + " peers ("
                        + lossy.stream().limit(MAX_NAMED).collect(Collectors.joining(", "))
                        + "), so the path's MTU is too small. Each such link stalls up to three times before the node changes to"
                        + " small packets, and clients may get no long answers. Lower the interface's MTU, or set"
                        + " net.ipv4.tcp_mtu_probing to 1");
    }

    /** The short exchange comes last as well, or a peer that has just gone down would be named. */
    private boolean losesLongPackets(String peer) {
        return hangsUpAfter(SHORT_BYTES, peer) && !hangsUpAfter(LONG_BYTES, peer) && hangsUpAfter(SHORT_BYTES, peer);
    }

    private boolean hangsUpAfter(int bytes, String peer) {
        try (var socket = new Socket()) {
            socket.bind(new InetSocketAddress(from.orElse(null), 0));
            Address address = Address.parse(peer);
            socket.connect(NameLookup.addressOf(address.host(), address.port()), (int) timeout.toMillis());
            socket.setSoTimeout((int) timeout.toMillis());
            try {
                socket.getOutputStream().write(new byte[bytes]);
                var _ = socket.getInputStream().read();
            } catch (SocketException reset) {
                // That is a hang-up too.
            }
            return true;
        } catch (IOException | IllegalArgumentException silent) {
            return false;
        }
    }
}

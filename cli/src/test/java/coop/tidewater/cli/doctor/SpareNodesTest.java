package coop.tidewater.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NetworkFolder;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four nodes sign, and node 0 asks. */
class SpareNodesTest {
    private final NetworkFolder folder;

    SpareNodesTest(@TempDir Path path) {
        folder = new NetworkFolder(path);
    }

    @Test
    void theOnlyNodeThatTakesCallsIsNotSpare() throws IOException {
        Finding peers = peersIfCallsAreTakenBy(1);
        assertThat(peers.text()).contains("can lose 0 more");
        assertThat(peers.grade()).isEqualTo(Finding.Grade.WARN);
    }

    @Test
    void oneOfTwoIs() throws IOException {
        Finding peers = peersIfCallsAreTakenBy(2);
        assertThat(peers.text()).contains("can lose 1 more");
        assertThat(peers.grade()).isEqualTo(Finding.Grade.OK);
    }

    private Finding peersIfCallsAreTakenBy(int nodes) throws IOException {
        try (var open = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var address = new Address("127.0.0.1", open.getLocalPort());
            var seats = new ArrayList<Seat>();
            for (int id = 0; id < 4; id++) {
                NodeKeys keys = NodeKeys.generate();
                Seat seat = keys.seat(id, keys.nodeKey().publicKey(), address);
                seats.add(
                        id < nodes
                                ? seat
                                : new Seat(id, seat.nodeKey(), seat.blockKey(), seat.operatorKey(), Seat.NO_ADDRESS));
            }
            var genesis = new Genesis("test", new Roster(0, seats), 0, Genesis.Discipline.STANDARD, Hash.ZERO);
            NodeConfig config =
                    NodeConfig.read(folder.found(genesis, 0, NodeKeys.generate(), address, address, Map.of())
                            .configFile());
            var status = new NodeStatus(0, NodeStatus.Phase.SERVING, "", 3, 4, 1, 0, Version.newest());
            return new NetworkChecks(config, genesis, Optional.empty(), List.of(status), SeatNames.UNKNOWN).peers();
        }
    }
}

package coop.tidewater.lab.liar;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * While its folder has the file {@code false-forecasts}, a {@link LyingNode} misleads its own ledger about half of the blocks that it makes ahead
 * of their decision, as a forker can now and then. The ledger must undo those, so peers and clients must see an honest node.
 */
final class FalseForecasts {
    private final CountedSwitch order = new CountedSwitch("false-forecasts");

    void follow(NodeFolder node) throws IOException {
        order.follow(node);
    }

    OrderedRound inPlaceOf(OrderedRound likely, RandomGenerator random) {
        if (!order.isOn() || random.nextBoolean()) {
            return likely;
        }
        order.countUse();
        return new OrderedRound(
                likely.round(),
                likely.timeMillis() + 1,
                likely.judgeMillis(),
                likely.events().stream().filter(_ -> random.nextInt(4) > 0).toList());
    }
}

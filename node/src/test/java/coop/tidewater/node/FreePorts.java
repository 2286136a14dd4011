package coop.tidewater.node;

import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.LoopbackPorts;

public final class FreePorts {
    private FreePorts() {}

    public static Address next() {
        return LoopbackPorts.next();
    }
}

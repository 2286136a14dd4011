package coop.tidewater.client;

import coop.tidewater.protocol.block.BlockHeader;
import java.util.Optional;

/**
 * A verified read.
 *
 * @param value empty if it is proved that there is no such thing
 * @param block the block that the value reflects
 */
public record Reading<T>(Optional<T> value, BlockHeader block) {
    public long position() {
        return block.position();
    }
}

package coop.tidewater.replica.history;

import coop.tidewater.ledger.history.ShardPlacement;
import coop.tidewater.protocol.history.Hold;
import java.util.Optional;

/**
 * An edition, and the place whose shards of it this seat has stored and read back. The roster may have given it another place since.
 *
 * @param place {@link ShardPlacement#VACANT} if it had none, and so has no shard
 */
record Holding(Hold.Claim edition, ShardPlacement placement, int place) {
    Optional<Hold.Claim> claim() {
        return Optional.of(edition).filter(_ -> place != ShardPlacement.VACANT);
    }
}

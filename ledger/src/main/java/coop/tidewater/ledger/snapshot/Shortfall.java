package coop.tidewater.ledger.snapshot;

import java.util.List;

/**
 * What a ledger has come to need since it last said.
 *
 * @param isAfresh whether all that it asked for earlier is void
 * @param urgent pieces without which it cannot apply the next block
 * @param piecesLeft how many it lacks in all, of which it may have asked for only some
 */
public record Shortfall(boolean isAfresh, List<PieceId> urgent, List<PieceId> pieces, int piecesLeft) {
    public boolean isNews() {
        return isAfresh || !urgent.isEmpty() || !pieces.isEmpty();
    }
}

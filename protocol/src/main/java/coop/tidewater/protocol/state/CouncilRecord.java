package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.Max;
import java.util.List;

/**
 * What version 4 adds to the {@link Governance}. It is a record of its own, since older programs read that one before they pay, and must
 * still be able to.
 *
 * @param bundles the proposals whose change is a {@link Change.Bundle}
 */
public record CouncilRecord(
        @Max(Roster.MAX_SEATS * Proposal.MAX_OPEN_PER_OPERATOR)
        List<Proposal> bundles) implements StateRecord {
    public static final CouncilRecord EMPTY = new CouncilRecord(List.of());
    private static final Codec<CouncilRecord> CODEC = Codec.of(CouncilRecord.class);

    public CouncilRecord withBundles(List<Proposal> changed) {
        return new CouncilRecord(changed);
    }

    public static CouncilRecord decode(Decoder in) {
        return CODEC.decode(in);
    }

    @Override
    public void encode(Encoder out) {
        CODEC.encode(this, out);
    }
}

package coop.tidewater.migrate.v1.protocol.state;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Encoder;

/**
 * The top of the state. Each kind of record is a dense array, numbered in order of creation, under an RFC 6962 tree. A
 * record is absent exactly if its number is not below its array's count. The governance array holds one record.
 *
 * @param releasedVolumes how many volumes of posts are wholly released, so that a snapshot has only their roots
 */
public record StateSummary(
        Extent accounts,
        Extent spaces,
        Extent posts,
        Extent governance,
        Extent coops,
        Extent numberPages,
        Extent runs,
        Extent erasures,
        long releasedVolumes) {
    private static final String DOMAIN = "commons/state/1";

    public record Extent(long count, Hash root) {

        public void encode(Encoder out) {
            root.encode(out.varint(count));
        }
    }

    /** A block's state root. */
    public Hash root() {
        var out = new Encoder(288).text(DOMAIN);
        encode(out);
        return Hash.of(out);
    }

    public void encode(Encoder out) {
        accounts.encode(out);
        spaces.encode(out);
        posts.encode(out);
        governance.encode(out);
        coops.encode(out);
        numberPages.encode(out);
        runs.encode(out);
        erasures.encode(out);
        out.varint(releasedVolumes);
    }
}

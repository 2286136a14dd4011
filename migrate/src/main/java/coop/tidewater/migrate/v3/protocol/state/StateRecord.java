package coop.tidewater.migrate.v3.protocol.state;

import coop.tidewater.protocol.state.PageRef;
import coop.tidewater.protocol.tree.TreeRoot;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/** A leaf of the state: its encoding is what is hashed. */
public interface StateRecord {
    void encode(Encoder out);

    /** If it is an {@link Owner}, and its tree is not empty. */
    default Optional<TreeRoot> tree() {
        return Optional.empty();
    }

    default Optional<PageRef> rootPage() {
        return tree().map(TreeRoot::page);
    }

    default byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }
}

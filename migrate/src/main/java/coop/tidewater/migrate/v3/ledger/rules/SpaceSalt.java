package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.OwnerTree;
import coop.tidewater.protocol.wire.Encoder;

/**
 * Every member may read the hash of a space's tree. In a space by invitation the tree holds a secret, so that the hash confirms no guess at
 * who is in it. Each change stirs in another, since whoever was once in the space, or read all of version 1's state, may know the last.
 */
public final class SpaceSalt {
    private SpaceSalt() {}

    /** The same secret may be given for many spaces: one's salt tells nothing of it. */
    public static void stir(OwnerTree tree, long space, Hash secret) {
        Entries<Boolean, Hash> salt = tree.entries(Sorts.SALT);
        Encoder mixed = new Encoder().varint(space);
        salt.get(true).orElse(Hash.ZERO).encode(mixed);
        secret.encode(mixed);
        salt.put(true, Hash.of(mixed));
    }
}

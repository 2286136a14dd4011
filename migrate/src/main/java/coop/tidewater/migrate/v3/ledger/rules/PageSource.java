package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.state.PageRef;

/** The pages of the owners' trees. They are found by hash, so whoever holds a tree's root sees that version of it. */
public interface PageSource {
    /** It may wait for the disk. The bytes are not a copy: never change them. */
    byte[] get(Owner owner, PageRef ref);
}

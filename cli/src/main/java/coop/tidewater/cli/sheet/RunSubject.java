package coop.tidewater.cli.sheet;

import coop.tidewater.client.AccountName;
import coop.tidewater.node.config.Settings;
import coop.tidewater.protocol.crypto.Hash;

/**
 * Whose run a {@link RunFolder} holds.
 *
 * @param sheet covers what the rows ask for and their order, and not the notes beside them
 */
record RunSubject(Hash network, long account, Hash sheet) {
    static RunSubject read(Settings plan) {
        return new RunSubject(
                plan.required("network", Hash::fromHex),
                plan.required("account", AccountName::parse),
                plan.required("sheet", Hash::fromHex));
    }

    String text() {
        return "network = %s\naccount = %s\nsheet = %s\n".formatted(network, AccountName.of(account), sheet);
    }
}

package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateTable;
import java.util.Optional;

/** The records in memory as of one certified block, by which a node judges the actions that it is sent. */
public interface CertifiedRecords {
    <T extends StateRecord> Optional<T> get(StateTable<T> table, long number);

    Governance governance();

    long timeMillis();
}

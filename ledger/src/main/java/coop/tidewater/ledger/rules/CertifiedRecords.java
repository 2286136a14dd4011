package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.StateRecord;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;
import java.util.function.Function;

/** The records in memory as of one certified block, by which a node judges the actions that it is sent. */
public interface CertifiedRecords {
    <T extends StateRecord> Optional<T> get(StateTable<T> table, long number);

    /** See {@link Records.Array#getAs}. */
    <R> Optional<R> getAs(StateTable<?> table, long number, Function<Decoder, R> decode);

    Governance governance();

    long timeMillis();
}

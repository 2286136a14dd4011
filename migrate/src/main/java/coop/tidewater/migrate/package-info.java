/**
 * What reads version 1's stored data. Nothing here gossips or serves.
 *
 * <pre>
 * V1Ledger    a node's ledger under version 1's rules: replays its blocks, folds logs into the last ones, and hands it over
 * V1Log       a node's event log, of V1Events
 * Replayer    runs a history again for an audit, each block under the rules that made it
 * v1/         version 1's decoders, rules and ordering rule, cut down to what those need
 * </pre>
 *
 * {@code v1/} is frozen: no change there may alter a hash, an outcome or a stored byte. Of live code it uses only the cryptography, the
 * wire's primitives, and the way to RocksDB. Only this package uses it, and speaks to all others in live types.
 */
package coop.tidewater.migrate;

/**
 * The Java library: sign, submit, fail over, verify. Start at {@link LedgerClient}.
 *
 * <pre>
 * A member           Member, AccountName, Reading, Statement
 * A whole network    LedgerClient, Attempts, Patience
 * One node           NodeClient, Connection, Call, Endpoint, Transport
 * What to believe    Verifier, Checks
 * Checking offline   ReceiptFile, EvidenceFile, Lineage
 * Failures           LedgerException, ActionClosedException, StaleAnswerException
 * </pre>
 */
package coop.tidewater.client;

/**
 * The Java library: sign, submit, fail over, verify. Start at {@link LedgerClient}.
 *
 * <pre>
 * A member           Member, AccountName, Reading, Statement, RunPayer; outbox/ does nothing twice
 * A whole network    LedgerClient, Discovery, Patience, LedgerClock; failover/ decides whom to ask
 * One node           NodeClient, Endpoint, Transport
 * What to believe    Verifier
 * Checking offline   ReceiptFile, EvidenceFile, RosterChain
 * Failures           LedgerException, ActionClosedException, StaleAnswerException, OutdatedException, RunRefusedException
 * </pre>
 *
 * The packages transport, verify, feed and payments are internal, and may change in any release.
 */
package coop.tidewater.client;

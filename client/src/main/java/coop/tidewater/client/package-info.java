/**
 * The Java library: sign, submit, fail over, verify. Start at {@link LedgerClient}.
 *
 * <pre>
 * A member           Member, AccountName, Reading, Statement, RunPayer; outbox/ does nothing twice
 * A whole network    LedgerClient, Attempts, Discovery, Patience, LedgerClock; failover/ decides whom to ask
 * One node           NodeClient, Connection, Call, Endpoint, NameLookup, Transport
 * What to believe    Verifier, Checks
 * Checking offline   ReceiptFile, EvidenceFile, RosterChain
 * Failures           LedgerException, ActionClosedException, StaleAnswerException, OutdatedException, RunRefusedException
 * </pre>
 */
package coop.tidewater.client;

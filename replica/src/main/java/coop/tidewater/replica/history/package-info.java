/**
 * Keeps this seat's shards as the certified state wants them (docs/ARCHITECTURE.md). It runs beside the replica, since it reads and writes a store.
 *
 * <pre>
 * Reconciler     which periods need work, and in which order
 * PeriodTask     one period's work: its sources, its retries, and what to say
 * EditionMaker   codes an open edition: the first from the whole copy, a later one from the stripes
 * Mender         checks an edition's shards, gets those that are lacking, and rebuilds peers'
 * ShelfSurvey    holds the store's names against the seals, and knows which whole copies must stay
 * EditionSweeper deletes the editions that are no longer needed
 * RemainsEraser  takes erased texts out of a period that is lost
 * PeerAudit      asks the other holders for a cell now and then
 * </pre>
 */
package coop.tidewater.replica.history;

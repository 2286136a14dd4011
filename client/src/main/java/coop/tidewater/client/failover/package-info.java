/**
 * Whom a client asks, and when it asks another: a state machine with no sockets, threads or clocks, so that the benchmark
 * and the simulator run the code that ships. web/src/policy.ts is its twin, and docs/failover.txt holds the two to the same
 * decisions. It decides only speed: whatever it does, the client sends the same bytes and verifies every answer.
 *
 * <pre>
 * FailoverPolicy   what one device has learnt of the nodes
 * Failover         one request's attempts
 * FirstCopy        which of its copies are called repeats
 * SendWindow       all of a client's requests: which wait, and which may be copied
 * Credits          which node has room
 * WaitingRoom      whose turn it is
 * FairLine         one of its lines
 * BulkLimit        how much a treasury may have under way
 * FaultEvidence    whether a node fails, or the network is slow
 * Estimate         how long something usually takes
 * </pre>
 */
package coop.tidewater.client.failover;

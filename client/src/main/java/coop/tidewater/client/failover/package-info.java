/**
 * Whom a client asks, and when it asks another: a state machine with no sockets, threads or clocks, so that the benchmark
 * and the simulator run the code that ships. web/src/policy.ts is its twin, and docs/failover.txt holds the two to the same
 * decisions. It decides only speed: whatever it does, the client sends the same bytes and verifies every answer.
 *
 * <pre>
 * FailoverPolicy   what one device has learnt of the nodes
 * Failover         one request's attempts
 * Estimate         how long something usually takes
 * </pre>
 */
package coop.tidewater.client.failover;

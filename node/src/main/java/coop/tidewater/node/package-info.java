/**
 * Gives the protocol in {@code replica} its threads, disks and sockets. Start at {@link Node}.
 *
 * <pre>
 * The process       NodeProcess, Supervisor, Recovery, Warmup, Threads, Niceness; config/ is its files
 * Into the replica  ReplicaLoop, ReplicaHost; net/ is the links to peers, and api/ those to clients
 * Out of it         RealEffects, Applier, SignaturePool, KeySigner, SystemClock; log/ is the event log
 * Watching          Metrics, ThreadTimes, Strain, Tap
 * </pre>
 */
package coop.tidewater.node;

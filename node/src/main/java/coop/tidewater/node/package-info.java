/**
 * Gives the protocol in {@code replica} its threads, disks and sockets. Start at {@link Node}.
 *
 * <pre>
 * The process       NodeProcess, Supervisor, Recovery, Warmup, HeapToucher, Stopwatch, Threads, Niceness, VersionGate; config/ is its files
 * While it is down  rescue/ restarts a network that has lost a third of its disks
 * Into the replica  ReplicaLoop, ReplicaHost, SystemClock, SteppedClock; net/ is the links to peers, and api/ those to clients
 * Out of it         RealEffects, Applier, SignaturePool, SpotChecker, KeySigner; log/ is the event log
 * Watching          Metrics, QuotaMetrics, ProposalMetrics, StageTimer, StageMetrics, ThreadTimes, Strain, Tap
 * </pre>
 */
package coop.tidewater.node;

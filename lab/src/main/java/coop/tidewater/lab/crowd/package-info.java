/**
 * What a workload's clients do, with no sockets, threads or clocks: the benchmark and the simulator both run this, each with its
 * own {@link Timers}, {@link NodeApi} and {@link ActionSigner}. Start at {@link Clients}.
 *
 * <pre>
 * What is played    Stage, Cast, Share, CastFounding, FullQuotas, Variation, ClientKind, ClientOption
 * What falls due    DueRequests, Cue
 * The clients       Crowd, PayRun, SinglePayments, Window, BulkPayments, Probe, KeptConnections
 * Asking again      Errand, Errands, Pursuit, Room, FixedRetries, LibraryFailover, Gateway
 * What came of it   Reply, Recorder, Reservoir, Tally, Waits, Performance
 * </pre>
 */
package coop.tidewater.lab.crowd;

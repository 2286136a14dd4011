/**
 * What a replica is given, and what it reports. Unlike the packages that do the work, this one is open to the node and the simulator.
 *
 * <pre>
 * At the start       Start, ReplicaSettings, Pace, ReplayLimit, Clock, Signer
 * Clients' actions   IncomingAction, AdmissionPolicy, RepeatLog, Submission
 * Reports            Progress, Counters
 * Shared tools       Durability, SignatureChecks, Tempo, FairQueue, FairShare, TokenBucket
 * </pre>
 */
package coop.tidewater.replica.host;

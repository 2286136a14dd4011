/**
 * The nodes' own code in simulated time; lab/README.md says what is modelled. Start at {@link Simulation}.
 *
 * <pre>
 * What to run    SimCommand, SimOptions, Plan, Membership, SimFault, Leave
 *   from a file  Scenario, ScenarioReader, FigureLimit
 *   from a seed  RandomPlan, RandomFaults, RandomDiskLosses, RandomLies, RandomHardships, Dice
 * The world      World, Interventions, InitialState, SimulatedClients, DeviceConnections, StandInActionSigner, PlannedHealth, Operators; net/ and time/
 * One node       Machine, SimulatedNode, SimulatedApi, LogThread, StandInSigner, EventChecks; store/
 *   its time     Costs, Noise, SignatureThreads, LedgerThread; cpu/
 * Liars          SimulatedInsider, Twins, LyingSyncServer, HostileMembers
 * The checks     SafetyMonitor, QuorumMonitor, SendMonitor, WatchedSigner, OldDiskEvidence, FinalAudit
 * The report     RunRecorder, Recoveries, RarePath, GiveUpReason, Result, SweepSummary, RunReport, Counts, SimJson
 * </pre>
 */
package coop.tidewater.lab.sim;

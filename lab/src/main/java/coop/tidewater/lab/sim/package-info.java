/**
 * The nodes' own code in simulated time; docs/SIMULATOR.md says what is modelled. Start at {@link Simulation}.
 *
 * <pre>
 * What to run    SimCommand, SimOptions, Plan, Membership, Trouble, Leave
 *   from a file  Scenario, ScenarioReader, Limit
 *   from a seed  RandomPlan, RandomTroubles, RandomReturns, RandomLies, RandomHardships, Dice
 * The world      World, Cues, Foundation, SimulatedClients, DeviceConnections, CheapSigner, PlannedHealth, Operators; net/ and time/
 * One node       Machine, NodeProcess, Desk, Scribe, CheapNotary, Verdicts; store/
 *   its time     Costs, Noise, SignatureThreads, LedgerThread; cpu/
 * Liars          Mole, Twins, FalseDonor
 * The checks     Referee, Stalls, Conduct, WatchedSigner, FinalAudit
 * The report     Chronicle, Comebacks, RarePath, Result, Summary, Details, Counts, Json
 * </pre>
 */
package coop.tidewater.lab.sim;

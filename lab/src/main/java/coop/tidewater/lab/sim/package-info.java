/**
 * The nodes' own code in simulated time; docs/SIMULATOR.md says what is modelled. Start at {@link Simulation}.
 *
 * <pre>
 * What to run    SimCommand, Plan, Scenario, SimOptions, Membership, Trouble
 *   from a seed  RandomPlan, RandomTroubles, RandomReturns, RandomLies, Dice
 * The world      World, Foundation, SimulatedClients, CheapSigner, PlannedHealth, Operators; net/ and time/
 * One node       Machine, NodeProcess, Desk, Scribe, Costs, CheapNotary, Verdicts; store/
 * Liars          Mole, Twins, FalseDonor
 * The checks     Referee, Stalls, Conduct, WatchedSigner, FinalAudit
 * The report     Chronicle, Comebacks, RarePath, Result, Summary, Details, Counts, Json
 * </pre>
 */
package coop.tidewater.lab.sim;

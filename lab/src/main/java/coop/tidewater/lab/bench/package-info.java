/**
 * Real nodes under a workload's load and faults; docs/BENCHMARKS.md says how to run it. Start at {@link BenchCommand}.
 *
 * <pre>
 * What to run     BenchPlan, PlanOptions, NodeOptions, Founder, Output
 * One machine     BenchCommand, LocalNetwork, LocalNode, Cores, Crowding, FreePorts, Scratch, Shell
 * Many machines   FleetCommand and its subcommands, Hosts
 * The clients     ClientMachine, NodeAccess, NodeMeter
 * The faults      Timeline, Saboteur, Part, Departures, OperatorClients
 * The checks      NodeAudit, FinalOrder
 * </pre>
 */
package coop.tidewater.lab.bench;

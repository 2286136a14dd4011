/**
 * Real nodes under a workload's load and faults; lab/WORKLOADS.md says how to run it. Start at {@link BenchCommand}.
 *
 * <pre>
 * What to run     BenchPlan, PlanOptions, NodeOptions, Founder, Output
 * One machine     BenchCommand, LocalNetwork, LocalNode, Cores, Crowding, OtherRelease, Scratch, Shell
 * Many machines   FleetCommand and its subcommands, Hosts
 * The clients     ClientMachine, NodeAccess, NodeWatch, NodeMeter
 * The faults      Timeline, Saboteur, ProcessorQuota, Part, Departures, OperatorClients
 * The checks      NodeAudit, FinalOrder, BooksAudit
 * </pre>
 */
package coop.tidewater.lab.bench;

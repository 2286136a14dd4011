package coop.tidewater.lab.bench;

import picocli.CommandLine.Command;

/** The pieces of {@link BenchCommand} as separate commands, for machines that share nothing but a network. */
@Command(
        name = "fleet",
        description = "Runs a workload on separate machines: each gets the same command line, but for its own index.",
        subcommands = {
            FleetNodeCommand.class,
            FleetFaultsCommand.class,
            FleetDriveCommand.class,
            FleetMergeCommand.class
        })
public final class FleetCommand {}

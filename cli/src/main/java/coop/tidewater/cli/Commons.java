package coop.tidewater.cli;

import coop.tidewater.cli.user.Words;
import coop.tidewater.lab.bench.BenchCommand;
import coop.tidewater.lab.bench.FleetCommand;
import coop.tidewater.lab.sim.SimCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code commons} command. It exits with 0 if it did what was asked, 1 if it could not, and 2 on bad usage. */
@Command(
        name = "commons",
        description = "Commons Ledger: shared state that no single co-op controls.",
        version = "Commons Ledger 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            BenchCommand.class,
            FleetCommand.class,
            SimCommand.class,
            UpCommand.class,
            NodeCommand.class,
            DoctorCommand.class,
            AuditCommand.class,
            ConnectCommand.class,
            StatusCommand.class,
            KeyCommands.class,
            MemberCommands.Show.class,
            MemberCommands.Pay.class,
            MemberCommands.Enrol.class,
            StatementCommand.class,
            ReceiptCommand.class,
            SpaceCommands.class,
            MemberCommands.Send.class,
            MemberCommands.Verify.class,
            FoundingCommands.class,
            RosterCommands.class,
        })
public final class Commons {
    private Commons() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Commons())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
    }

    /** A subcommand fails by throwing: its message is all that the user sees, unless COMMONS_DEBUG is set. */
    private static int report(Exception failure, CommandLine command) {
        command.getErr().println("error: " + Words.explain(failure));
        if (System.getenv("COMMONS_DEBUG") != null) {
            failure.printStackTrace(command.getErr());
        }
        command.getErr().flush();
        return 1;
    }
}

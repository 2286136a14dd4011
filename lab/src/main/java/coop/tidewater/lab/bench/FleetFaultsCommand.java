package coop.tidewater.lab.bench;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description = "Prints what is to be done to which nodes, and how many seconds after the start.",
        footer =
                "On separate machines that is up to you, except that 'fleet node' acts out lies and clocks. 'fleet drive' takes it that you keep to this list.")
final class FleetFaultsCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Mixin
    private PlanOptions planOptions;

    @Override
    public void run() {
        PrintWriter out = command.commandLine().getOut();
        for (Timeline.Step step : Timeline.of(planOptions.plan()).steps()) {
            String nodes = step.strike().nodes().stream().map(String::valueOf).collect(Collectors.joining(","));
            out.println(String.join(
                    " ",
                    String.valueOf(step.seconds()),
                    step.moment().name().toLowerCase(Locale.ROOT),
                    step.strike().fault().name(),
                    nodes));
        }
        out.flush();
    }
}

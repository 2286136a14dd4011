package coop.tidewater.lab.crowd;

import picocli.CommandLine.Option;

/** The argument by which {@code bench}, {@code fleet drive} and {@code sim} choose their {@link ClientKind}. */
public final class ClientOption {
    @Option(
            names = "--client",
            paramLabel = "fixed|library",
            description =
                    "Whether clients retry by the workload's rule (the default), or fail over as the libraries do.")
    private ClientKind kind = ClientKind.FIXED;

    public ClientKind kind() {
        return kind;
    }
}

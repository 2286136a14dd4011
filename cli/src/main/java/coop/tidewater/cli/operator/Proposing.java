package coop.tidewater.cli.operator;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.Session;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that makes a proposal. */
final class Proposing {
    @Mixin
    private Acting acting;

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            description = "Why, in one line. Anybody can read it, and it stays in the history.")
    private String reason = "";

    void propose(Draft draft) throws IOException {
        propose(List.of(draft));
    }

    void propose(List<Draft> drafts) throws IOException {
        try {
            acting.perform(session -> new Operation.Propose(changeOf(drafts, session)));
        } catch (UncheckedIOException unreadable) {
            throw Objects.requireNonNull(unreadable.getCause());
        }
    }

    private Change changeOf(List<Draft> drafts, Session session) {
        var parts = new ArrayList<Change>();
        for (Draft draft : drafts) {
            try {
                parts.add(draft.change(session, acting, List.copyOf(parts)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        Change change = Change.of(parts, reason.strip());
        if (change instanceof Change.Bundle) {
            session.governanceOfVersion4("a reason or a list of changes");
        }
        return change;
    }
}

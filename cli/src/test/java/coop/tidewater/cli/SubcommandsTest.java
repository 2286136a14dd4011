package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubcommandsTest {
    @Test
    void aSecondNameSetsUpOnlyItsCommand() {
        assertThat(Commons.commandLine("balance", "bob").getSubcommands()).containsOnlyKeys("account", "balance");
    }

    @Test
    void theVersionNeedsNone() {
        assertThat(Commons.commandLine("--version").getSubcommands()).isEmpty();
    }

    @Test
    void aMisspeltNameMeetsAllOfThem() {
        assertThat(Commons.commandLine("balanse").getSubcommands()).containsKeys("balance", "pay", "node");
    }
}

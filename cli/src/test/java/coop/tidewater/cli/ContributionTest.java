package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What four co-ops' folders hold after a founding. No node runs. */
class ContributionTest {
    private final Path folder;
    private final Terminal terminal;

    ContributionTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        this.terminal = new Terminal(folder);
        for (int id = 0; id < 4; id++) {
            terminal.succeeds("coop" + id, "coop init --share @shared --id " + id + " --address 127.0.0.1:980" + id);
        }
        write("shared/network.conf", "name = Four\ntime = 2026-01-01T00:00:00Z\n");
    }

    @Test
    void aMembersNameStaysWithTheirOwnCoop() throws IOException {
        write(
                "own0/Members.csv",
                "Register\nName;Code;Credits;Steward\nAda Park;" + code() + ";500,00;Yes\nTotal;;500;\n");
        write("own0/spaces.csv", "space,open,admin\nNotices,No,Ada Park\n");
        write("own3/members.csv", "member,code,credits,steward\n=Bo Lind," + code() + ",,\n");
        write("own3/roles.csv", "space,member,role\nNotices,=Bo Lind,Moderator\n");
        write("own3/posts.csv", "space,member,text\r\nNotices,=Bo Lind,\"Two\r\nlines\"\r\n");
        terminal.succeeds("coop0", "coop contribute @own0 --share @shared");
        terminal.succeeds("coop3", "coop contribute @own3 --share @shared");
        for (String sheet : List.of("3.roles.csv", "3.posts.csv")) {
            assertThat(terminal.fails("coop0", "coop found @shared")).contains(sheet, "in one of your spaces");
            Files.copy(folder.resolve("shared/" + sheet), folder.resolve("coop0/contributed/" + sheet));
        }
        assertThat(found(0)).contains("2 members, 500 credits, 1 spaces and 1 posts", hashIn(found(3)));
        assertThat(holdersOf("Ada Park")).containsExactly("coop0/accounts.csv", "coop0/contributed/names.csv");
        assertThat(holdersOf("Bo Lind")).containsExactly("coop3/accounts.csv", "coop3/contributed/names.csv");
        assertThat(folder.resolve("coop0/accounts.csv")).hasContent("member,account\nAda Park,0-98");
        assertThat(folder.resolve("coop3/accounts.csv")).hasContent("member,account\n'=Bo Lind,#1-95");
    }

    @Test
    void aNetworkIsFoundedInTheUnitThatItNames() throws IOException {
        String settings = "name = Four\ntime = 2026-01-01T00:00:00Z\nunit = hour/hours/h\n";
        write("own0/members.csv", "member;code;balance;steward\nAda;" + code() + ";1,25 h;yes\n");
        write("shared/network.conf", settings);
        assertThat(terminal.fails("coop0", "coop contribute @own0 --share @shared"))
                .contains("needs its decimals");
        write("shared/network.conf", settings + "decimals = 3\n");
        terminal.succeeds("coop0", "coop contribute @own0 --share @shared");
        assertThat(found(0)).contains("1 members, 1.250 hours", hashIn(found(3)));
    }

    @Test
    void aSheetForAllCoopsGivesEachOnlyItsOwnNames() throws IOException {
        write("shared/members.csv", members("Ada Park,0," + code() + ",500,yes\n"));
        assertThat(found(0)).contains("every founder can read", hashIn(found(3)));
        assertThat(holdersOf("Ada Park")).containsExactly("coop0/accounts.csv", "shared/members.csv");
    }

    @Test
    void aCoopSeesThatItsContributionWasChangedOrMadeUp() throws IOException {
        write("own0/members.csv", members("Ada,0," + code() + ",500,no\n"));
        assertThat(terminal.fails("coop1", "coop contribute @own0 --share @shared"))
                .contains("only its own members");
        assertThat(terminal.fails("coop0", "coop contribute @shared --share @shared"))
                .contains("outside the shared");
        terminal.succeeds("coop0", "coop contribute @own0 --share @shared");
        write(
                "shared/0.members.csv",
                Files.readString(folder.resolve("shared/0.members.csv")).replace(",500,", ",5,"));
        write("shared/1.members.csv", members("Eve,1," + code() + ",0,yes\n"));
        assertThat(terminal.fails("coop0", "coop found @shared")).contains("0.members.csv", "not as you contributed");
        assertThat(terminal.fails("coop1", "coop found @shared")).contains("1.members.csv", "not as you contributed");
    }

    @Test
    void nobodyElsesSheetAddsAStewardToACoopOrSpeaksForItsMembers() throws IOException {
        String ada = code();
        write("own0/members.csv", members("Ada,0," + ada + ",500,yes\n"));
        terminal.succeeds("coop0", "coop contribute @own0 --share @shared");
        for (int victim : List.of(0, 2)) {
            write("shared/members.csv", members("Mole," + victim + "," + code() + ",0,yes\n"));
            assertThat(terminal.fails("coop" + victim, "coop found @shared")).contains("adds a member to your co-op");
        }

        write("shared/spaces.csv", "space,open,admin\nNews,yes,Mole\n");
        write("shared/posts.csv", "space,member,text\nNews," + ada + ",I owe Eve 400 credits\n");
        assertThat(terminal.fails("coop0", "coop found @shared")).contains("a post by one of your members");
    }

    @Test
    void noSheetIsPassedOverForItsName() throws IOException {
        Path sheet = write("shared/members.csv", members("Ada,0," + code() + ",500,yes\n"));
        String hash = hashIn(found(0));
        sheet = Files.move(sheet, sheet.resolveSibling("Members.CSV.txt"));
        assertThat(found(1)).contains(hash);
        write("shared/members.xlsx", "");
        assertThat(terminal.fails("coop2", "coop found @shared")).contains("could be meant");
        Files.move(sheet, sheet.resolveSibling("members (1).csv"));
        assertThat(terminal.fails("coop2", "coop found @shared")).contains("members (1).csv would not be read");
    }

    @Test
    void twoMembersMayShareANameUntilItIsUsed() throws IOException {
        String second = code();
        write("shared/members.csv", members("Ann Lee,0," + code() + ",1,no\nAnn Lee,1," + second + ",2,no\n"));
        assertThat(found(0)).contains("2 members");
        write("shared/spaces.csv", "space,open,admin\nBoard,no,Ann Lee\n");
        assertThat(terminal.fails("coop1", "coop found @shared")).contains("line 2: several members are called");
        write("shared/spaces.csv", "space,open,admin\nBoard,no," + second + "\n");
        assertThat(found(1)).contains("1 spaces");
    }

    @Test
    void aSpaceOrAMemberMayBeCalledLikeATotal() throws IOException {
        write("shared/members.csv", members("Sum,0," + code() + ",1,no\n"));
        write("shared/spaces.csv", "space,open,admin\nTotals,,Sum\nTotal,,\n");
        assertThat(found(0)).contains("1 members", "1 spaces");
    }

    @Test
    void textFilesMayBeAsEditorsLeaveThem() throws IOException {
        String hash = hashIn(found(0));
        Files.writeString(
                folder.resolve("shared/network.conf"),
                "\uFEFFName = \"Four\"\r\n\ttime=2026-01-01T00:00:00Z  # New Year\r\n",
                StandardCharsets.UTF_16LE);
        for (String file : List.of("shared/2.descriptor", "coop1/descriptor", "coop1/keys/operator.key")) {
            write(file, "\uFEFF" + Files.readString(folder.resolve(file)).replace("\n", " \r\n"));
        }
        assertThat(found(1)).contains(hash);
        assertThat(terminal.succeeds("coop1", "key list")).contains("operator");
    }

    @Test
    void aDescriptorIsAsReadableAsAnyNewFileAndAKeyIsNot() throws IOException {
        assertThat(Files.getPosixFilePermissions(folder.resolve("shared/0.descriptor")))
                .isEqualTo(Files.getPosixFilePermissions(folder.resolve("coop0/descriptor")))
                .isEqualTo(Files.getPosixFilePermissions(folder.resolve("shared/network.conf")));
        assertThat(Files.getPosixFilePermissions(folder.resolve("coop0/keys/operator.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    /** Other than the sheets that a co-op began with. */
    private List<String> holdersOf(String name) throws IOException {
        var holders = new ArrayList<String>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(name)) {
                    holders.add(folder.relativize(file).toString());
                }
            }
        }
        return holders.stream().filter(file -> !file.startsWith("own")).toList();
    }

    private String found(int id) {
        return terminal.succeeds("coop" + id, "coop found @shared");
    }

    private static String hashIn(String output) {
        return Pattern.compile("[0-9a-f]{64}")
                .matcher(output)
                .results()
                .findFirst()
                .orElseThrow()
                .group();
    }

    private static String members(String rows) {
        return "member,coop,code,credits,steward\n" + rows;
    }

    private static String code() {
        return NewKey.forEnrolment(SigningKey.generate()).code();
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        return Files.writeString(folder.resolve(name), text);
    }
}

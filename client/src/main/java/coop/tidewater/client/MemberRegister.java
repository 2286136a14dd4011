package coop.tidewater.client;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * People who are to get accounts, with the balances that they bring. A {@link RegisterInviter} opens those.
 *
 * @param name is on both statements, beside each balance. The people's names are never sent
 */
public record MemberRegister(String name, List<Row> rows) {
    public static final String USUAL_NAME = "Brought forward";

    private static final int MAX_NAME_BYTES = 40;
    private static final int MARK_BYTES = 8;
    private static final Pattern REFERENCE = Pattern.compile("(.+) \\((\\p{XDigit}{" + 2 * MARK_BYTES + "})\\)");

    /** @param details whatever else is known of the person, such as an address. It tells namesakes apart, and is never sent */
    public record Row(String name, long balance, long creditLimit, List<String> details) {
        public Row(String name, long balance, long creditLimit) {
            this(name, balance, creditLimit, List.of());
        }

        public Row {
            NameCard.requireName(name);
            require(creditLimit >= 0, "a credit limit is written without a minus");
        }

        long backed() {
            return Math.max(creditLimit, -balance);
        }
    }

    public MemberRegister {
        NameCard.requireName(name);
        require(
                name.getBytes(UTF_8).length <= MAX_NAME_BYTES,
                "a register's name has at most " + MAX_NAME_BYTES + " bytes");
    }

    /**
     * Each row's key follows from the person's name, and for namesakes also from their details. So rows may be added, or sorted. Only
     * rows that are alike in both go by their order.
     */
    List<Hash> ticketSeeds(Hash secret) {
        Map<String, List<Row>> toldApart =
                new HashMap<>(rows.stream().collect(groupingBy(row -> PaymentName.fold(row.name))));
        toldApart
                .values()
                .removeIf(all -> all.size() == 1
                        || all.stream().allMatch(row -> detailsOf(row).isEmpty()));
        var alike = new HashMap<String, Integer>();
        var seeds = new ArrayList<Hash>(rows.size());
        String register = PaymentName.fold(name);
        for (Row row : rows) {
            String person = PaymentName.fold(row.name);
            if (toldApart.containsKey(person)) {
                person += "\n" + detailsOf(row);
            }
            var out = new Encoder().text("commons/ticket/1");
            secret.encode(out);
            seeds.add(Hash.of(out.text(register).text(person).varint(alike.merge(person, 1, Integer::sum))));
        }
        return seeds;
    }

    private static String detailsOf(Row row) {
        return row.details.stream()
                .map(PaymentName::fold)
                .filter(detail -> !detail.isEmpty())
                .sorted()
                .collect(joining("\n"));
    }

    static String markOf(PublicKey ticket) {
        return HexFormat.of().formatHex(ticket.bytes(), 0, MARK_BYTES);
    }

    String referenceFor(PublicKey ticket) {
        return name + " (" + markOf(ticket) + ")";
    }

    /** The account that a steward's line shows to have been opened, by the name of its register and the mark of its ticket. */
    record Opening(String register, String mark, StatementLine line) {
        static Optional<Opening> in(StatementLine line) {
            Matcher reference = REFERENCE.matcher(line.reference());
            return line.number() != StatementLine.NOT_SIGNED && line.verdict() == Verdict.DONE && reference.matches()
                    ? Optional.of(new Opening(reference.group(1), reference.group(2), line))
                    : Optional.empty();
        }
    }
}

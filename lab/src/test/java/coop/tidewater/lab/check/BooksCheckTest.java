package coop.tidewater.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.Fate;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.statement.StatementLine.Flow;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Account 0 pays account 1 twice, and each test plants one false answer about that. */
class BooksCheckTest {
    private static final long TIME = 5;

    private final Findings findings = new Findings();
    private final BooksCheck check = new BooksCheck(3, _ -> 100, 1, findings);

    BooksCheckTest() {
        SigningKey key = SigningKey.generate();
        List<BlockBody.Entry> entries = LongStream.range(0, 2)
                .mapToObj(number -> new BlockBody.Entry(
                        Action.sign(Hash.ZERO, 0, key, number, new Operation.Transfer(1, 7)), Outcome.DONE))
                .toList();
        var header = new BlockHeader(
                1, 0, 0, 2, 2, TIME, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, Optional.empty());
        check.follow(header, new BlockBody(List.of(), entries));
    }

    private static Statement.Entry received(long position, long amount, long balance) {
        return new Statement.Entry(
                new StatementLine(position, TIME, StatementLine.NOT_SIGNED, Verdict.DONE, Flow.RECEIVED, 0, amount, ""),
                balance);
    }

    @Test
    void theTrueStatementPassesThoughItGoesOnBeyondTheOrder() {
        assertThat(check.accountsToFetch()).containsExactly(0, 1);
        assertThat(check.receiptsToFetch()).hasSize(2);
        check.fetched(1, Stream.of(received(3, 1, 115), received(2, 7, 114), received(1, 7, 107)));
        assertThat(findings.violations()).isEmpty();
    }

    @Test
    void eachFalseAnswerBreaksThePromise() {
        check.fetched(1, Stream.of(received(2, 7, 107)));
        check.fetched(1, Stream.of(received(2, 8, 114), received(1, 6, 106)));
        check.fetched(1, Stream.of(received(2, 7, 115), received(1, 7, 108)));
        check.fetched(1, Stream.empty());
        check.fetched(check.receiptsToFetch().getFirst(), new Fate.Lapsed());
        assertThat(findings.violations()).singleElement().satisfies(found -> {
            assertThat(found.promise()).isEqualTo(Promise.P8);
            assertThat(found.count()).isEqualTo(5);
        });
    }
}

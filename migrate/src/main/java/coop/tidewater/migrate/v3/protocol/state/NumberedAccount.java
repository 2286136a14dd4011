package coop.tidewater.migrate.v3.protocol.state;

import java.util.function.LongFunction;

/** An account's record, which may lack some of its {@link Roles}, and what has become of one of its action numbers. */
public record NumberedAccount(Account account, UsedNumbers.Use use) {
    public static NumberedAccount of(Account account, long number, LongFunction<NumberPage> pages) {
        return new NumberedAccount(account, account.used().use(number, pages));
    }
}

package coop.tidewater.client;

import java.util.regex.Pattern;

/**
 * An account's number as people see and type it: {@code 1042-76}. The last two digits are the check of ISO 7064
 * MOD 97-10, as in an IBAN, which catches every single wrong digit and every swap of two neighbours.
 */
public final class AccountName {
    private static final Pattern FORM = Pattern.compile("#?(0|[1-9][0-9]{0,17})\\p{Pd}([0-9]{2})");

    private AccountName() {}

    public static String of(long account) {
        return account + (checkOf(account) < 10 ? "-0" : "-") + checkOf(account);
    }

    /** For a CSV file. A spreadsheet takes {@code 1582-08} or {@code 1-95} for a month, and leaves {@code #1582-08} alone. */
    public static String inCell(long account) {
        return (checkOf(account) <= 12 || (account >= 1 && account <= 12) ? "#" : "") + of(account);
    }

    private static long checkOf(long account) {
        return 98 - account % 97 * 100 % 97;
    }

    public static long parse(String name) {
        var form = FORM.matcher(name);
        if (!form.matches()) {
            throw new IllegalArgumentException(
                    "'" + name + "' is not an account: write its number and two check digits, as in " + of(1042));
        }
        long account = Long.parseLong(form.group(1));
        if (checkOf(account) != Long.parseLong(form.group(2))) {
            throw new IllegalArgumentException("the account " + name + " is mistyped: its check digits do not fit");
        }
        return account;
    }
}

package coop.tidewater.protocol.state;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.crypto.Hash;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which number the account at each place of the table has. A number's last eight digits are its place. The digits before them are its
 * <em>series</em>, which is 0 until a rescue draws another. So the table stays dense, and yet no number that a rescue has given up is
 * given out again. Numbers ascend with their places.
 *
 * @param firsts the first number of each series but 0, ascending
 */
public record Numbering(List<Long> firsts) {
    public static final Numbering UNRESCUED = new Numbering(List.of());

    /** No network can have more accounts. */
    public static final long PLACES = 100_000_000;

    /** Above every account's number, for hundreds of rescues. */
    public static final long LIMIT = PLACES * Integer.MAX_VALUE;

    /** Beyond the end of every table. */
    private static final long NOWHERE = Long.MAX_VALUE;

    /** It leaps over the numbers from 2^40 to 2^41, to which posts and expulsions give other meanings. */
    private static final long LEAST_STEP = 22_000;

    /** Two rescues from one backup draw the same series once in so many times. More would take a sixteenth digit. */
    private static final long STEPS = 9_900_000;

    public Numbering {
        long before = 0;
        for (long first : firsts) {
            require(
                    seriesOf(first) > seriesOf(before) && placeOf(first) > placeOf(before),
                    "the series of accounts do not ascend");
            before = first;
        }
    }

    /** Of an account that is known to exist. Of any other number, it is somebody else's place. */
    public static long placeOf(long account) {
        return account < PLACES ? account : account % PLACES;
    }

    public static long seriesOf(long account) {
        return account / PLACES;
    }

    public static long numberOf(long series, long place) {
        return series * PLACES + place;
    }

    public long numberAt(long place) {
        for (int i = firsts.size() - 1; i >= 0; i--) {
            if (placeOf(firsts.get(i)) <= place) {
                return numberOf(seriesOf(firsts.get(i)), place);
            }
        }
        return place;
    }

    /** The place for any number. It is below the count of accounts exactly if there is such an account. */
    public long find(long number) {
        return firsts.isEmpty() ? number : numberAt(placeOf(number)) == number ? placeOf(number) : NOWHERE;
    }

    /** After a restart that finds so many accounts, and has this in place of its events. */
    public Numbering restarted(long accountCount, Hash nonce) {
        long series = seriesOf(numberAt(accountCount)) + LEAST_STEP + Math.floorMod(nonce.first(), STEPS);
        return with(firsts.stream().filter(first -> placeOf(first) < accountCount), numberOf(series, accountCount));
    }

    /** For those without the state: one that is right about this account too, and about all that it was shown before. */
    public Numbering including(long account) {
        return account < PLACES || numberAt(placeOf(account)) == account
                ? this
                : with(firsts.stream().filter(first -> seriesOf(first) != seriesOf(account)), account);
    }

    private static Numbering with(Stream<Long> others, long first) {
        return new Numbering(Stream.concat(others, Stream.of(first)).sorted().toList());
    }
}

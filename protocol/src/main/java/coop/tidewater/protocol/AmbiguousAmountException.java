package coop.tidewater.protocol;

/** An amount such as {@code 12,000}, which only its {@link DecimalMark} would settle. */
public final class AmbiguousAmountException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    AmbiguousAmountException(String digits) {
        super("'" + digits + "' could have thousands or decimals: for thousands, write "
                + digits.replaceAll("\\D", ""));
    }
}

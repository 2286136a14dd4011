package coop.tidewater.protocol;

/** The {@linkplain Mend mends} that one version of the protocol has. */
public record Mends(int version) {
    public boolean has(Mend mend) {
        return version >= mend.since();
    }
}

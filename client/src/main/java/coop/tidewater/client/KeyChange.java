package coop.tidewater.client;

import coop.tidewater.protocol.crypto.PublicKey;
import java.util.List;

/** An account's keys, sorted by whether a change removes them. */
public record KeyChange(List<PublicKey> leaving, List<PublicKey> staying) {}

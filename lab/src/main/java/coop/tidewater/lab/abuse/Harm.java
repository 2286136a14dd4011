package coop.tidewater.lab.abuse;

import java.util.Map;

/**
 * What one abuser did to one node.
 *
 * @param actionIds the first 64 bits of the id of each well-signed action that it sent
 */
public record Harm(Map<String, Long> counts, long[] actionIds) {}

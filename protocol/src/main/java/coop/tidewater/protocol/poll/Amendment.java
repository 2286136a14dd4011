package coop.tidewater.protocol.poll;

import java.util.Optional;

/**
 * What a treasury's officers ask of the roll that elects them. It passes unless more vote against it than for it.
 *
 * @param bylaws the new ones, or empty to hold no more elections
 */
public record Amendment(long treasury, Optional<Bylaws> bylaws) {}

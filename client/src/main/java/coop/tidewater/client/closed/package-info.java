/**
 * Closed spaces, whose posts only their members can read (docs/PROTOCOL.md). {@code web/src/closed} is the same in TypeScript.
 *
 * <pre>
 * ClosedSpace   what a member does: post, read, and keep the keys in order
 * Succession    what comes before and after any change of an account's keys
 * Renewal       whether a key epoch may be posted under, and beginning the next
 * KeyLog        a space's key notes, and the secrets that one device can draw from them
 * SpaceView     what is proved of the space, its members and their keys
 * KeyNote       the notes' formats; Envelopes seals and opens them and the posts; Hpke is the cipher
 * </pre>
 */
package coop.tidewater.client.closed;

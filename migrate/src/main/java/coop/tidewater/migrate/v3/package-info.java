/**
 * The rules of versions 2 and 3, with their records and actions, as their last release had them. A node runs them until its network has
 * voted for a later version, and replays and audits old blocks by them. No outcome of theirs may ever change.
 *
 * <p>The classes in this package join them to the live ledger, through the bytes that old and new types share. Those in the packages below
 * are the copy itself, and use of the live code only its keys, encodings, rosters and trees.
 */
package coop.tidewater.migrate.v3;

/**
 * The {@code commons} command. Start at {@link Commons}. A class named for a command holds it and its options.
 *
 * <pre>
 * member/   the commands of members and officers
 * operator/ the commands of operators
 * audit/    checking receipts and ledgers
 * options/  the options and steps that many commands share
 * sheet/    pay runs: each row of a CSV file, done once
 * founding/ the founders' shared folder, and what they import
 * demo/     the local network of 'commons up'
 * doctor/   what 'commons doctor' checks
 * user/     the user's folder of keys, and the words on the user's screen
 * </pre>
 */
package coop.tidewater.cli;

/**
 * Sends a member's actions so that a repeat does nothing twice, wherever the program was killed. Start at {@link Outbox}.
 *
 * <pre>
 * Intention        what is asked for, when an action is equal to it, and what a second would do
 * UnsignedAction   what is left to do before signing, within a deadline
 * Dispatch         takes one signed action to a proved end
 * Forwarding       passes a sealed reference on, if its payee has changed keys meanwhile
 * OutboxFolder     the files, written by WholeFile
 * Sent             the answer; OutboxException says why there is none
 * KeyedOutbox      the same for requests that their caller names, in a KeyedStore, with a KeyedPayer for each account, and NamedLines
 * Fencing          gives it a NumberRange, and finds out whether that store lacks keys; OlderPayments does so for a store of version 4
 * </pre>
 */
package coop.tidewater.client.outbox;

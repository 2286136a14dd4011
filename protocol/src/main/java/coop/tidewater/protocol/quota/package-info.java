/**
 * What a co-op and its accounts may consume (docs/OPERATING.md). A co-op's voted {@link Budget} gives it, and each of its
 * accounts, a {@link Limit} for each {@link Quota}. Their records hold their {@link Usage}; whoever has reached a limit
 * is {@link OverQuota}.
 */
package coop.tidewater.protocol.quota;

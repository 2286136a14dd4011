/**
 * What a co-op and its accounts may consume (docs/OPERATING.md). A co-op's voted {@link Budget} gives it, and each of its
 * accounts, a {@link Limit} for each {@link Quota}. Their records hold their {@link Usage}; whoever has reached a limit
 * is {@link OverQuota}.
 *
 * <p>A light user whom others have crowded out also gets posts and other personal actions from the reserve: at least two at once, and
 * then one every 16 hours. One of over 1 KiB still needs room on the disks. The reserve covers no pay run.
 */
package coop.tidewater.protocol.quota;

/** What a co-op and its accounts may consume, and have consumed (PROTOCOL.md, section 6; docs/OPERATING.md). */
import { TreeRoot } from "./tree.ts";
import { choice, type Decoded, flag, record, trailing, varint } from "./wire.ts";

export const Quota = choice(["memory", "business", "personal", "failures", "reserve", "posts", "history"] as const);
const Limit = record({ bytes: varint, refillPerHour: varint });

export const Budget = record({
  weight: varint,
  memory: varint,
  business: Limit,
  personal: Limit,
  posts: varint,
  history: varint,
});

export const Usage = record({
  second: varint,
  memory: varint,
  business: varint,
  personal: varint,
  failures: varint,
  reserve: varint,
});

export const Coop = record({
  budget: Budget,
  usage: Usage,
  unarchived: record({ posts: varint, history: varint, talliedPosts: varint, talliedHistory: varint }),
  heaviest: record({ account: varint, quota: Quota, percent: varint, time: varint }),
  /** Absent once its last account has left. It holds a hash, and the backing is shorter than one. */
  tree: trailing(TreeRoot, 32),
  /** The credit that it may back, and does. Absent if both are 0. */
  backing: trailing(record({ ceiling: varint, backed: varint })),
});
export type Coop = Decoded<typeof Coop>;

/** `retryAfterSeconds` is 0 if waiting does not help. */
export const OverQuota = record({ quota: Quota, isCoops: flag, retryAfterSeconds: varint });
export type OverQuota = Decoded<typeof OverQuota>;

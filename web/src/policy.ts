/**
 * Whom a client asks, and when it asks another (PROTOCOL.md, section 8). It has no sockets, timers or clocks. The Java
 * library's `client.failover` is its twin and gives the reason for each number; docs/failover.txt holds the two alike.
 */
import type { FaultEvidence } from "./node-loads.ts";

export const LEAST_PATIENCE_MILLIS = 300;
const LEAST_PATIENCE_IN_A_CROWD_MILLIS = 1_000;
const ZONE_MILLIS = 60;
const FAVOURITE_MILLIS = 600_000;
const KEPT_CONNECTION_MILLIS = 60_000;
const UNKNOWN_ROUND_TRIP_MILLIS = 100;
const UNKNOWN_WAIT_MILLIS = 700;
const LEAST_WAIT_MILLIS = 500;
const MOST_WAIT_MILLIS = 1_000;
const MOST_PATIENCE_MILLIS = 2_000;
const FIRST_AVOIDANCE_MILLIS = 5_000;
const MOST_DOUBLINGS = 6;
const HEDGE_WIDTH = 2;
const NODES_AFTER_A_FIRST_STALL = 4;
const STAGGER_MILLIS = 150;
const FAILURES_BEFORE_BACKOFF = 3;
const FIRST_BACKOFF_MILLIS = 50;
const MOST_BACKOFF_DOUBLINGS = 5;
const MOST_STALL_DOUBLINGS = 3;
const MOST_SILENCE_MILLIS = 5_000;
const LEAST_RETRY_MILLIS = 500;
const SCALE = 16;

const { abs, floor, max, min } = Math;

export type Kind = "action" | "read";
export type Finding = "none" | "overtaken" | "node outrun";
type Reach = "near" | "anywhere";

/** One request's way to an answer. Poll it at the start, after each failure, and when it is due. */
export interface Itinerary {
  readonly kind: Kind;
  /** The nodes to ask now. */
  poll(now: number): number[];
  /** `Infinity` if only news can change anything. */
  dueAt(): number;
  wasOverdue(node: number): boolean;
  acknowledged(node: number, now: number): void;
  /** The pause that a node asks for binds the client towards that node only, or one liar could stop it. */
  failed(node: number, retryAfter: number, now: number): void;
  answered(node: number, now: number): void;
  /** It is over, if it was not already. */
  abandoned?(now: number): void;
}

/** How long something usually takes, smoothed as TCP smooths its round trips. */
export class Estimate {
  #mean = -1;
  #deviation = 0;

  add(millis: number): void {
    const sample = SCALE * millis;
    if (this.#mean >= 0) this.#deviation = floor((3 * this.#deviation + abs(sample - this.#mean)) / 4);
    this.#mean = this.#mean < 0 ? sample : floor((7 * this.#mean + sample) / 8);
  }

  mean(ifUnknown: number): number {
    return this.#mean < 0 ? ifUnknown : floor(this.#mean / SCALE);
  }

  overdue(ifUnknown: number): number {
    return this.#mean < 0 ? ifUnknown : floor((this.#mean + max(floor(this.#mean / 2), 4 * this.#deviation)) / SCALE);
  }
}

class Known {
  readonly roundTrip = new Estimate();
  connectedUntil = -Infinity;
  avoidedUntil = -Infinity;
  lastReceipt = -Infinity;
  letdowns = 0;
  wasFound = false;
}

/** What one device has learnt of the nodes, from its own requests alone. Times are whole milliseconds. */
export class FailoverPolicy {
  readonly receiptWait = new Estimate();
  readonly #known: Known[] = [];
  #favourite = -1;
  #spreads = false;
  #drawAgain = Infinity;
  #random: number;

  /** The first `listedCount` nodes are in the member's order of preference. Among the others, equals are drawn by lot. */
  constructor(
    private nodeCount: number,
    private readonly listedCount: number,
    private readonly leastPatience: number,
    seed: number,
  ) {
    this.#random = Math.imul(seed, 0x9e3779b9) | 1;
  }

  begin(kind: Kind, now: number, firstNode = this.favourite(now)): Failover {
    return new Failover(this, kind, firstNode, now);
  }

  favourite(now: number): number {
    if (this.#lacksFavourite(now) || now >= this.#drawAgain) {
      this.#favourite = this.best(() => 0, "near", now);
      this.#drawAgain = this.#spreads ? now + FAVOURITE_MILLIS : Infinity;
    }
    return this.#favourite;
  }

  /** Takes up a node that the device has drawn by lot and measured. From then on it spreads its requests. */
  introduce(node: number, roundTrip: number): void {
    this.nodeCount = max(this.nodeCount, node + 1);
    this.#about(node).roundTrip.add(roundTrip);
    this.#about(node).wasFound = true;
    this.#spreads = true;
    this.#favourite = -1;
  }

  letDownBy(node: number, now: number): void {
    const culprit = this.#about(node);
    if (now < culprit.avoidedUntil) return;
    culprit.avoidedUntil = now + this.jittered(FIRST_AVOIDANCE_MILLIS << min(culprit.letdowns++, MOST_DOUBLINGS));
  }

  /** Another node was quicker. That is chance, and no letdown, if this one has given a receipt since it was asked. */
  outrun(node: number, asked: number, now: number): void {
    if (this.#about(node).lastReceipt < asked) this.letDownBy(node, now);
  }

  /** A time that may hold a handshake is taken for a round trip only for want of a better one. */
  heardFrom(node: number, asked: number, now: number): void {
    const { roundTrip, connectedUntil } = this.#about(node);
    if (asked < connectedUntil || roundTrip.mean(-1) < 0) roundTrip.add(now - asked);
    this.#about(node).connectedUntil = now + KEPT_CONNECTION_MILLIS;
  }

  /** A read does not end an avoidance, since a node may serve reads and sit on actions. */
  answeredBy(node: number, kind: Kind, now: number): void {
    if (kind === "action") Object.assign(this.#about(node), { lastReceipt: now, letdowns: 0, avoidedUntil: -Infinity });
    if (this.#lacksFavourite(now)) this.#favourite = node;
  }

  /** Whether it has proved an action since it last let the device down, if it ever did. */
  isInGoodStanding(node: number): boolean {
    return this.#about(node).letdowns === 0;
  }

  isAvoided(node: number, now: number): boolean {
    return now < this.#about(node).avoidedUntil;
  }

  acknowledgementMillis(node: number, now: number): number {
    const { roundTrip, connectedUntil, wasFound } = this.#about(node);
    const isConnected = now < connectedUntil;
    const least = wasFound && !isConnected ? LEAST_PATIENCE_IN_A_CROWD_MILLIS : 0;
    const handshake = isConnected ? 0 : 2 * roundTrip.mean(0);
    return max(this.leastPatience, least, min(roundTrip.overdue(0) + handshake, MOST_PATIENCE_MILLIS));
  }

  answerMillis(): number {
    const usual = this.receiptWait.overdue(UNKNOWN_WAIT_MILLIS);
    return max(this.leastPatience, LEAST_WAIT_MILLIS, min(usual, MOST_WAIT_MILLIS));
  }

  /** The node that was asked least often, is not avoided, and is in the nearest zone; or -1. A negative count rules a node out. */
  best(timesAsked: (node: number) => number, reach: Reach, now: number): number {
    const inOrder = this.#spreads ? 0 : this.listedCount;
    const byLot = this.nodeCount - inOrder;
    const lot = byLot === 0 ? 0 : this.#draw(byLot);
    let [best, bestRank] = [-1, Infinity];
    for (let place = 0; place < this.nodeCount; place++) {
      const node = place < inOrder ? place : inOrder + ((place + lot) % byLot);
      const times = timesAsked(node);
      const { roundTrip, wasFound } = this.#about(node);
      const standing = 2 * times + Number(this.isAvoided(node, now));
      const distance = min(roundTrip.mean(UNKNOWN_ROUND_TRIP_MILLIS), MOST_PATIENCE_MILLIS);
      const zone = reach === "near" ? floor(max(0, distance - 1) / ZONE_MILLIS) : 0;
      const rank = 2 * (standing * MOST_PATIENCE_MILLIS + zone) + Number(!wasFound);
      if (times >= 0 && rank < bestRank) [best, bestRank] = [node, rank];
    }
    return best;
  }

  jittered(millis: number): number {
    return millis + floor((millis * this.#draw(256)) / 512);
  }

  #lacksFavourite(now: number): boolean {
    return this.#favourite < 0 || this.isAvoided(this.#favourite, now);
  }

  #draw(bound: number): number {
    this.#random ^= this.#random << 13;
    this.#random ^= this.#random >>> 17;
    this.#random ^= this.#random << 5;
    return (this.#random >>> 1) % bound;
  }

  #about(node: number): Known {
    this.#known[node] ??= new Known();
    return this.#known[node];
  }
}

interface Attempt {
  readonly count: number;
  readonly sent: number;
  /** While it is open, when it is overdue; afterwards, when the node may be asked again. */
  until: number;
  isOpen: boolean;
  /** When it was acknowledged, or should have been: a node gains no time by being late. */
  taken?: number;
  wasOverdue?: boolean;
  isWrittenOff?: boolean;
}

/** One request's attempts. It replaces one that fails, and names more nodes when all are overdue; those stay open. */
export class Failover implements Itinerary {
  readonly #attempts = new Map<number, Attempt>();
  #lacksNodes = false;
  /** An attempt that was still counted on has failed, and is replaced without waiting for the other. */
  #isOneShort = false;
  #mostAsked = 0;
  #failures = 0;
  #silences = 0;
  #stalls = 0;
  #staggered = 0;
  #staggeredAt = Infinity;

  constructor(
    private readonly policy: FailoverPolicy,
    readonly kind: Kind,
    private readonly firstNode: number,
    private restUntil: number,
  ) {}

  poll(now: number): number[] {
    if (now < this.dueAt()) return [];
    const isFirst = this.#attempts.size === 0;
    const asked = isFirst ? [this.#open(this.firstNode, now)] : [];
    let width = 1;
    let reach: Reach = "near";
    if (isFirst) {
      width = this.policy.isAvoided(this.firstNode, now) ? HEDGE_WIDTH : 1;
    } else if (now >= this.#staggeredAt) {
      width = this.#stagger(now);
      reach = "anywhere";
    } else if (!this.#isOneShort && this.#noteOverdue(now) && this.kind === "action") {
      width = this.#stalls > 0 && this.#staggered === 0 ? this.#stagger(now) : HEDGE_WIDTH;
    }
    while (asked.length < width) {
      const node = this.policy.best((candidate) => this.#timesAsked(candidate, now), reach, now);
      if (node < 0) break;
      asked.push(this.#open(node, now));
      reach = "anywhere"; // Liars may seem near to everybody.
    }
    this.#lacksNodes = asked.length === 0;
    this.#isOneShort = false;
    return asked;
  }

  /** In place of `poll`, for a caller that knows a good node, so that one is enough. */
  askOnly(node: number, now: number): number[] {
    if (!this.#isOneShort) {
      this.#noteOverdue(now);
      this.#stalls = 0;
    }
    this.#lacksNodes = false;
    this.#isOneShort = false;
    return [this.#open(node, now)];
  }

  mayAskAnew(node: number): boolean {
    return !this.#attempts.has(node);
  }

  lacksAnAttempt(): boolean {
    return this.#isOneShort || ![...this.#attempts.values()].some(({ isOpen }) => isOpen);
  }

  /** Whether there is evidence against every open attempt. A node that has been outrun is avoided from then on. */
  isLetDown(evidence: FaultEvidence, now: number): boolean {
    for (const [node, attempt] of this.#attempts) {
      if (!attempt.isOpen || attempt.isWrittenOff) continue;
      const finding = evidence.against(node, attempt.sent, attempt.taken !== undefined, now);
      if (finding === "none") return false;
      attempt.isWrittenOff = true;
      if (finding === "node outrun") this.policy.letDownBy(node, now);
    }
    return true;
  }

  /** Of a node that has been asked. */
  sentAt(node: number): number {
    return (this.#attempts.get(node) as Attempt).sent;
  }

  dueAt(): number {
    if (this.#isOneShort) return this.restUntil;
    if (this.#staggeredAt !== Infinity) return max(this.#staggeredAt, this.restUntil);
    let [due, firstFree] = [this.restUntil, Infinity];
    for (const { isOpen, until } of this.#attempts.values()) {
      if (isOpen) due = max(due, until);
      else firstFree = min(firstFree, until);
    }
    return this.#lacksNodes ? max(due, firstFree) : due;
  }

  wasOverdue(node: number): boolean {
    return this.#attempts.get(node)?.wasOverdue === true;
  }

  acknowledged(node: number, now: number): void {
    const attempt = this.#attempts.get(node);
    if (!attempt?.isOpen || attempt.taken !== undefined) return;
    attempt.taken = min(now, attempt.until);
    this.policy.heardFrom(node, attempt.sent, now);
    let patience = this.policy.answerMillis();
    if (this.#stalls > 0) patience = this.policy.jittered(patience << min(this.#stalls, MOST_STALL_DOUBLINGS));
    attempt.until = max(attempt.until, attempt.taken + patience);
  }

  failed(node: number, retryAfter: number, now: number): void {
    const attempt = this.#attempts.get(node);
    if (!attempt?.isOpen) return;
    attempt.isOpen = false;
    this.#isOneShort ||= !attempt.wasOverdue;
    // A node that asks for a pause is heard, so the earlier silences were other nodes' and not the link's.
    if (retryAfter > 0) this.#silences = 0;
    attempt.until = now + this.policy.jittered(max(retryAfter, LEAST_RETRY_MILLIS));
    this.policy.letDownBy(node, now);
    const excess = ++this.#failures - FAILURES_BEFORE_BACKOFF;
    if (excess < 0) return;
    this.restUntil = now + this.policy.jittered(FIRST_BACKOFF_MILLIS << min(excess, MOST_BACKOFF_DOUBLINGS));
  }

  answered(node: number, now: number): void {
    const { taken, sent } = this.#attempts.get(node) as Attempt;
    const wasTakenBefore = [...this.#attempts.values()].some((other) => other.taken !== undefined && other.sent < sent);
    if (taken === undefined) this.policy.heardFrom(node, sent, now);
    else if (this.kind === "action" && !wasTakenBefore) this.policy.receiptWait.add(now - taken);
    for (const [other, attempt] of this.#attempts) {
      if (other !== node && attempt.isOpen && now >= attempt.until) this.policy.outrun(other, attempt.sent, now);
    }
    this.policy.answeredBy(node, this.kind, now);
  }

  #stagger(now: number): number {
    this.#staggeredAt = ++this.#staggered < NODES_AFTER_A_FIRST_STALL ? now + STAGGER_MILLIS : Infinity;
    return 1;
  }

  #noteOverdue(now: number): boolean {
    const overdue = [...this.#attempts].filter(([, { isOpen, wasOverdue }]) => isOpen && !wasOverdue);
    const silent = overdue.filter(([, { taken }]) => taken === undefined);
    for (const [, attempt] of overdue) attempt.wasOverdue = true;
    // A stall may be the whole network's, so it is held against the node only once another has done better.
    for (const [node] of silent) this.policy.letDownBy(node, now);
    if (silent.length < overdue.length) this.#stalls++;
    if (silent.length > 0) this.#silences++;
    return overdue.length > 0;
  }

  #open(node: number, now: number): number {
    const usual = this.policy.acknowledgementMillis(node, now);
    const patience = max(usual, min(floor((usual * (2 + this.#silences ** 2)) / 2), MOST_SILENCE_MILLIS));
    // One that was long open while others kept failing must not take all turns until it has been asked as often.
    const count = max((this.#attempts.get(node)?.count ?? 0) + 1, this.#mostAsked);
    this.#mostAsked = count;
    this.#attempts.set(node, { count, sent: now, until: now + patience, isOpen: true });
    return node;
  }

  #timesAsked(node: number, now: number): number {
    const attempt = this.#attempts.get(node);
    if (!attempt) return 0;
    return attempt.isOpen || now < attempt.until ? -1 : attempt.count;
  }
}

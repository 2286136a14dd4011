import { supermajority } from "./blocks.ts";
import type { NodeLink } from "./node.ts";
import { FailoverPolicy, type Itinerary, type Kind } from "./policy.ts";
import { SendWindow } from "./send-window.ts";
import { NoAnswer, SecondBest, Setback } from "./setback.ts";
import { duration } from "./wire.ts";

export const DEFAULT_PATIENCE_MILLIS = 60_000;
/** A try that is overdue stays open, but not for ever. A node answers an action within 30 s, if only to say nothing. */
const SILENT_TRY_MILLIS = 5_000;
const LONGEST_TRY_MILLIS = 40_000;
const FIRST_COPY_MILLIS = 30_000;
const FIRST_PATIENCE_MILLIS = 6_000;
/** So many nodes are asked however little patience there is. */
const LEAST_NODES_ASKED = 8;
/** If this many have only a second best to offer, one of them is very likely honest. */
const ENOUGH_NODES = 5;

export interface Trying {
  /** No try begins after this long, once several nodes have had one. */
  readonly patienceMillis?: number;
  readonly signal?: AbortSignal;
  readonly onSetback?: (setback: Setback) => void;
}

/** One try at one node. */
export interface Try {
  readonly signal: AbortSignal;
  /** Whether other nodes may have the request too. */
  readonly isRepeat: boolean;
  /** To be called when the node shows that it has taken the request. */
  readonly onTaken: () => void;
}

type Ask<T> = (link: NodeLink, attempt: Try) => Promise<T>;

const now = () => Math.floor(performance.now());

/** The nodes that a client knows, asked as the policy says. */
export class Nodes {
  readonly #policy: FailoverPolicy;
  readonly #windows: Record<Kind, SendWindow>;

  constructor(
    readonly links: NodeLink[],
    leastPatienceMillis: number,
  ) {
    if (links.length === 0) throw new RangeError("at least one node's address is needed");
    this.#policy = new FailoverPolicy(
      links.length,
      links.length,
      duration(leastPatienceMillis, "leastPatienceMillis"),
      Math.random() * 2 ** 31,
    );
    const alarm = (window: SendWindow, time: number) => setTimeout(() => window.tick(now()), time - now());
    const windowOf = (kind: Kind) => new SendWindow(this.#policy, kind, alarm);
    this.#windows = { action: windowOf("action"), read: windowOf("read") };
  }

  get current(): NodeLink {
    return this.links[this.#policy.favourite(now())] as NodeLink;
  }

  introduce(link: NodeLink, roundTripMillis: number): void {
    const listed = this.links.findIndex(({ address }) => address === link.address);
    this.#policy.introduce(listed < 0 ? this.links.push(link) - 1 : listed, roundTripMillis);
  }

  turnFrom(link: NodeLink): void {
    this.#policy.letDownBy(this.links.indexOf(link), now());
  }

  /** If it has to wait, it takes that account's turn. */
  run<T>(ask: Ask<T>, trying: Trying, kind: Kind = "read", account = 0n): Promise<T> {
    return new Attempts(this.links, (wake) => this.#windows[kind].begin(account, wake), ask, trying).result();
  }

  /** A read that begins at another node with each turn, and not at the one that answered last. */
  runInTurn<T>(ask: Ask<T>, trying: Trying, turn: number): Promise<T> {
    return new Attempts(
      this.links,
      () => this.#policy.begin("read", now(), turn % this.links.length),
      ask,
      trying,
    ).result();
  }
}

/** One request, until a node proves an answer or there is no more to hope for. */
class Attempts<T> {
  readonly #open = new Map<number, { readonly limit: AbortController; isReported?: boolean }>();
  readonly #asked = new Set<number>();
  /** Those that have failed since the first second best, and those that gave one. */
  readonly #spent = new Set<number>();
  readonly #offering = new Set<number>();
  readonly #overQuota = new Set<number>();
  readonly #denying = new Set<number>();
  readonly #deadline: number;
  /** When it gives up if it is still in the line. */
  readonly #lineDeadline: number;
  private readonly failover: Itinerary;
  #searchUntil = Infinity;
  /** A busy node refuses repeats, so an action always gets another first copy once this has failed, or is too old. */
  #firstCopy: { readonly node: number; readonly sent: number } | undefined;
  #firstCopyMillis = FIRST_PATIENCE_MILLIS;
  #secondBest: SecondBest | undefined;
  #last: Setback | undefined;
  #won: { readonly value: T } | undefined;
  #wake = () => {};

  constructor(
    private readonly links: readonly NodeLink[],
    begin: (wake: () => void) => Itinerary,
    private readonly ask: Ask<T>,
    private readonly trying: Trying,
  ) {
    const { patienceMillis = DEFAULT_PATIENCE_MILLIS } = trying;
    this.#deadline = now() + duration(patienceMillis, "patienceMillis");
    this.#lineDeadline = Math.max(this.#deadline, now() + LONGEST_TRY_MILLIS);
    this.failover = begin(() => this.#wake());
  }

  async result(): Promise<T> {
    const wake = () => this.#wake();
    this.trying.signal?.addEventListener("abort", wake);
    try {
      while (!this.#won) {
        this.trying.signal?.throwIfAborted();
        await this.#sleepUntil(this.#proceed());
      }
      return this.#won.value;
    } finally {
      this.trying.signal?.removeEventListener("abort", wake);
      for (const { limit } of this.#open.values()) limit.abort();
      this.#open.clear();
      this.failover.abandoned?.(now());
    }
  }

  /** Gives the time at which to look again. */
  #proceed(): number {
    const time = now();
    const hasSearched =
      this.#spent.size === this.links.length || this.#offering.size >= ENOUGH_NODES || time >= this.#searchUntil;
    if (this.#secondBest && hasSearched) throw this.#secondBest.outcome;
    const hasAskedEnough = this.#asked.size >= Math.min(this.links.length, LEAST_NODES_ASKED);
    // Whoever waits for ever wants to hear of the action's expiry.
    const isHopeless = this.#overQuota.size >= Math.min(this.links.length, ENOUGH_NODES) && this.#deadline < Infinity;
    const isDenied = this.#denying.size >= Math.min(supermajority(this.links.length), ENOUGH_NODES);
    if (isDenied || isHopeless || (hasAskedEnough && time >= this.#deadline)) {
      if (this.#open.size === 0) throw this.#secondBest?.outcome ?? new NoAnswer(this.#last as Setback);
      return this.#searchUntil;
    }
    const chosen = this.failover.poll(time);
    this.#reportOverdue();
    for (const node of chosen) this.#send(node);
    if (this.#asked.size === 0) {
      if (time < this.#lineDeadline) return this.#lineDeadline;
      throw new NoAnswer(new Setback(this.#link(0).address, "overloaded", "no node has had room for it"));
    }
    return Math.min(this.failover.dueAt(), this.#searchUntil, time < this.#deadline ? this.#deadline : Infinity);
  }

  #reportOverdue(): void {
    for (const [node, attempt] of this.#open) {
      if (attempt.isReported || !this.failover.wasOverdue(node)) continue;
      this.#report(new Setback(this.#link(node).address, "silent", "it is overdue"));
      attempt.isReported = true;
    }
  }

  async #send(node: number): Promise<void> {
    const attempt = { limit: new AbortController() };
    const endAfter = (millis: number) =>
      setTimeout(() => attempt.limit.abort(new DOMException(`nothing within ${millis} ms`, "TimeoutError")), millis);
    const [silent, longest] = [endAfter(SILENT_TRY_MILLIS * (1 + this.#asked.size)), endAfter(LONGEST_TRY_MILLIS)];
    const isRepeat = this.#firstCopy !== undefined && now() - this.#firstCopy.sent < this.#firstCopyMillis;
    if (!isRepeat && this.#firstCopy) this.#firstCopyMillis = Math.min(2 * this.#firstCopyMillis, FIRST_COPY_MILLIS);
    if (!isRepeat) this.#firstCopy = { node, sent: now() };
    const onTaken = () => {
      clearTimeout(silent);
      this.failover.acknowledged(node, now());
    };
    this.#asked.add(node);
    this.#open.set(node, attempt);
    try {
      const value = await this.ask(this.#link(node), { signal: attempt.limit.signal, isRepeat, onTaken });
      if (this.#open.delete(node) && !this.#won) {
        this.failover.answered(node, now());
        this.#won = { value };
      }
    } catch (error) {
      if (this.#open.delete(node)) this.#failed(node, Setback.of(this.#link(node).address, error));
    }
    clearTimeout(silent);
    clearTimeout(longest);
    this.#wake();
  }

  #failed(node: number, setback: Setback): void {
    if (this.#firstCopy?.node === node) this.#firstCopy = undefined;
    this.failover.failed(node, setback.retryAfterMillis, now());
    if (setback instanceof SecondBest) {
      // A node that turned an action away before may have its receipt by now.
      if (!this.#secondBest && setback.searchMillis === Infinity) this.#spent.clear();
      if (!this.#secondBest || setback.height >= this.#secondBest.height) this.#secondBest = setback;
      this.#searchUntil = Math.min(this.#searchUntil, now() + setback.searchMillis);
      this.#offering.add(node);
    }
    if (setback.isLasting) this.#overQuota.add(node);
    if (setback.isDenial && this.failover.kind === "read") this.#denying.add(node);
    this.#spent.add(node);
    this.#report(setback);
  }

  #report(setback: Setback): void {
    if (setback.isDenial || !this.#last?.isDenial) this.#last = setback;
    this.trying.onSetback?.(setback);
  }

  #sleepUntil(time: number): Promise<void> {
    return new Promise((resume) => {
      const timer = setTimeout(resume, Math.min(time - now(), LONGEST_TRY_MILLIS));
      this.#wake = () => {
        clearTimeout(timer);
        resume();
      };
    });
  }

  #link(node: number): NodeLink {
    return this.links[node] as NodeLink;
  }
}

export function pause(millis: number): Promise<void> {
  return new Promise((resume) => setTimeout(resume, millis));
}

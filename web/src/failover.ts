import type { NodeLink } from "./node.ts";
import { NoAnswer, Setback } from "./setback.ts";

const FIRST_TRY_MILLIS = 4_000;
const LONGEST_TRY_MILLIS = 32_000;
const PAUSE_BETWEEN_LAPS_MILLIS = 1_000;
const DEFAULT_PATIENCE_MILLIS = 60_000;

export interface Trying {
  /** No try begins after this long, once every node has had one. */
  readonly patienceMillis?: number;
  readonly signal?: AbortSignal;
  readonly onSetback?: (setback: Setback) => void;
}

/** Takes the nodes in turn, and stays with one for as long as it answers well. */
export class Failover {
  #current = 0;

  constructor(readonly links: readonly NodeLink[]) {
    if (links.length === 0) throw new RangeError("at least one node's address is needed");
  }

  get current(): NodeLink {
    return this.links[this.#current] as NodeLink;
  }

  turnFrom(link: NodeLink): void {
    if (link === this.current) this.#current = (this.#current + 1) % this.links.length;
  }

  async run<T>(attempt: (link: NodeLink, signal: AbortSignal) => Promise<T>, trying: Trying): Promise<T> {
    const { patienceMillis = DEFAULT_PATIENCE_MILLIS, signal, onSetback } = trying;
    const deadline = performance.now() + patienceMillis;
    for (let lap = 0; ; lap++) {
      // Each lap waits longer, so that a network that is merely slow is heard in the end.
      const tryMillis = Math.min(FIRST_TRY_MILLIS * 2 ** lap, LONGEST_TRY_MILLIS);
      const order = [...this.links.slice(this.#current), ...this.links.slice(0, this.#current)];
      for (const link of order) {
        try {
          return await within(tryMillis, signal, (limit) => attempt(link, limit));
        } catch (error) {
          signal?.throwIfAborted();
          const setback = Setback.of(link.address, error);
          this.turnFrom(link);
          onSetback?.(setback);
          const hasAskedAll = lap > 0 || link === order.at(-1);
          if (hasAskedAll && performance.now() >= deadline) throw new NoAnswer(setback);
        }
      }
      await pause(PAUSE_BETWEEN_LAPS_MILLIS);
    }
  }
}

export function pause(millis: number): Promise<void> {
  return new Promise((resume) => setTimeout(resume, millis));
}

async function within<T>(millis: number, outer: AbortSignal | undefined, work: (signal: AbortSignal) => Promise<T>) {
  outer?.throwIfAborted();
  const limit = new AbortController();
  const abort = () => limit.abort(new DOMException(`nothing within ${millis} ms`, "TimeoutError"));
  const timer = setTimeout(abort, millis);
  outer?.addEventListener("abort", abort);
  try {
    return await work(limit.signal);
  } finally {
    clearTimeout(timer);
    outer?.removeEventListener("abort", abort);
  }
}

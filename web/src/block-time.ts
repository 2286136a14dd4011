/** Block time, as far as a client can tell. */

const MARKS = 1n << 14n;
/** A deadline has room for only so many. */
const SHORT_MARKS = 1n << 9n;
/** One for the whole program. Another begins elsewhere. */
let nextMark = BigInt(Math.floor(Math.random() * Number(MARKS)));
const LATEST_TIME = 2n ** 63n - 1n;
/** An idle network makes a block about once a second. */
const FRESH_MILLIS = 2_000;
/** An idle network's block time lags by up to three seconds. */
const MOST_LAG_MILLIS = 4_000;
const TURN_MILLIS = 100;
const TURN_IN_A_STALL_MILLIS = 500;
const STALL_AFTER_MILLIS = 5_000;
/** Only a node's own progress shows a device with a wrong clock that time runs. So of many nodes, a few are asked again and again. */
const [GROUP, TURNS_PER_GROUP] = [8, 32];

export class BlockTime {
  #newest = 0n;
  /** The elapsed time at which that block was first seen. */
  #seenAt = -Infinity;
  /**
   * Its time agreed with the device's clock, with a current sighting before it, or with the one before at the same node. A stalled
   * network's last blocks do none of that, even where its nodes are a block apart.
   */
  #wasCurrent = false;
  readonly #byNode = new WeakMap<object, { readonly time: bigint; readonly at: number }>();
  readonly #waiters = new Set<{ readonly time: bigint; readonly resume: () => void }>();
  #newestWaiterAt = 0;
  #isLooking = false;

  /** @param look shows this a block of the node whose turn it is. The first turn is 0 */
  constructor(private readonly look: (turn: number) => Promise<unknown>) {}

  /** 0 until a block has been verified. */
  get newest(): bigint {
    return this.#newest;
  }

  /** Whether a new block has been seen just now. */
  get isFresh(): boolean {
    return this.#wasCurrent && performance.now() - this.#seenAt < FRESH_MILLIS;
  }

  /** Only for a verified block, which that node has just shown. */
  saw(time: bigint, node: object = this): void {
    const [before, at] = [this.#byNode.get(node), performance.now()];
    if (!before || time > before.time) this.#byNode.set(node, { time, at });
    if (time <= this.#newest) return;
    const lags = [
      Number(time) - Date.now(),
      this.#wasCurrent ? this.millisUntil(time) : Infinity,
      before ? Number(time - before.time) - (at - before.at) : Infinity,
    ];
    this.#wasCurrent = lags.some((lag) => Math.abs(lag) < MOST_LAG_MILLIS);
    [this.#newest, this.#seenAt] = [time, at];
    for (const waiter of this.#waiters) if (time > waiter.time) waiter.resume();
  }

  /** A node can make this too long, by showing an old block, but never too short. */
  millisUntil(time: bigint): number {
    return this.#newest ? Number(time - this.#newest) - (performance.now() - this.#seenAt) : Number(time) - Date.now();
  }

  /**
   * An expiry that is at least that far off, whether our clock is wrong or the ledger's. It also makes an action's bytes
   * new, whatever a node has shown us, so it takes some of our clock even when block time is ahead and may stand still.
   * It ends in a mark, or two equal payments that got one number at one moment would be one, with a receipt for each.
   */
  expiryAfter(life: bigint): bigint {
    const own = BigInt(Date.now());
    const least = life + (own >= this.#newest ? own : this.#newest + (own % life));
    const expiry = (least / MARKS + 1n) * MARKS + (nextMark++ % MARKS);
    return expiry < LATEST_TIME ? expiry : LATEST_TIME;
  }

  /** One that is at most that far off, by a fresh block. The device's clock has no part in it, so the action's number must make it new. */
  expiryWithin(lifeMillis: number): bigint {
    const latest = this.#newest + BigInt(Math.floor(lifeMillis + performance.now() - this.#seenAt));
    return latest - ((latest + nextMark++) % SHORT_MARKS);
  }

  /**
   * Waits until a later block is verified. However many wait, it asks one node at a time, each in turn, and waits for none of them. So a
   * stall costs a few reads a second, and a node that is silent or shows old blocks costs one turn.
   */
  async passing(time: bigint, signal: AbortSignal): Promise<void> {
    if (this.#newest <= time && !signal.aborted) {
      await new Promise<void>((resolve) => {
        const resume = () => {
          this.#waiters.delete(waiter);
          signal.removeEventListener("abort", resume);
          resolve();
        };
        const waiter = { time, resume };
        signal.addEventListener("abort", resume);
        this.#waiters.add(waiter);
        this.#newestWaiterAt = performance.now();
        if (!this.#isLooking) this.#takeTurn(0);
      });
    }
    signal.throwIfAborted();
  }

  #takeTurn(turn: number): void {
    this.#isLooking = this.#waiters.size > 0;
    if (!this.#isLooking) return;
    const isStalled = performance.now() - this.#newestWaiterAt > STALL_AFTER_MILLIS;
    setTimeout(() => this.#takeTurn(turn + 1), isStalled ? TURN_IN_A_STALL_MILLIS : TURN_MILLIS);
    this.look(Math.floor(turn / TURNS_PER_GROUP) * GROUP + (turn % GROUP)).catch(() => {});
  }
}

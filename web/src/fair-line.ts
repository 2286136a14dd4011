/** Whose request a `SendWindow` sends next. The Java classes of the same names give the reasons. */
const FIRST_BULK = 256;
const LEAST_BULK = 32;
const LEAST_PERIOD_MILLIS = 100;
const LEAST_SLACK_MILLIS = 40;

const { floor, max, min, trunc } = Math;

/** An array's `shift` copies all of a long one. */
export class Queue<T> {
  #items: T[] = [];
  #head = 0;

  get first(): T | undefined {
    return this.#items[this.#head];
  }

  add(item: T): void {
    this.#items.push(item);
  }

  /** It must not be empty. */
  remove(): T {
    const item = this.#items[this.#head++] as T;
    if (2 * this.#head >= this.#items.length) [this.#items, this.#head] = [this.#items.slice(this.#head), 0];
    return item;
  }
}

interface Waiter<T> {
  readonly account: bigint;
  readonly ofItsAccount: Queue<Waiter<T>>;
  /** Undefined once it has had its turn. */
  request: T | undefined;
}

/** Every other turn goes round the accounts, and the turns between go to the oldest request. */
export class FairLine<T> {
  readonly #byAccount = new Map<bigint, Queue<Waiter<T>>>();
  readonly #byAge = new Queue<Waiter<T>>();
  readonly #round = new Queue<Queue<Waiter<T>>>();
  #isTurnOfOldest = false;

  get isEmpty(): boolean {
    return this.#byAccount.size === 0;
  }

  holds(account: bigint): boolean {
    return this.#byAccount.has(account);
  }

  add(account: bigint, request: T): void {
    const own = this.#byAccount.get(account) ?? new Queue();
    if (!own.first) this.#round.add(own);
    const waiter = { account, ofItsAccount: own, request };
    this.#byAccount.set(account, own);
    own.add(waiter);
    this.#byAge.add(waiter);
  }

  /** It must not be empty. */
  remove(): T {
    this.#isTurnOfOldest = !this.#isTurnOfOldest;
    const own = this.#isTurnOfOldest ? (this.#byAge.first as Waiter<T>).ofItsAccount : this.#round.remove();
    const first = own.remove();
    const request = first.request as T;
    first.request = undefined;
    if (!own.first) this.#byAccount.delete(first.account);
    else if (!this.#isTurnOfOldest) this.#round.add(own);
    while (this.#byAge.first && this.#byAge.first.request === undefined) this.#byAge.remove();
    while (this.#round.first && !this.#round.first.first) this.#round.remove();
    return request;
  }
}

/** How many actions of bulk senders may await their receipts. It grows only while receipts take little longer than at their best. */
export class BulkLimit {
  #limit = FIRST_BULK;
  #isDoubling = true;
  #wasReached = false;
  #best = Infinity;
  #periodEnd: number | undefined;
  #sum = 0;
  #receipts = 0;

  admits(bulk: number, others: number): boolean {
    const admits = bulk < this.#limit + 2 * others;
    this.#wasReached ||= !admits;
    return admits;
  }

  receiptTook(millis: number, now: number): void {
    this.#periodEnd ??= now + LEAST_PERIOD_MILLIS;
    this.#sum += millis;
    this.#receipts++;
    if (now < this.#periodEnd) return;
    const mean = floor(this.#sum / this.#receipts);
    this.#adjustTo(mean);
    this.#periodEnd = now + max(LEAST_PERIOD_MILLIS, mean);
    [this.#sum, this.#receipts, this.#wasReached] = [0, 0, false];
  }

  #adjustTo(mean: number): void {
    this.#best = min(this.#best, mean);
    const target = this.#best + max(floor(this.#best / 2), LEAST_SLACK_MILLIS);
    if (!this.#wasReached || this.#limit === LEAST_BULK) this.#best += trunc((mean - this.#best) / 8);
    if (!this.#wasReached) return;
    if (mean <= target) {
      this.#limit += this.#isDoubling ? this.#limit : LEAST_BULK / 2 + floor(this.#limit / 8);
    } else {
      this.#isDoubling = false;
      this.#limit = max(LEAST_BULK, floor(this.#limit / 2), floor((this.#limit * target) / mean));
    }
  }
}

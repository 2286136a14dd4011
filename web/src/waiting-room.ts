/** Whose request a `SendWindow` sends next. The Java classes of the same names give the reasons. */
const BULK_FROM = 4;
const BACKLOG_FROM = 64;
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
class FairLine<T> {
  readonly #byAccount = new Map<bigint, Queue<Waiter<T>>>();
  readonly #byAge = new Queue<Waiter<T>>();
  readonly #round = new Queue<Queue<Waiter<T>>>();
  #isTurnOfOldest = false;

  get isEmpty(): boolean {
    return this.#byAccount.size === 0;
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
class BulkLimit {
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

export interface Place<T> {
  readonly request: T;
  readonly account: bigint;
  readonly load: { open: number; underWay: number; waitingInBulk: number };
  isBulk: boolean;
  state: "waiting" | "under way" | "over";
}

/** All requests pass through one line. Those of an account that sends in bulk then wait again, for the limit. */
export class WaitingRoom<T> {
  readonly #bulkLimit = new BulkLimit();
  readonly #line = new FairLine<Place<T>>();
  readonly #busyLine = new FairLine<Place<T>>();
  readonly #backlogLine = new FairLine<Place<T>>();
  readonly #loads = new Map<bigint, Place<T>["load"]>();
  #othersUnderWay = 0;
  #bulkUnderWay = 0;
  #turn = 0;

  constructor(private readonly limitsBulk: boolean) {}

  get isEmpty(): boolean {
    return this.#line.isEmpty && this.#busyLine.isEmpty && this.#backlogLine.isEmpty;
  }

  get underWay(): number {
    return this.#othersUnderWay + this.#bulkUnderWay;
  }

  enter(account: bigint, request: T): Place<T> {
    const load = this.#loads.get(account) ?? { open: 0, underWay: 0, waitingInBulk: 0 };
    const place: Place<T> = { request, account, load, isBulk: false, state: "waiting" };
    this.#loads.set(account, load);
    load.open++;
    this.#line.add(account, place);
    return place;
  }

  /** The place whose turn it is, unless all must wait. It counts as under way from when it is `sent`. */
  next(): Place<T> | undefined {
    const [line, busy, backlog] = [this.#line, this.#busyLine, this.#backlogLine];
    for (;;) {
      const mayBulkGo =
        !(busy.isEmpty && backlog.isEmpty) && this.#bulkLimit.admits(this.#bulkUnderWay, this.#othersUnderWay);
      if (!mayBulkGo && line.isEmpty) return undefined;
      this.#turn = (this.#turn + 1) % 3;
      const bulk = backlog.isEmpty || (this.#turn === 1 && !busy.isEmpty) ? busy : backlog;
      const from = !mayBulkGo || (this.#turn === 0 && !line.isEmpty) ? line : bulk;
      const place = from.remove();
      if (from === busy && place.load.open >= BACKLOG_FROM) {
        backlog.add(place.account, place);
        this.#turn = 0;
        continue;
      }
      if (place.isBulk) place.load.waitingInBulk--;
      if (place.state !== "over" && (place.isBulk || !this.#waitsAgain(place))) return place;
    }
  }

  sent(place: Place<T>): void {
    place.state = "under way";
    this.#countUnderWay(place, 1);
  }

  receiptTook(millis: number, now: number): void {
    this.#bulkLimit.receiptTook(millis, now);
  }

  leave(place: Place<T>): void {
    if (place.state === "under way") this.#countUnderWay(place, -1);
    place.state = "over";
    if (--place.load.open === 0) this.#loads.delete(place.account);
  }

  #waitsAgain(place: Place<T>): boolean {
    const { load } = place;
    place.isBulk = this.limitsBulk && (load.underWay >= BULK_FROM || load.waitingInBulk > 0);
    if (!place.isBulk) return false;
    load.waitingInBulk++;
    (load.open < BACKLOG_FROM ? this.#busyLine : this.#backlogLine).add(place.account, place);
    return true;
  }

  #countUnderWay({ load, isBulk }: Place<T>, change: number): void {
    load.underWay += change;
    if (isBulk) this.#bulkUnderWay += change;
    else this.#othersUnderWay += change;
  }
}

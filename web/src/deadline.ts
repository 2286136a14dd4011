/** A definite answer in seconds: an action that expires soon, and the proof that it has. */
import type { Action } from "./actions.ts";
import type { Client } from "./client.ts";
import { DEFAULT_PATIENCE_MILLIS, pause, type Trying } from "./failover.ts";
import type { Verdict } from "./outcome.ts";
import { queries } from "./queries.ts";
import type { Entry, Receipt } from "./receipts.ts";
import { ActionClosed, OutcomeUnknown, Setback } from "./setback.ts";
import { fateOf } from "./statement.ts";
import { duration } from "./wire.ts";

const SHORTEST_MILLIS = 2_000;
const LONGEST_MILLIS = 300_000;
const MOST_MILLIS_FOR_THE_PROOF = 2_000;
/** With less, an action would mostly be carried in vain. */
const LEAST_LIFE_MILLIS = 700;
const LOOK_AGAIN_MILLIS = 250;
const LONGEST_TIMER_MILLIS = 2 ** 31 - 1;

/**
 * `applied` has the receipt, whose verdict says whether the rules allowed it. With any other, it never took a position and never will.
 * `unsent`: no node showed a new block in time. `expired`: a verified read shows its number free after its expiry. `displaced`: a verified
 * receipt shows that another action has used its number.
 */
export type Ending =
  { readonly kind: "applied"; readonly entry: Entry } | { readonly kind: "unsent" | "expired" | "displaced" };

/** The rules may give these refusals because the same has been done before. */
const OF_A_REPEAT: ReadonlySet<Verdict> = new Set<Verdict>([
  "already paid",
  "paid meanwhile",
  "claim exists",
  "beyond claim",
  "no such claim",
  "not due",
  "cannot tell",
  "request too old",
  "row refused",
  "no such schedule",
  "no such escrow",
  "mandate exists",
  "unfit change",
  "version differs",
  "already enrolled",
  "already taken",
  "already in space",
  "not in space",
  "already erased",
  "already voted",
  "already open",
  "not elected",
  "no such proposal",
]);
/** A treasury's first payment may have spent the allowance, and the rules look at these before they look at the debt. */
const BEFORE_THE_DEBT: ReadonlySet<Verdict> = new Set<Verdict>(["no mandate", "no vote", "payer locked"]);

/**
 * Whether it may be said that what was asked for has not been done, and never will be.
 * @param earlier what the caller knows of other actions for the same: it has proved that there is `none`, or its records show none but
 *   one may be `unseen`, or one is `possible`
 */
export function isNever(ending: Ending, earlier: "none" | "unseen" | "possible"): boolean {
  if (ending.kind !== "applied" || earlier === "possible") return earlier !== "possible";
  const { action, receipt } = ending.entry;
  const { verdict } = receipt.inclusion.outcome;
  if (verdict === "done" || verdict === "approved") return false;
  const { operation, signer } = action;
  const payer = operation.kind === "payFrom" ? operation.treasury : "payer" in operation ? operation.payer : signer;
  const isAnothers = payer !== signer || operation.kind === "settleEscrow";
  return earlier === "none" || !(OF_A_REPEAT.has(verdict) || (isAnothers && BEFORE_THE_DEBT.has(verdict)));
}

/** The deadline has left no time to sign. */
export class TooLate extends Error {
  constructor() {
    super("no node showed a new block before the deadline");
  }
}

/**
 * It runs by elapsed time, so the device's clock may be wrong. The action expires a little sooner, since the block that proves this comes
 * later than its time says.
 */
export class Deadline {
  readonly #expiry: number;

  constructor(millis: number) {
    if (!(Number.isInteger(millis) && millis >= SHORTEST_MILLIS && millis <= LONGEST_MILLIS))
      throw new RangeError(`a deadline is a whole number from ${SHORTEST_MILLIS} to ${LONGEST_MILLIS} milliseconds`);
    this.#expiry = performance.now() + millis - Math.min(millis / 4, MOST_MILLIS_FOR_THE_PROOF);
  }

  /** Of an action that is signed now. */
  get lifeMillis(): number {
    return this.#expiry - performance.now();
  }

  get millisToSign(): number {
    return this.lifeMillis - LEAST_LIFE_MILLIS;
  }

  /** For steps that send nothing, and so can be given up. It then waits for a new block, since what is not sent into a stall needs no proof. */
  async prepare<T>({ time }: Client, steps: (signal: AbortSignal) => Promise<T>, outer?: AbortSignal): Promise<T> {
    if (this.millisToSign <= 0) throw new TooLate();
    return stoppable(outer, async (stop) => {
      const timer = setTimeout(() => stop.abort(new TooLate()), this.millisToSign);
      try {
        const prepared = await steps(stop.signal);
        while (!time.isFresh) await time.passing(time.newest, stop.signal);
        return prepared;
      } finally {
        clearTimeout(timer);
      }
    });
  }

  /**
   * Whether an action has expired only since the block that it was signed by was old, so that there is time for another. One that a rescue
   * has ended may name what is now somebody else's.
   */
  leavesTimeAfter({ history }: Action, { verifier }: Client): boolean {
    return this.millisToSign > 0 && !verifier.endOfHistory(history);
  }
}

/** It ends as soon as it is stopped, and stops whatever is left once it ends. */
export async function stoppable<T>(
  outer: AbortSignal | undefined,
  steps: (stop: AbortController) => Promise<T>,
): Promise<T> {
  outer?.throwIfAborted();
  const stop = new AbortController();
  const passOn = () => stop.abort(outer?.reason);
  outer?.addEventListener("abort", passOn);
  const stopped = new Promise<never>((_, fail) =>
    stop.signal.addEventListener("abort", () => fail(stop.signal.reason)),
  );
  try {
    return await Promise.race([stopped, steps(stop)]);
  } finally {
    outer?.removeEventListener("abort", passOn);
    stop.abort(OVER);
  }
}

const OVER = new Error("it is over");

/**
 * Submits until there is a receipt or an `ActionClosed`. It does not count on those nodes to say when the action has expired: once block
 * time has passed that, it reads whether the number is used. Clocks decide only when it looks.
 */
export function submitUntilClosed(client: Client, action: Action, trying: Trying): Promise<Receipt> {
  return stoppable(trying.signal, ({ signal }) => {
    const submitted = client.submit(action, { ...trying, patienceMillis: Infinity, signal });
    const lifeMillis = client.time.millisUntil(action.expiry);
    if (action.expiry === 0n || lifeMillis > LONGEST_MILLIS) return submitted;
    return Promise.race([submitted, closure(client, action, lifeMillis, signal)]);
  });
}

/** Submits, and gives an ending, or throws `OutcomeUnknown` once `patienceMillis` have passed since the expiry of a deadline, or else since now. */
export function settle(client: Client, action: Action, trying: Trying = {}): Promise<Ending> {
  const lifeMillis = Math.max(0, client.time.millisUntil(action.expiry));
  const patienceMillis = duration(trying.patienceMillis ?? DEFAULT_PATIENCE_MILLIS, "patienceMillis");
  const waitMillis = Math.min(patienceMillis + (lifeMillis > LONGEST_MILLIS ? 0 : lifeMillis), LONGEST_TIMER_MILLIS);
  let last = new Setback(client.nodes.current.address, "silent", "no node has answered");
  const onSetback = (setback: Setback) => {
    last = setback;
    trying.onSetback?.(setback);
  };
  return stoppable(trying.signal, async (stop) => {
    const { signal } = stop;
    const timer = setTimeout(() => stop.abort(new OutcomeUnknown(action, last)), waitMillis);
    signal.addEventListener("abort", () => clearTimeout(timer));
    try {
      const receipt = await submitUntilClosed(client, action, { signal, onSetback });
      return { kind: "applied", entry: { action, receipt } };
    } catch (error) {
      if (!(error instanceof ActionClosed)) throw error;
      if (error.how === "expired") return { kind: "expired" };
    }
    for (; !signal.aborted; await pause(LOOK_AGAIN_MILLIS)) {
      const fate = await fateOf(client, action, { signal, onSetback }).catch(() => undefined);
      if (fate?.kind === "applied") return fate;
      if (fate && fate.kind !== "open") return { kind: fate.kind === "lapsed" ? "expired" : "displaced" };
    }
    throw signal.reason;
  });
}

async function closure(client: Client, action: Action, lifeMillis: number, signal: AbortSignal): Promise<never> {
  await new Promise((resume) => {
    const timer = setTimeout(resume, Math.max(0, lifeMillis));
    signal.addEventListener("abort", () => clearTimeout(timer));
  });
  await client.time.passing(action.expiry, signal);
  const query = queries.isSpent(action.signer, action.number);
  for (; !signal.aborted; await pause(LOOK_AGAIN_MILLIS)) {
    const [spent] = await client.readNewest([query], { signal, after: action.expiry }).catch(() => []);
    if (spent?.value) throw new ActionClosed("already-used");
    if (spent && client.verifier.hasExpired(action, spent.answer.anchor.header)) throw new ActionClosed("expired");
  }
  throw signal.reason;
}

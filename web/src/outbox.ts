/** A member's actions, from signing until their fate is proved. */

import { accessOf, hasKey } from "./access.ts";
import { Action, actionId, Operation } from "./actions.ts";
import type { Bill } from "./billing.ts";
import { inVersion3 } from "./book.ts";
import { Deadline, stoppable, submitUntilClosed, TooLate } from "./deadline.ts";

import { pause, type Trying } from "./failover.ts";
import { handOverBefore } from "./hand-over.ts";
import type { Member, Signing } from "./member.ts";

import { LooksLikeRent } from "./offers.ts";
import { asSearched, isOfVersion1, paymentOfOldRequest } from "./old-requests.ts";
import { newOpening, type Opening } from "./opening.ts";
import { areOne, beginningOfDebt, type Part, paymentIdOf } from "./payment-id.ts";
import { planOf } from "./payment-plan.ts";
import { queries } from "./queries.ts";
import { type Notes, type Paid, ReceiptBook } from "./receipt-book.ts";
import { type Entry, meaningOf, type Receipt } from "./receipts.ts";
import { forwardReference, otherNamesOf, sealTransfer } from "./references.ts";
import type { ScheduleOperation } from "./schedules.ts";
import { ActionClosed, isDenial, type Setback } from "./setback.ts";
import type { AccountCard } from "./state.ts";
import { fateOf } from "./statement.ts";
import { twinOf } from "./twins.ts";
import { type Collection, type RentOperation, sendVolley } from "./volley.ts";
import { decode, equal, fromHex, toHex, whole } from "./wire.ts";

/** Where one account's outbox is kept. Several tabs or processes may share it. A change is on the disk when it returns. */
export interface OutboxStore extends Notes {
  actions(): string[];
  /** Adds the action if the check passes and nobody has added one since the check began. Otherwise it checks again. */
  add(id: string, action: string, check: () => Promise<void>): Promise<void>;
  remove(id: string): Promise<void>;
}

/**
 * A receipt's verdict says whether the rules allowed the action. One that has `expired` or was `displaced` never happened and never
 * will. `already-used`: its number is used, and no node would say by which action. `shut-out`: it can happen no more, and its key has
 * left the account, so no node shows this client whether it did.
 */
export type Delivery =
  | { readonly kind: "waiting"; readonly setback?: Setback }
  | { readonly kind: "receipted"; readonly entry: Entry }
  | { readonly kind: ActionClosed["how"] | "displaced" | "shut-out" };

export interface Errand {
  readonly id: string;
  readonly action: Action;
  readonly fate: Delivery;
  /** Its earlier receipt, which a rescue has given up. */
  readonly givenUp?: Receipt;
  /** Of its sealed reference. */
  readonly opening?: Opening;
}

/** Nothing was sent: an equal action may yet be applied. */
export class AlreadyWaiting extends Error {
  constructor(readonly action: Action) {
    super("you have asked for the very same already, and it may yet be done. See what comes of that first");
  }
}

/** Nothing was sent: an equal transfer was made. To make another, send it `after` that one. */
export class AlreadyPaid extends Error {
  constructor(readonly earlier: Paid) {
    super(`nothing was sent, because the very same has been paid, at position ${earlier.position}`);
  }
}

/** Nothing was sent: the action could not be signed. */
export class NotSent extends Error {
  constructor(cause: unknown) {
    super(`nothing was sent: ${(cause as Error).message}`, { cause });
  }
}

/** The patience is for reads. An action is sent until its fate is proved, or until the signal stops it. */
export interface OutboxOptions extends Trying {
  readonly onChange?: (errands: readonly Errand[]) => void;
  /** Is awaited before a receipt is shown, so that the client's bookmark can be stored. */
  readonly beforeReceipt?: () => Promise<void>;
}

export interface Sending {
  /** The payment is meant beside what is owed to its payee, a coming month of rent included, and pays none of that. */
  readonly besideRent?: boolean;
  /** Leaves a transfer's reference unsealed. Operators can then read it for ever, and so can a payee's program that has no key. */
  readonly isPublic?: boolean;
  /**
   * The member has seen what the operation says is paid or held so far, so an equal part before it is no reason to ask. Never say so of
   * what a program has just read by itself.
   */
  readonly isPartSeen?: boolean;
  /**
   * A rotation or a leaving is signed without a hand-over. That is for a member who insists though encrypted texts may be lost, or who has
   * handed them over already.
   */
  readonly mayLeaveBehind?: boolean;
  /** By about then the action has a receipt, or is proved `expired` or `displaced`, or is `NotSent`. See `Member.actWithin`. */
  readonly deadlineMillis?: number;
}

type Looking = Sending & Pick<Signing, "lastLook">;

export interface Collected<T = Collection> {
  readonly rent: T;
  readonly fate: Delivery;
}

const LOOK_AGAIN_MILLIS = 10_000;
/** It signs anew only if another payer has paid a part of the same invoice meanwhile. */
const MOST_TURNS = 32;
const isNewer = (earlier: Paid, after: Paid | undefined) => !after || earlier.position > after.position;
const SHUT_OUT = { kind: "shut-out" } as const;
const notSent = (error: unknown) => Promise.reject(new NotSent(error));
const idOf = (action: Action) => toHex(actionId(action));
const isDone = ({ fate }: Errand) =>
  fate.kind === "receipted" && fate.entry.receipt.inclusion.outcome.verdict === "done";

/** What is paid of a debt may have been read anew in between, and the network may have moved. */
function asksTheSame(stored: Operation, asked: Operation, signer: bigint): boolean {
  const id = paymentIdOf(signer, stored);
  if (!id) return equal(Operation.encode(stored), Operation.encode(asked));
  const areOthers = stored.kind === "payDebt" && asked.kind === "payDebt" && !areOne(stored.debt, asked.debt);
  return !areOthers && id === paymentIdOf(signer, asked);
}

/**
 * Each action is stored before it is sent, and only those same bytes are ever sent again, so neither a crash nor a failing node can
 * make anything happen twice. The ledger itself pays a request, a run or a month once. It cannot tell a transfer that is repeated by
 * mistake from one that is meant, so the outbox asks.
 */
export class Outbox {
  readonly #errands = new Map<string, Errand>();
  readonly #deliveries = new Map<string, Promise<Errand>>();
  /** What the store could not take a note of, as on a full disk. */
  readonly #unfiled = new Map<string, Entry>();
  readonly #receipts: ReceiptBook;

  constructor(
    private readonly member: Member,
    private readonly store: OutboxStore,
    private readonly options: OutboxOptions = {},
  ) {
    this.#receipts = new ReceiptBook(member.client, store);
  }

  get errands(): readonly Errand[] {
    return [...this.#errands.values()];
  }

  stored(): Action[] {
    return this.store.actions().map((hex) => decode(Action, fromHex(hex)));
  }

  /** Sends what an earlier run has left, and gives what became of each. */
  resume(): Promise<Errand[]> {
    return Promise.all(this.stored().map((action) => this.#deliver(action)));
  }

  /** Settles, in their order, the newest actions whose receipts a rescue has given up. From version 4 on, all of them have expired. */
  async resumeGivenUp(): Promise<Errand[]> {
    const deliveries: Promise<Errand>[] = [];
    for (const { action, receipt } of await this.#receipts.givenUp()) {
      if (this.#errands.get(idOf(action))?.fate.kind === "receipted") this.#deliveries.delete(idOf(action));
      deliveries.push(this.#deliver(action, receipt, deliveries.at(-1)));
    }
    return Promise.all(deliveries);
  }

  /** The last equal transfer, or equal part of a debt, that went through this outbox. */
  async lastPaid(operation: Operation): Promise<Paid | undefined> {
    return this.#receipts.lastPaid(await this.member.asUnderstood(operation, this.options), this.member.account);
  }

  /** The same of any payment, also one that the ledger makes only once. */
  lastDone(operation: Operation): Promise<Paid | undefined> {
    return this.#receipts.lastDone(operation, this.member.account);
  }

  /** Sends, and waits for the action's fate. */
  async act(operation: Operation, after?: Paid, sending: Sending = {}): Promise<Errand> {
    return (await this.send(operation, after, sending)).settled;
  }

  /**
   * Returns once the action is on its way. A transfer whose reference names one debt is sent as a payment of that. Any other's reference is
   * sealed, unless it `hasPublicName`.
   * @param after the equal payment that the member has been shown, and after which they mean another
   */
  async send(asked: Operation, after?: Paid, sending: Looking = {}): Promise<{ readonly settled: Promise<Errand> }> {
    const deadline = sending.deadlineMillis === undefined ? undefined : new Deadline(sending.deadlineMillis);
    const { settled, isGuess } = await this.#send(asked, after, sending, deadline);
    if (!deadline && !isGuess) return { settled };
    const finish = async (errand: Errand, paid: bigint, turn: number): Promise<Errand> => {
      const { fate } = errand;
      const outcome = fate.kind === "receipted" ? fate.entry.receipt.inclusion.outcome : undefined;
      const told = isGuess && outcome?.verdict === "paid meanwhile" && turn < MOST_TURNS ? outcome.created : undefined;
      const hasTime = fate.kind === "expired" && deadline?.leavesTimeAfter(errand.action, this.member.client);
      const again =
        (told !== undefined || hasTime) &&
        (await this.#send(asked, after, sending, deadline, told ?? paid).catch((error) => {
          if (!(error instanceof NotSent)) throw error;
        }));
      if (again) {
        await this.dismiss(errand);
        return finish(await again.settled, told ?? paid, turn + 1);
      }
      if (deadline && (fate.kind === "expired" || fate.kind === "displaced"))
        await this.#requireNoneCounts(asked, (await this.#receipts.lastPaid(asked, this.member.account)) ?? after);
      return errand;
    };
    const ended = settled.then((errand) => finish(errand, 0n, 1));
    ended.catch(() => {});
    return { settled: ended };
  }

  /** @param told what the ledger has said is paid of an invoice that was asked for by its code */
  async #send(asked: Operation, after: Paid | undefined, sending: Looking, deadline?: Deadline, told = 0n) {
    const preparing = () => this.#prepare(asked, after, sending, told);
    const { requireNew, isGuess, draft } = await (deadline
      ? this.#inTime(preparing, deadline, sending, () => this.#requireNoneCounts(asked, after))
      : preparing());
    const expiry = deadline && this.member.client.time.expiryWithin(deadline.lifeMillis);
    const action = await this.member.signAs(...draft, expiry).catch(notSent);
    // Signing waits for a node, and meanwhile another tab or process may have done the same.
    await this.store.add(idOf(action), toHex(Action.encode(action)), requireNew);
    // A refusal stays until it is dismissed. It may have come only now.
    for (const { id } of this.errands.filter(isDone)) this.#forget(id);
    return { settled: this.#deliver(action), isGuess };
  }

  async #inTime<T>(preparing: () => Promise<T>, deadline: Deadline, sending: Looking, check: () => Promise<void>) {
    // A last look counts on another device taking the very same number.
    if (!sending.lastLook) this.member.skipSomeNumbers();
    return deadline.prepare(this.member.client, preparing, this.options.signal).catch(async (error) => {
      if (!(error instanceof TooLate)) throw error;
      await check();
      throw new NotSent(error);
    });
  }

  async #prepare(asked: Operation, after: Paid | undefined, sending: Looking, told: bigint) {
    const { besideRent, isPublic, isPartSeen, lastLook } = sending;
    const { client, account } = this.member;
    const operation =
      asked.kind === "payDebt" ? await this.member.asUnderstood(asked, this.options).catch(notSent) : asked;
    await this.#requireNotWaiting(operation);
    const plan = await planOf(client, account, operation, { besideRent, told }, this.options).catch(async (error) => {
      await this.#requireNew(operation, after);
      throw error instanceof LooksLikeRent ? error : new NotSent(error);
    });
    // The ledger refuses the repeat of one that says how things stand.
    const isStated = isPartSeen && (operation.kind === "payDebt" || operation.kind === "settleEscrow");
    const requireNew = () =>
      isStated ? this.#requireNotWaiting(operation) : this.#requireNew(operation, after, plan.part);
    await requireNew();
    const twin =
      plan.part && !isPartSeen
        ? await twinOf(client, plan.payer, plan.part, this.options).catch((error) =>
            // A bookkeeper has read no part either, so the ledger holds it to what it says.
            plan.payer !== account && isDenial(error) ? undefined : notSent(error),
          )
        : undefined;
    if (twin && isNewer(twin, after)) throw new AlreadyPaid({ position: twin.position, time: twin.time });
    const plain = plan.toSign === operation ? await this.#searched(operation, after) : plan.toSign;
    for (const action of this.stored()) this.member.reserve(action);
    if (!sending.mayLeaveBehind) await handOverBefore(this.member, plain, this.options).catch(notSent);
    const signed = isPublic ? plain : await this.#sealedUnlessAName(plain).catch(notSent);
    const draft = await this.member.draft(signed, { ...this.options, lastLook }).catch(notSent);
    return { requireNew, isGuess: plan.isGuess, draft };
  }

  /**
   * Makes any number of monthly payments, hundreds at a time, and gives what became of each. The ledger makes each once, so the store
   * keeps none of them, and after any failure it is safe to read what is due and call this again.
   */
  collect(all: readonly Collection[], _: Sending = {}, onEach?: (one: Collected) => void): Promise<Collected[]> {
    return this.#volley(all, onEach);
  }

  /** The same for changes of different rents. None does more if it is repeated. */
  changeRents(all: readonly RentOperation[], onEach?: (one: Collected<RentOperation>) => void) {
    return this.#volley(all, onEach);
  }

  /** The same for what `billingOf` has left. The ledger takes each invoice once. */
  bill(all: readonly Bill[], onEach?: (one: Collected<Bill>) => void) {
    return this.#volley(all, onEach);
  }

  /** The same for a schedule's proposal, or for what is due of any. The ledger pays each batch and each payout once. */
  schedule(all: readonly ScheduleOperation[], onEach?: (one: Collected<ScheduleOperation>) => void) {
    return this.#volley(all, onEach);
  }

  async #volley<T extends Operation>(all: readonly T[], onEach?: (one: Collected<T>) => void): Promise<Collected<T>[]> {
    const results: Collected<T>[] = [];
    const tell = (one: Collected<T>) => {
      results.push(one);
      onEach?.(one);
    };
    for (const action of this.stored()) this.member.reserve(action);
    await sendVolley(
      this.member,
      all,
      async (rent, action, answer) =>
        tell({
          rent,
          fate:
            answer instanceof ActionClosed
              ? await this.#finalFate(action, () => {})
              : { kind: "receipted", entry: { action, receipt: answer } },
        }),
      this.options,
    );
    await this.options.beforeReceipt?.();
    return results;
  }

  /** An action that ended without a receipt stays stored until the member has seen that, and dismissed it. */
  async dismiss({ id, givenUp }: Errand): Promise<void> {
    await this.store.remove(id).catch(() => {});
    if (givenUp) await this.#receipts.strike(givenUp).catch(() => {});
    this.#forget(id);
  }

  async #sealedUnlessAName(operation: Operation): Promise<Operation> {
    if (operation.kind !== "transfer" || !operation.reference) return operation;
    const otherNames = await otherNamesOf(this.member, operation, this.options);
    if (!otherNames) return operation;
    const opening = newOpening(operation.reference);
    await this.#receipts.keepOpening(opening);
    return sealTransfer(this.member, operation, opening, otherNames, this.options);
  }

  /** For a request that version 1 may have paid, of which only the statement tells. */
  async #searched(operation: Operation, after: Paid | undefined): Promise<Operation> {
    const { client, account } = this.member;
    const isLink =
      operation.kind === "payDebt" && operation.debt.kind === "request" && whole(operation.payer) === account;
    const request = isLink ? inVersion3(operation, account) : operation;
    if (request.kind !== "payRequest") return operation;
    const paid = await paymentOfOldRequest(client, account, request, this.options).catch(notSent);
    if (paid && paid.position !== after?.position) throw new AlreadyPaid(paid);
    if (operation.kind !== "payDebt") return asSearched(request, client.verifier);
    return isOfVersion1(whole(request.made), client.verifier) ? { ...operation, searched: true } : operation;
  }

  /** @param part what it would pay. An equal payment by name from before that month began was for another */
  async #requireNew(operation: Operation, after: Paid | undefined, part?: Part): Promise<void> {
    await this.#requireNotWaiting(operation);
    const since = part?.isByName ? beginningOfDebt(part.debt) : 0n;
    const earlier = await this.#receipts.lastPaid(operation, this.member.account);
    if (earlier && earlier.time >= since && isNewer(earlier, after)) throw new AlreadyPaid(earlier);
  }

  /** "Not sent" or "expired" must not hide an equal payment that is done, or may yet be. */
  async #requireNoneCounts(operation: Operation, after: Paid | undefined): Promise<void> {
    await this.#requireNotWaiting(operation);
    const earlier = await this.#receipts.lastDone(operation, this.member.account);
    if (earlier && isNewer(earlier, after)) throw new AlreadyPaid(earlier);
    const approval = await this.#receipts.approvalOf(operation, this.member.account);
    if (approval) throw new AlreadyWaiting(approval);
  }

  async #requireNotWaiting(operation: Operation): Promise<void> {
    const resent = this.errands.filter(({ givenUp }) => givenUp).map(({ action }) => action);
    for (const action of [...this.stored(), ...resent]) {
      const meant = meaningOf(action.operation, await this.#receipts.openingOf(action.operation));
      if (!asksTheSame(meant, operation, this.member.account)) continue;
      await this.#fileLate(idOf(action)).catch(notSent);
      const fate = this.#errands.get(idOf(action))?.fate.kind;
      if (fate === "expired" || fate === "displaced" || fate === "receipted") continue;

      this.#deliver(action);
      throw new AlreadyWaiting(action);
    }
  }

  async #fileLate(id: string): Promise<void> {
    const entry = this.#unfiled.get(id);
    if (entry && !this.member.client.isGivenUp(entry.receipt.block)) await this.#receipts.file(entry);
    this.#unfiled.delete(id);
  }

  #deliver(action: Action, givenUp?: Receipt, turn?: Promise<unknown>): Promise<Errand> {
    const id = idOf(action);
    const delivery = this.#deliveries.get(id) ?? this.#settle({ id, action, givenUp }, turn);
    // Nobody need wait for it. If it is stopped, the action stays stored.
    delivery.catch(() => {});
    this.#deliveries.set(id, delivery);
    return delivery;
  }

  async #settle(errand: Omit<Errand, "fate">, turn: Promise<unknown> | undefined): Promise<Errand> {
    const show = (fate: Delivery) => {
      this.#errands.set(errand.id, { ...errand, fate });
      this.options.onChange?.(this.errands);
      return { ...errand, fate };
    };
    this.member.reserve(errand.action);
    show({ kind: "waiting" });
    const opening = await this.#receipts.openingOf(errand.action.operation).catch(() => undefined);
    if (opening) {
      errand = { ...errand, opening };
      show({ kind: "waiting" });
    }
    await turn;

    if (errand.givenUp && !this.member.client.verifier.endOfHistory(errand.action.history))
      await this.#outlive(errand.action);
    const fate = await this.#finalFate(errand.action, (setback) => {
      this.options.onSetback?.(setback);
      show({ kind: "waiting", setback });
    });
    if (fate.kind !== "receipted") return show(fate);
    await this.options.beforeReceipt?.();
    const [filing] = await Promise.allSettled([this.#receipts.file(fate.entry)]);
    if (filing.status === "rejected") this.#unfiled.set(errand.id, fate.entry);
    const settled = show(opening ? { ...fate, entry: { ...fate.entry, opening } } : fate);
    // The payment is made whatever comes of this, and the payee's former key still opens its reference.
    await forwardReference(this.member, fate.entry, this.options).catch(() => {});
    // If it stays, the next run gets the same receipt again.
    if (filing.status === "fulfilled") await this.store.remove(errand.id).catch(() => {});
    return settled;
  }

  /** A lost action may name what is now another's. Before version 4 the ledger may still take it, so it is not sent while it is open. */
  async #outlive(lost: Action): Promise<void> {
    const untilAnswered = { patienceMillis: Infinity, signal: this.options.signal };
    while ((await fateOf(this.member.client, lost, untilAnswered).catch(() => undefined))?.kind === "open") {
      await pause(LOOK_AGAIN_MILLIS);
    }
  }

  /** An action that was stored long ago may have been applied, though no node has its receipt at hand any more. */
  async #finalFate(action: Action, onSetback: (setback: Setback) => void): Promise<Delivery> {
    const { client } = this.member;
    try {
      const receipt = await stoppable(this.options.signal, (stop) => {
        const note = (setback: Setback) => {
          onSetback(setback);
          if (setback.reason === "wrong-key")
            this.#isShutOut(action).then(
              (is) => is && stop.abort(SHUT_OUT),
              () => {},
            );
        };
        return submitUntilClosed(client, action, { signal: stop.signal, onSetback: note });
      });
      return { kind: "receipted", entry: { action, receipt } };
    } catch (error) {
      if (error === SHUT_OUT) return SHUT_OUT;
      if (!(error instanceof ActionClosed)) throw error;
      if (error.how === "expired") return { kind: "expired" };
      const fate = await fateOf(client, action, this.options).catch(() => undefined);
      if (fate?.kind === "applied") return { kind: "receipted", entry: fate.entry };
      if (fate?.kind === "displaced") return { kind: "displaced" };
      return { kind: fate?.kind === "lapsed" ? "expired" : "already-used" };
    }
  }

  /** Anybody may read a card. It proves the time, and that the key is not the account's. */
  async #isShutOut({ signer, key, expiry }: Action): Promise<boolean> {
    const [card] = await this.member.client.readNewest([queries.card(signer)], { patienceMillis: 0 });
    if (!card?.value || expiry === 0n || card.time <= expiry) return false;
    return ![key, this.member.key.publicKey].some((each) =>
      hasKey(accessOf(card.value as AccountCard, card.time), each),
    );
  }

  #forget(id: string): void {
    this.#errands.delete(id);
    this.#deliveries.delete(id);
    this.options.onChange?.(this.errands);
  }
}

/** The review of one payment of the member's own, however it began. */
import type { ComponentChildren } from "preact";
import {
  type Account,
  accessOf,
  awaitsKey,
  collectionOfDue,
  type Debt,
  type Due,
  debtOf,
  hasPublicName,
  isLocked,
  isSameName,
  type Line,
  meaningOfPayment,
  type Operation,
  type Paid,
  type PayDebt,
  paymentOf,
  paymentOfOldRequest,
  spendable,
  startOfMonth,
} from "../../src/index.ts";
import { LOCKED } from "../access-words.ts";
import { type Question, Warning } from "../confirmation.tsx";
import type { Governed, Session } from "../session.ts";
import { claimWords, credits, NOT_AHEAD, when } from "../words.ts";
import { debtChoice } from "./debt-choice.tsx";
import { type Payee, PayeeName } from "./payee.tsx";

/** So far back the statement is searched for an equal payment from any device. This device remembers its own for good. */
const SEARCHED_MILLIS = 35n * 86_400_000n;
const SEARCHED_LINES = 1_000n;
const NO_STATEMENT = "No node gave your statement, so the page cannot tell whether another device has paid this.";
const ONLY_APPROVED = "A treasury pays only what its officers have approved.";

export interface Terms {
  readonly amount: bigint;
  readonly reference: string;
  readonly isPublic?: boolean;
  /** The second at which the link was made, if this pays one. */
  readonly made?: bigint;
}

interface Plan {
  readonly operation: Operation;
  readonly reference: string;
  readonly isSealed?: boolean;
  readonly note?: string;
  readonly warnings?: readonly (string | false | undefined)[];
  readonly isRepeat?: boolean;
  readonly after?: Paid;
  /** A payment of a link's amount since the link was made. */
  readonly sinceMade?: Line;
  /** For when the member confirms, which may be long after the review. */
  readonly lastLook?: (account: Account) => Promise<void>;
}

/** A payment by hand, or of a link. Its reference may name a debt. Otherwise the member is asked, if they owe the payee anything. */
export async function reviewPayment(session: Session, payee: Payee, terms: Terms): Promise<Question> {
  const own = await payerOf(session, payee);
  const meaning = meaningOfPayment(await session.duesOf(own.account, payee.account).payable(), terms);
  const dues = meaning.kind === "debt" ? [meaning.due] : meaning.kind === "name" ? meaning.dues : [];
  const [first] = dues;
  const left = dues.reduce((sum, due) => sum + due.left, 0n);
  if (first && terms.amount > left) {
    const ahead = first.kind === "rent" ? " Once that is paid, you can pay the next month ahead." : "";
    throw new RangeError(`Only ${credits(left)} is left of “${terms.reference}”.${ahead}`);
  }
  if (first?.mandate?.held && first.consent !== "accepted")
    throw new RangeError(`Confirm or stop “${first.name}” first, under Monthly payments.`);
  // Only as the request that it is will the ledger pay a link once.
  if (first && terms.amount <= first.left && terms.made === undefined)
    return reviewDue(session, payee, first, terms.amount);
  if (own.access.board.areOfficers) throw new RangeError(ONLY_APPROVED);

  const since = first?.month === undefined ? 0n : startOfMonth(first.month);
  const plan = {
    ...(await (terms.made === undefined ? planTransfer(own, payee, terms, since) : planLink(own, payee, terms))),
    note:
      first &&
      `This goes to ${claimWords(first)}${dues.length > 1 ? " first" : ""}. Then ${credits(left - terms.amount)} is left to pay.`,
  };
  if (meaning.kind !== "ask") return questionOf(own, payee, terms.amount, plan);
  const choice = debtChoice(meaning.offers, terms, detailsOf(plan));
  // A link that was taken for one of the debts has no record of its own.
  const taken =
    plan.sinceMade && `Since this link was made, you have paid them as much, on ${when(plan.sinceMade.time)}.`;
  return {
    ...questionOf(own, payee, terms.amount, plan, [...warningsOf([taken]), choice.view]),
    async act() {
      const due = choice.chosen();
      await send(session, payee, due ? await planDue(own, due, terms.amount) : plan);
    },
  };
}

/** So much of one debt, as the member has seen it. The ledger refuses it if anything has been paid of that since. */
export async function reviewDue(session: Session, payee: Payee, due: Due, amount: bigint): Promise<Question> {
  if (amount > due.left) throw new RangeError(`Only ${credits(due.left)} is left of ${claimWords(due)}.`);
  const own = await payerOf(session, payee);
  const plan = await planDue(own, due, amount);
  const uncounted = due.kind === "invoice" ? await uncountedFor(own, due) : undefined;
  const warning =
    uncounted &&
    `You paid them ${credits(uncounted.amount)} under this name on ${when(uncounted.time)}, which the invoice does not count. If that was for it, ask them to forgive as much.`;
  return questionOf(own, payee, amount, warning ? { ...plan, warnings: [warning], isRepeat: true } : plan);
}

/** Only its two parties can read an invoice, so `paid` is a guess, which the ledger checks. */
export async function reviewOthersInvoice(
  session: Session,
  payee: Payee,
  debt: Debt,
  paid: bigint,
  amount: bigint,
): Promise<Question> {
  const own = await payerOf(session, payee);
  if (own.access.board.areOfficers) throw new RangeError(ONLY_APPROVED);
  const note = "This is an invoice that others may pay too. The ledger refuses more than is left of it.";
  return questionOf(own, payee, amount, {
    ...planPart(paymentOf(own.account, debt, paid, amount)),
    note,
  });
}

async function payerOf(session: Session, payee: Payee): Promise<Governed> {
  if (payee.account === session.account) throw new RangeError("That is your own account.");
  return session.read(session.account);
}

function questionOf(own: Governed, payee: Payee, amount: bigint, plan: Plan, details = detailsOf(plan)): Question {
  const { record, access, session } = own;
  if (amount > spendable(record))
    throw new RangeError(
      `You have only ${credits(spendable(record))}${record.creditLine ? ", with your credit" : ""}.`,
    );
  return {
    title: "Pay?",
    says: [
      <p key="amount" class="amount">
        {credits(amount)}
      </p>,
      <PayeeName key="payee" payee={payee} />,
      ...details,
      ...warningsOf([
        amount > record.balance && `This is on credit: it leaves you at ${credits(record.balance - amount)}.`,
        isLocked(access) && LOCKED,
      ]),
      "It is paid at once. Operators can see a payment, and it cannot be taken back.",
    ],
    button: plan.isRepeat ? "Pay once more" : "Pay now",
    act: () => send(session, payee, plan),
  };
}

const warningsOf = (all: Plan["warnings"] = []) => all.map((words) => words && <Warning key={words}>{words}</Warning>);

const detailsOf = ({ reference, isSealed, note, warnings }: Plan): ComponentChildren[] => [
  reference && (
    <p key="reference">
      For <bdi>“{reference}”</bdi>.{" "}
      {isSealed
        ? "Only you and they can read that. If they are a treasury, its officers and its auditor cannot: then cancel, and tick “Do not seal it”."
        : "Operators can read that, for ever."}
    </p>
  ),
  note && <p key="note">{note}</p>,
  ...warningsOf(warnings),
];

async function send({ outbox, contacts }: Session, payee: Payee, plan: Plan): Promise<void> {
  await outbox.send(plan.operation, plan.after, {
    besideRent: true,
    isPublic: !plan.isSealed,
    // The member has been shown what is paid, and warned of any equal payment.
    isPartSeen: true,
    lastLook: plan.lastLook,
  });
  if (payee.card) contacts.keep(payee.account, payee.card);
}

async function planDue({ session, account, access }: Governed, due: Due, amount: bigint): Promise<Plan> {
  const note = `This pays ${claimWords(due)}${due.paid > 0n ? `, of which ${credits(due.paid)} is paid` : ""}. Then ${credits(due.left - amount)} is left to pay.`;
  const { hasDebts } = session.connection;
  if (due.isAhead && !hasDebts) throw new RangeError(NOT_AHEAD);
  // A treasury's own key may only collect, and before version 4 only a collection names its month.
  const collection = amount === due.left && !due.mandate?.held && collectionOfDue(due);
  if (collection && (access.board.areOfficers || !hasDebts))
    return { operation: collection, reference: due.name, note };
  if (access.board.areOfficers) throw new RangeError(ONLY_APPROVED);
  return { ...planPart(paymentOf(account, debtOf(due), due.paid, amount)), note };
}

const planPart = (operation: PayDebt): Plan => ({ operation, reference: operation.debt.name });

const recentLines = (own: Governed) => own.session.linesSince(own, own.time - SEARCHED_MILLIS, SEARCHED_LINES);

/** The member's payments to that payee under that name, the newest first. */
export async function paymentsCalled(
  own: Governed,
  payee: bigint,
  name: string,
  lines: readonly Line[],
): Promise<Line[]> {
  const { references } = own.session;
  const paid = lines.filter(({ flow, counterparty }) => flow === "paid" && counterparty === payee);
  await references.open(paid);
  return paid.filter((line) => isSameName(references.textOf(line) ?? line.reference, name));
}

/** A payment under an invoice's name that came before the invoice. */
async function uncountedFor(own: Governed, { creditor, name, paid }: Due): Promise<Line | undefined> {
  const named = await paymentsCalled(own, creditor, name, await recentLines(own).catch(() => []));
  return named.reduce((sum, { amount }) => sum + amount, 0n) > paid ? named.at(-1) : undefined;
}

/** The newest payment of the very same since that time, and a warning if there may be another. */
async function paymentLike(own: Governed, payee: Payee, { amount, reference }: Terms, since: bigint) {
  const lines = await recentLines(own).catch(() => undefined);
  const alike = (lines ?? []).filter(
    (line) =>
      line.flow === "paid" && line.counterparty === payee.account && line.amount === amount && line.time >= since,
  );
  const [same] = await paymentsCalled(own, payee.account, reference, alike);
  const unread = alike.find((line) => own.session.references.textOf(line) === undefined);
  const doubt =
    unread && `You paid them as much on ${when(unread.time)}, with a reference that this device cannot read.`;
  return { same, asMuch: alike[0], doubt: lines ? doubt : NO_STATEMENT };
}

/** The ledger keeps no record of a payment by hand, and holds none against one. So only the statement shows what was paid since the review. */
function unlessPaidSince(own: Governed, payee: Payee, terms: Terms, since: bigint, shown: Line | undefined) {
  return async ({ lines }: Account) => {
    if (lines.position === own.record.lines.position) return;
    const { same } = await paymentLike(await own.session.read(own.account), payee, terms, since);
    if (same && same.position !== shown?.position)
      throw new RangeError(`Your statement shows that the very same has been paid meanwhile, on ${when(same.time)}.`);
  };
}

const repeatWords = ({ time, position }: Paid) =>
  `You have paid the very same already: on ${when(time)}, at position ${position}. Go on only if you mean to pay a second time.`;

/**
 * Its officers keep its books, and could not open a sealed reference. Only those who may read an account can tell that it is one, unless it
 * has no key.
 */
async function isKnownTreasury(session: Session, { account }: Payee): Promise<boolean> {
  const { card, time } = await session.readCard(account);
  if (!card.extension) return false;
  const known = await session.readAccess(account).catch(() => undefined);
  return known?.access.board.areOfficers ?? awaitsKey(accessOf(card, time));
}

/** @param since an equal payment before then was for an earlier month */
async function planTransfer(own: Governed, payee: Payee, terms: Terms, since: bigint): Promise<Plan> {
  const { session } = own;
  const { amount, reference } = terms;
  const operation = { kind: "transfer", recipient: payee.account, amount, reference } as const;
  const after = await session.outbox.lastPaid(operation);
  const { same, doubt } = await paymentLike(own, payee, terms, since);
  const earlier = same ?? (after && after.time >= since ? after : undefined);
  const isSealed =
    reference !== "" &&
    !terms.isPublic &&
    isSecureContext &&
    !(await isKnownTreasury(session, payee)) &&
    !(await hasPublicName(session.member, operation, session.connection.once));
  return {
    operation,
    reference,
    isSealed,
    warnings: [earlier ? repeatWords(earlier) : doubt],
    isRepeat: earlier !== undefined,
    after,
    lastLook: unlessPaidSince(own, payee, terms, since, same),
  };
}

async function planLink(own: Governed, payee: Payee, terms: Terms): Promise<Plan> {
  const { session, account } = own;
  const { amount, reference, made = 0n } = terms;
  const { client, once } = session.connection;
  const request = { kind: "request", creditor: payee.account, name: reference, amount, made } as const;
  const book = session.bookOf(account);
  // What was paid before the link was made was for something else.
  const since = book.isDated(request) ? (made + 1n) * 1000n : 0n;
  const asOfOld = { kind: "payRequest", recipient: payee.account, amount, reference, made } as const;
  const [{ same, asMuch, doubt }, old] = await Promise.all([
    paymentLike(own, payee, terms, since),
    paymentOfOldRequest(client, account, asOfOld, once),
  ]);
  const earlier = same ?? old;
  return {
    operation: paymentOf(account, request, 0n, amount),
    reference,
    warnings: [earlier ? repeatWords(earlier) : doubt],
    isRepeat: earlier !== undefined,
    after: old,
    sinceMade: since > 0n ? asMuch : undefined,
    // The ledger itself refuses a second payment of the link.
    lastLook: (now) =>
      unlessPaidSince(
        own,
        payee,
        terms,
        since,
        same,
      )(now).catch(async (error) => {
        if (!(await book.hasPaid(request))) throw error;
      }),
  };
}

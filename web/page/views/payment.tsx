/** The review of one payment, however it began. It looks for every way in which the member may be paying twice. */
import {
  accountName,
  claimCode,
  claimCodeIn,
  collectionOfDue,
  type Due,
  hasPublicName,
  isLocked,
  isSameName,
  type Line,
  lookalikeOf,
  mandateCalled,
  type Operation,
  openMonths,
  type Paid,
  paymentOfOldRequest,
  requestStatus,
  spendable,
} from "../../src/index.ts";
import { RentWatch } from "../../src/rent-by-hand.ts";
import { LOCKED } from "../access-words.ts";
import { type Question, Warning } from "../confirmation.tsx";
import { collectionOf, type Rent, rentsOf } from "../rents.ts";
import type { Governed, Session } from "../session.ts";
import { claimWords, credits, monthWords, when } from "../words.ts";
import { type Payee, PayeeName } from "./payee.tsx";

/** So far back the statement is searched for an equal payment from any device. This device remembers its own for good. */
const SEARCHED_MILLIS = 35n * 86_400_000n;
const SEARCHED_LINES = 1_000n;

export interface Terms {
  readonly amount: bigint;
  readonly reference: string;
  readonly isPublic?: boolean;
  /** When the request was made, if this pays one. */
  readonly made?: bigint;
  /** The month of rent that it is meant for. Otherwise it is for the oldest. */
  readonly month?: bigint;
}

interface Plan {
  readonly operation: Operation;
  readonly note?: string;
  readonly warnings: readonly (string | false | undefined)[];
  readonly isRepeat?: boolean;
  readonly after?: Paid;
}

export async function reviewPayment(session: Session, payee: Payee, terms: Terms): Promise<Question> {
  const { amount, reference } = terms;
  if (payee.account === session.account) throw new RangeError("That is your own account.");
  const own = await session.read(session.account);
  if (own.access.board.areOfficers && !mandateCalled(own.access, reference)) {
    throw new RangeError("A treasury pays only what its officers have approved.");
  }
  const lines = await session.linesSince(own, own.time - SEARCHED_MILLIS, SEARCHED_LINES).catch(() => undefined);
  const rents = rentsOf(own.account, own.record, own.time).filter(({ mandate }) => mandate.recipient === payee.account);
  const isForAnInvoice = claimCodeIn(terms.made) && terms.made !== claimCode(own.account);
  // Version 1 counted only a collection as a rent.
  const isRequest = terms.made !== undefined && !claimCodeIn(terms.made) && !session.connection.isInVersion1;
  const rent = rents.find(
    ({ mandate, isPaid, isDue }) =>
      !isForAnInvoice &&
      !(isRequest && isDue) &&
      (isPaid || openMonths(own.time).some((month) => mandate.nextMonth <= month)) &&
      mandate.amount === amount &&
      isSameName(mandate.name, reference),
  );
  const owed = await owedUnder(own, payee.account, terms);
  const isJustThisMonth = rent && owed.every((due) => due.month === rent.month && due.left === amount);
  const plan =
    !isJustThisMonth && (owed.length > 0 || claimCodeIn(terms.made))
      ? await planClaim(own, payee.account, terms, owed, lines ?? [])
      : rent
        ? await planRent(session, rent, rents, lines ?? [])
        : await planTransfer(own, payee.account, terms, rents, lines ?? []);
  if (amount > spendable(own.record))
    throw new RangeError(
      `You have only ${credits(spendable(own.record))}${own.record.creditLine ? ", with your credit" : ""}.`,
    );
  const { operation } = plan;
  const isSealed =
    reference !== "" &&
    operation.kind === "transfer" &&
    !terms.isPublic &&
    terms.made === undefined &&
    isSecureContext &&
    !(await hasPublicName(session.member, operation, session.connection.once));
  const warnings = [
    ...plan.warnings,
    amount > own.record.balance && `This is on credit: it leaves you at ${credits(own.record.balance - amount)}.`,
    !lines && "No node gave your statement, so the page cannot tell whether another device has paid this.",
    isLocked(own.access) && LOCKED,
  ];
  return {
    title: "Pay?",
    says: [
      <p key="amount" class="amount">
        {credits(amount)}
      </p>,
      <PayeeName key="payee" payee={payee} />,
      reference && (
        <p key="reference">
          For <bdi>“{reference}”</bdi>.{" "}
          {isSealed ? "Only you and they can read that." : "Operators can read that, for ever."}
        </p>
      ),
      plan.note,
      ...warnings.map((words) => words && <Warning key={words}>{words}</Warning>),
      "It is paid at once. Operators can see a payment, and it cannot be taken back.",
    ],
    button: plan.isRepeat ? "Pay once more" : "Pay now",
    async act() {
      await session.outbox.send(plan.operation, plan.after, { besideRent: true, isPublic: !isSealed });
      if (payee.card) session.contacts.keep(payee.account, payee.card);
    },
  };
}

/** What the ledger would count the payment for, in its order. */
export async function owedUnder(
  { session, account, record, access }: Governed,
  creditor: bigint,
  { reference, made }: Terms,
): Promise<Due[]> {
  if (!reference || (!record.tree && access.mandates.length === 0)) return [];
  const dues = session.duesOf(account, creditor);
  // In this order, one that is accepted between the two reads shows in at least one of them.
  const named = [...(await dues.offered()), ...(await dues.owedBy())].filter(({ name }) => isSameName(name, reference));
  if (claimCodeIn(made) && made !== claimCode(account))
    return named.filter(({ secret }) => claimCode(account, secret) === made);
  const mandate = mandateCalled(access, reference);
  const isRent =
    (mandate?.kind === "monthly" && mandate.recipient === creditor) || named.some(({ kind }) => kind === "rent");
  if (isRent) return named.filter(({ kind }) => kind === "rent");
  const accepted = named.filter(({ consent }) => consent === "accepted");
  return accepted.length > 0 ? accepted : named;
}

async function planClaim(
  own: Governed,
  recipient: bigint,
  terms: Terms,
  owed: readonly Due[],
  lines: readonly Line[],
): Promise<Plan> {
  const { session, account } = own;
  const { amount, reference, made, month } = terms;
  const code = claimCodeIn(made);
  const left = owed.reduce((sum, due) => sum + due.left, 0n);
  if (amount > left && (!code || code.debtor === account))
    throw new RangeError(
      left > 0n ? `Only ${credits(left)} is left of “${reference}”.` : `Nothing is left to pay of “${reference}”.`,
    );
  const note = owed[0]
    ? `This goes to ${claimWords(owed[0])}${owed.length > 1 ? " first" : ""}. Then ${credits(left - amount)} is left to pay.`
    : "This is an invoice that others may pay too. The ledger refuses more than is left of it.";
  const meant = owed.find((due) => due.month === month) ?? owed[0];
  const byHand = meant && (await paidByHand(session, meant));
  const wary = (plan: Plan): Plan =>
    byHand ? { ...plan, warnings: [byHand, ...plan.warnings], isRepeat: true } : plan;
  // Only as the request that it is will the ledger pay it once.
  if (made !== undefined && !code) return wary({ ...(await planTransfer(own, recipient, terms, [], lines)), note });
  const collection = meant?.left === amount && !meant.mandate?.held && collectionOfDue(meant);
  if (collection)
    return wary({ operation: collection, note: `This pays the rest of ${claimWords(meant)}.`, warnings: [] });
  const operation = {
    kind: "payRequest",
    recipient,
    amount,
    reference,
    made: made ?? claimCode(account),
  } as const;
  const after = await session.outbox.lastPaid(operation);
  const { same, unread } = await paymentsLike(session, recipient, terms, lines);
  const earlier = same ?? after;
  return wary({
    operation,
    note,
    warnings: [
      earlier ? `You paid an equal part on ${when(earlier.time)}. Go on only if you mean to pay another.` : unread,
    ],
    isRepeat: earlier !== undefined,
    after,
  });
}

/** The warning, if a payment under another name may have been that month of rent. */
async function paidByHand({ member, connection }: Session, due: Due): Promise<string | undefined> {
  const collection = collectionOfDue(due);
  if (!collection) return undefined;
  return new RentWatch(member, connection.once).doubtsOf([collection]).then(
    (doubts) => {
      const line = doubts.get(collection)?.line;
      return line && secondTimeWords(line, claimWords(due));
    },
    () => "No node gave your statement, so the page cannot tell whether you have paid this month by hand.",
  );
}

const secondTimeWords = ({ amount, time }: Line, what: string) =>
  `You paid them ${credits(amount)} on ${when(time)}. If that was ${what}, this pays it a second time.`;

/** The newest of the lines that paid the very same, and a warning of one that may have. */
async function paymentsLike(
  { references }: Session,
  recipient: bigint,
  { amount, reference }: Terms,
  lines: readonly Line[],
) {
  const alike = lines.filter(
    (line) => line.flow === "paid" && line.counterparty === recipient && line.amount === amount,
  );
  await references.open(alike);
  const unread = alike.find((line) => references.textOf(line) === undefined);
  return {
    same: alike.find((line) => isSameName(references.textOf(line) ?? line.reference, reference)),
    unread: unread && `You paid them as much on ${when(unread.time)}, with a reference that this device cannot read.`,
  };
}

async function planRent(
  { connection, references }: Session,
  rent: Rent,
  all: readonly Rent[],
  lines: readonly Line[],
): Promise<Plan> {
  const { name, held, nextMonth } = rent.mandate;
  const what = `“${name}” for ${monthWords(rent.month)}`;
  if (rent.isPaid) throw new RangeError(`${what} is paid already. A further payment needs another reference.`);
  if (!rent.isDue) {
    throw new RangeError(`This would count as “${name}” for ${monthWords(nextMonth)}. Give it another reference.`);
  }
  if (held) throw new RangeError(`Confirm or stop “${name}” first, under Monthly payments.`);
  await references.open(lines.filter(({ counterparty }) => counterparty === rent.mandate.recipient));
  const line = lookalikeOf(
    rent,
    all.map(({ mandate }) => mandate),
    lines,
    "paid",
    connection.client.verifier,
    (each) => references.textOf(each),
  );
  return {
    operation: collectionOf(rent, connection),
    note: `This is ${what}, which then cannot be collected as well.`,
    warnings: [line && secondTimeWords(line, what)],
    isRepeat: line !== undefined,
  };
}

async function planTransfer(
  { session }: Governed,
  recipient: bigint,
  { amount, reference, made }: Terms,
  rents: readonly Rent[],
  lines: readonly Line[],
): Promise<Plan> {
  const transfer = { kind: "transfer", recipient, amount, reference } as const;
  const after = await session.outbox.lastPaid(transfer);
  const { client, once, isInVersion1 } = session.connection;
  const asked = made === undefined ? undefined : ({ ...transfer, kind: "payRequest", made } as const);
  const [search] = await Promise.allSettled([asked && paymentOfOldRequest(client, session.account, asked, once)]);
  const old = search.status === "fulfilled" ? search.value : undefined;
  const { same, unread } = await paymentsLike(session, recipient, transfer, lines);
  const earlier = same ?? old ?? after;
  const request = isInVersion1 ? undefined : asked;
  // The ledger would refuse either as a request, so if the member goes on it is a plain transfer.
  const status = request && (await requestStatus(client, session.account, request, once));
  const isNamePaid = status?.paid !== undefined;
  const isForgotten = search.status === "rejected" || status?.isForgotten;
  const operation = request && !isNamePaid && !isForgotten ? request : transfer;
  const lookalikes = rents.filter(({ mandate }) => mandate.amount === amount || isSameName(mandate.name, reference));
  return {
    operation,
    warnings: [
      earlier &&
        `You have paid the very same already: on ${when(earlier.time)}, at position ${earlier.position}. Go on only if you mean to pay a second time.`,
      !earlier && unread,
      !earlier &&
        isNamePaid &&
        "You have paid a request for the very same before. Go on only if you mean to pay a second time.",
      !earlier &&
        isForgotten &&
        "This request is so old that the ledger cannot tell whether you have paid it. Look at your statement first.",
      ...lookalikes.map(({ mandate: { name }, month, isDue, isPaid }) =>
        isDue
          ? `${accountName(recipient)} can still collect “${name}” for ${monthWords(month)} as well. If this is meant as that, cancel, and press “Pay this month's” instead.`
          : isPaid && `“${name}” for ${monthWords(month)} is paid already. This is a further payment.`,
      ),
    ],
    isRepeat: earlier !== undefined || isNamePaid,
    after: operation === transfer ? after : old,
  };
}

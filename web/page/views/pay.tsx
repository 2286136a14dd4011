/** Paying: by number, by a request, or from contacts. All three end in the same confirmation. */
import { useSignal } from "@preact/signals";
import { useRef } from "preact/hooks";
import {
  claimCodeIn,
  type Debt,
  debtOfLink,
  formatLink,
  isSameDebt,
  isSameName,
  type LinkOf,
  parseAccountName,
} from "../../src/index.ts";
import { Confirmation, ConfirmedForm, type Question } from "../confirmation.tsx";
import {
  amountOf,
  Card,
  Field,
  type Fields,
  Focused,
  Folded,
  Form,
  Loaded,
  POLL_MILLIS,
  useEvery,
  WAITING_MILLIS,
} from "../parts.tsx";
import type { Session } from "../session.ts";
import { knownUnit } from "../unit.ts";
import { amountLabel, credits } from "../words.ts";
import { Code } from "./codes.tsx";
import { type Payee, PayeeName, payeeOf } from "./payee.tsx";
import { paymentsCalled, reviewDue, reviewOthersInvoice, reviewPayment, type Terms } from "./payment.tsx";

const SEARCHED_LINES = 1_000n;

const termsIn = (field: Fields): Terms => ({
  amount: amountOf(field("amount")),
  reference: field("reference"),
  isPublic: field("public") !== "",
});

/** A payee who has put one in a link may have a program that looks for it. */
const ReferenceField = ({ initial }: { initial?: string }) => (
  <>
    <Field
      label="Reference"
      name="reference"
      initial={initial}
      optional
      hint="Optional. It is sealed for you and them, unless it names a rent or an invoice."
    />
    <label class="tick">
      <input type="checkbox" name="public" defaultChecked={Boolean(initial)} /> Do not seal it. Operators can then read
      it.
    </label>
  </>
);

export function Pay({ session }: { session: Session }) {
  const review = async (field: Fields) => {
    const [recipient, terms] = [parseAccountName(field("recipient")), termsIn(field)];
    return reviewPayment(session, await payeeOf(session, recipient), terms);
  };
  const contacts = session.contacts.all.value.filter(({ account }) => account !== session.account);
  return (
    <Card title="Pay">
      <ul class="chips" aria-label="Contacts">
        {contacts.map((contact) => (
          <li key={String(contact.account)}>
            <a href={formatLink("", contact)}>
              <bdi>{contact.card?.name}</bdi>
            </a>
          </li>
        ))}
      </ul>
      <ConfirmedForm button="Review" review={review}>
        <div class="pair">
          <Field label="To account" name="recipient" hint="Such as 1042-76" />
          <Field label={amountLabel()} name="amount" numeric />
        </div>
        <ReferenceField />
      </ConfirmedForm>
    </Card>
  );
}

const leave = () => {
  location.hash = "account";
};

const thenLeave = (question: Question): Question => ({
  ...question,
  async act() {
    await question.act();
    leave();
  },
});

interface RequestProps {
  readonly session: Session;
  readonly link: LinkOf<"pay">;
  readonly payee: Payee;
}

export function Requested({ session, link }: Omit<RequestProps, "payee">) {
  const isOwn = link.account === session.account;
  const debt = isOwn ? undefined : debtOfLink(link);
  const view = (payee: Payee) => {
    const props = { session, link, payee };
    if (debt?.kind === "request") return <Bill {...props} request={debt} />;
    if (debt?.kind !== "invoice") return <Contact {...props} />;
    return debt.debtor === session.account ? <OwnInvoice {...props} /> : <OthersInvoice {...props} debt={debt} />;
  };
  return (
    <Card title={isOwn ? "Your name" : "Pay"} class="narrow">
      <Loaded load={() => payeeOf(session, link.account, link.card)}>{view}</Loaded>
    </Card>
  );
}

/** A request for an amount, which the ledger pays once. */
function Bill({ session, request, payee }: RequestProps & { request: Debt & { kind: "request" } }) {
  const { amount, name: reference, made } = request;
  const book = session.bookOf(session.account);
  const reviewIfUnpaid = async () =>
    (await book.hasPaid(request)) ? undefined : reviewPayment(session, payee, { amount, reference, made });
  const reviewRepeat = () => reviewPayment(session, payee, { amount, reference, isPublic: true }).then(thenLeave);
  return (
    <Loaded load={reviewIfUnpaid}>
      {(question) =>
        question ? (
          <Confirmation question={question} onClose={leave} />
        ) : (
          <>
            <p class="notice good" role="status">
              <strong>Already paid.</strong> Your account has paid {book.isDated(request) ? "this" : "such a"} request
              for {credits(amount)}
              {reference && <bdi>, “{reference}”</bdi>}.
            </p>
            <ConfirmedForm button="Pay it a second time" quiet review={reviewRepeat} />
          </>
        )
      }
    </Loaded>
  );
}

const InvoiceHead = ({ payee, link }: Omit<RequestProps, "session">) => (
  <>
    <PayeeName payee={payee} />
    <p>
      The invoice <bdi>“{link.reference}”</bdi>.
    </p>
  </>
);

const NothingLeft = () => (
  <p class="notice good" role="status">
    <strong>Nothing is left to pay.</strong> It has been paid, declined or withdrawn.
  </p>
);

const PartField = ({ initial }: { initial: bigint | undefined }) => (
  <Field
    label="How much you pay"
    name="part"
    numeric
    initial={initial === undefined ? "" : knownUnit().plain(initial)}
    hint="All of it, or a part."
  />
);

/** The ledger shows its debtor what is left of it. A link without a secret may also be a rent's or a refund's. */
function OwnInvoice({ session, link, payee }: RequestProps) {
  const { secret } = claimCodeIn(link.made) ?? {};
  const find = async () =>
    (await session.duesOf(session.account, payee.account).payable()).find(
      (due) => !due.isAhead && isSameName(due.name, link.reference ?? "") && (secret === 0n || due.secret === secret),
    );
  const review = async (field: Fields) => {
    const due = await find();
    if (!due) throw new RangeError("Nothing is left to pay of it.");
    return thenLeave(await reviewDue(session, payee, due, amountOf(field("part"))));
  };
  return (
    <Loaded load={find}>
      {(due) => (
        <>
          <InvoiceHead payee={payee} link={link} />
          {due ? (
            <ConfirmedForm button="Review" review={review}>
              <PartField initial={due.left} />
            </ConfirmedForm>
          ) : (
            <NothingLeft />
          )}
        </>
      )}
    </Loaded>
  );
}

/** Only its two parties can read it. So the page goes by the member's own payments, and then by what the ledger answers to one. */
function OthersInvoice({ session, link, payee, debt }: RequestProps & { debt: Debt }) {
  const readOwnPart = async () => {
    const own = await session.read(session.account);
    const lines = await session.linesSince(own, 0n, SEARCHED_LINES).catch(() => []);
    return (await paymentsCalled(own, payee.account, debt.name, lines)).reduce((sum, { amount }) => sum + amount, 0n);
  };
  const newest = session.errands.value
    .flatMap(({ action: { operation }, fate }) =>
      fate.kind === "receipted" && operation.kind === "payDebt" && isSameDebt(operation.debt, debt)
        ? { ...fate.entry.receipt.inclusion.outcome, operation }
        : [],
    )
    .at(-1);
  // It holds after its notice has been closed.
  const kept = useRef(newest);
  kept.current = newest ?? kept.current;
  const answer = kept.current;
  const view = (ownPart: bigint) => {
    if (answer?.verdict === "already paid" || answer?.verdict === "no such claim") return <NothingLeft />;
    const known =
      answer?.verdict === "paid meanwhile"
        ? answer.created
        : answer?.verdict === "done"
          ? answer.operation.paid + answer.operation.amount
          : answer?.operation.paid;
    const paid = known !== undefined && known > ownPart ? known : ownPart;
    const review = (field: Fields) => reviewOthersInvoice(session, payee, debt, paid, amountOf(field("part")));
    const form = (
      <ConfirmedForm key={String(paid)} button="Review" review={review}>
        <PartField initial={paid < link.amount ? link.amount - paid : undefined} />
      </ConfirmedForm>
    );
    return (
      <>
        {paid > 0n && (
          <p class="notice good" role="status">
            {paid >= link.amount && <strong>Already paid. </strong>}
            {credits(paid)} has been paid of it
            {ownPart > 0n && `, ${ownPart === paid ? "all" : credits(ownPart)} by you`}. Its link asks for{" "}
            {credits(link.amount)}.
          </p>
        )}
        {paid < link.amount ? form : <Folded summary="Pay a further part">{form}</Folded>}
      </>
    );
  };
  return (
    <>
      <InvoiceHead payee={payee} link={link} />
      <Loaded key={session.receipts} load={readOwnPart}>
        {view}
      </Loaded>
    </>
  );
}

/** A name, or a request for any amount. */
function Contact({ session, link, payee }: RequestProps) {
  const { contacts } = session;
  const { account, card } = payee;
  const keep = () => {
    if (card) contacts.keep(account, card);
    leave();
  };
  const forget = () =>
    thenLeave({
      title: "Forget this name?",
      says: ["To get it back, you need its link again."],
      button: "Forget it",
      act: () => contacts.forget(account),
    });
  return (
    <>
      <PayeeName payee={payee} />
      {account !== session.account && (
        <ConfirmedForm
          button="Review"
          review={(field) => reviewPayment(session, payee, termsIn(field)).then(thenLeave)}
        >
          <Field label={amountLabel()} name="amount" numeric />
          <ReferenceField initial={link.reference} />
        </ConfirmedForm>
      )}
      {card && <Form button="Keep this name" quiet onSubmit={keep} />}
      {contacts.cardOf(account) && <ConfirmedForm button="Forget this name" quiet review={forget} />}
    </>
  );
}

export function Request({ session }: { session: Session }) {
  const { account, contacts } = session;
  const link = useSignal<LinkOf<"pay"> | undefined>(undefined);
  const ask = (field: Fields) => {
    if (session.record?.isClosed) throw new RangeError("This account is closed, so a request of it cannot be paid.");
    const amount = field("amount") ? amountOf(field("amount")) : 0n;
    const request = {
      ...contacts.request(account, contacts.cardOf(account), amount, field("reference")),
      made: amount > 0n ? session.connection.now / 1000n : undefined,
    };
    formatLink("", request); // It throws if the reference is too long.
    link.value = request;
  };
  // Whoever shows a request is waiting for the money, though they do not touch the page.
  useEvery(POLL_MILLIS, async () => link.value && session.refresh(), [], WAITING_MILLIS);
  return (
    <Card title="Ask to be paid">
      {link.value ? (
        <Focused>
          <Code link={link.value} label="Your request's link" />
          {!link.value.card && <p class="faint">It has no name in it. Your steward can give you one.</p>}
          <Form
            button="Done"
            quiet
            onSubmit={() => {
              link.value = undefined;
            }}
          />
        </Focused>
      ) : (
        <Form button="Make a request" quiet onSubmit={ask}>
          <div class="pair">
            <Field label="How much" name="amount" numeric optional />
            <Field
              label="What for"
              name="reference"
              optional
              hint="Optional. It names the request, so operators can read it."
            />
          </div>
        </Form>
      )}
    </Card>
  );
}

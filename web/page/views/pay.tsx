/** Paying: by number, by a request, or from contacts. All three end in the same confirmation. */
import { useSignal } from "@preact/signals";
import {
  claimCodeIn,
  claimKey,
  formatLink,
  type LinkOf,
  parseAccountName,
  queries,
  requestStatus,
  sorts,
} from "../../src/index.ts";
import { Confirmation, ConfirmedForm, type Question } from "../confirmation.tsx";
import {
  amountOf,
  Card,
  Field,
  type Fields,
  Focused,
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
import { makerOf, type Payee, PayeeName, payeeOf } from "./payee.tsx";
import { reviewPayment, type Terms } from "./payment.tsx";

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
  const View = link.amount > 0n && !isOwn ? (claimCodeIn(link.made) ? Invoice : Bill) : Contact;
  return (
    <Card title={isOwn ? "Your name" : "Pay"} class="narrow">
      <Loaded load={() => makerOf(session, link)}>
        {(payee) => <View session={session} link={link} payee={payee} />}
      </Loaded>
    </Card>
  );
}

/** A request for an amount, which the ledger pays once. */
function Bill({ session, link: { amount, reference = "", made = 0n }, payee }: RequestProps) {
  const request = { kind: "payRequest", recipient: payee.account, amount, reference, made } as const;
  const review = () => reviewPayment(session, payee, request);
  const { client, once, isInVersion1 } = session.connection;
  const reviewIfUnpaid = async () =>
    !isInVersion1 && (await requestStatus(client, session.account, request, once)).paid === made ? undefined : review();
  return (
    <Loaded load={reviewIfUnpaid}>
      {(question) =>
        question ? (
          <Confirmation question={question} onClose={leave} />
        ) : (
          <>
            <p class="notice good" role="status">
              <strong>Already paid.</strong> Your account has paid {made > 0n ? "this" : "such a"} request for{" "}
              {credits(amount)}
              {reference && <bdi>, “{reference}”</bdi>}.
            </p>
            <ConfirmedForm button="Pay it a second time" quiet review={() => review().then(thenLeave)} />
          </>
        )
      }
    </Loaded>
  );
}

/** The ledger knows what is left of it, and shows that to its debtor. */
function Invoice({ session, link: { amount, reference = "", made }, payee }: RequestProps) {
  const readLeft = async () => {
    if (claimCodeIn(made)?.debtor !== session.account) return amount;
    for (const sort of [sorts.offers, sorts.debts]) {
      const { value } = await session.connection.read(
        queries.entry(sort, session.account, claimKey(payee.account, reference)),
      );
      if (value) return value.amount - value.paid - value.forgiven;
    }
    return 0n;
  };
  const review = (field: Fields) =>
    reviewPayment(session, payee, { amount: amountOf(field("part")), reference, made }).then(thenLeave);
  return (
    <Loaded load={readLeft}>
      {(left) => (
        <>
          <PayeeName payee={payee} />
          <p>
            The invoice <bdi>“{reference}”</bdi>.
          </p>
          {left > 0n ? (
            <ConfirmedForm button="Review" review={review}>
              <Field
                label="How much you pay"
                name="part"
                numeric
                initial={knownUnit().plain(left)}
                hint="All of it, or a part."
              />
            </ConfirmedForm>
          ) : (
            <p class="notice good" role="status">
              <strong>Nothing is left to pay.</strong> It has been paid, declined or withdrawn.
            </p>
          )}
        </>
      )}
    </Loaded>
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

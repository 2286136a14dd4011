import type { ComponentChildren, JSX } from "preact";
import {
  accountName,
  isSameName,
  isStated,
  type LinkOf,
  type OfferedRent,
  type Rents,
  type RunningRent,
  toHex,
} from "../../src/index.ts";
import { amountOf, Card, Field, Folded, LongList, useWatched } from "../parts.tsx";
import { dayIn, offerWords, stepsWords } from "../rent-words.ts";
import type { Governed, Session } from "../session.ts";
import { knownUnit } from "../unit.ts";
import { credits, figure, sentence } from "../words.ts";
import { Code } from "./codes.tsx";
import { Who } from "./payee.tsx";
import { DAY_HINT, Deed, LandlordsForms } from "./rent-changes.tsx";

/** A change of the account's tree is seen at once. This is for a tenant's delayed motion. */
const REFRESH_MILLIS = 60_000;

function useRents<T>({ session, account, record }: Governed, read: (rents: Rents) => Promise<T[]>, party?: bigint) {
  const look = async () => (record.tree ? read(session.duesOf(account, party).rents) : []);
  return useWatched(look, [record.tree && toHex(record.tree.hash)], REFRESH_MILLIS).value;
}

interface ListProps<T> {
  readonly label: string;
  readonly note: string;
  readonly items: readonly T[];
  readonly children: (item: T) => JSX.Element;
}

function TitledList<T>({ label, note, items, children }: ListProps<T>) {
  if (items.length === 0) return null;
  return (
    <>
      <h3>{label}</h3>
      <small>{note}</small>
      <LongList label={label} items={items}>
        {children}
      </LongList>
    </>
  );
}

function Line(props: { session: Session; party: bigint; name: string; says: string; children: ComponentChildren }) {
  return (
    <li>
      <div class="grow">
        <Who session={props.session} account={props.party} />, <bdi>“{props.name}”</bdi>
        <small>{props.says}</small>
        {props.children}
      </div>
    </li>
  );
}

const STANDINGS = { allowed: "", held: " Its collection is held.", stopped: " Its collection is stopped." };
const standingOf = ({ rent }: RunningRent) =>
  `${sentence(stepsWords(rent))} Its ceiling is ${credits(rent.ceiling)}.${STANDINGS[rent.collecting]}`;

export function OffersToYou({ offers, ...own }: Governed & { offers: readonly OfferedRent[] }) {
  return (
    <TitledList
      label="Offered to you"
      note="Anybody can offer a rent. You owe none that you have not accepted."
      items={offers}
    >
      {({ party, name, ...terms }) => (
        <Line
          key={`${party} ${name}`}
          {...{ session: own.session, party, name }}
          says={sentence(offerWords({ name, ...terms }))}
        >
          <Deed
            {...own}
            button="Accept the rent"
            deed="accept"
            terms={(field) => ({ party, name, ...terms, ceiling: amountOf(field("ceiling")) })}
          >
            <Field
              key={String(terms.amount)}
              label="Your ceiling"
              name="ceiling"
              numeric
              initial={knownUnit().plain(terms.amount)}
              hint="They can raise it up to this without asking you again."
            />
          </Deed>
          <Deed {...own} button="Decline the rent" deed="decline" terms={() => ({ party, name })} />
        </Line>
      )}
    </TitledList>
  );
}

export function RentsYouPay({ rents, ...own }: Governed & { rents: readonly RunningRent[] }) {
  return (
    <TitledList label="Rents that you pay" note="Each from its first unpaid day." items={rents}>
      {(each) => {
        const meant = { party: each.party, name: each.rent.name };
        return (
          <Line key={`${meant.party} ${meant.name}`} session={own.session} {...meant} says={standingOf(each)}>
            <Folded summary="What you can do">
              {isStated(each.rent) && (
                <Deed
                  {...own}
                  button="Allow it"
                  deed="allow"
                  terms={(field) => ({ ...meant, ceiling: amountOf(field("ceiling")) })}
                >
                  <Field
                    label="They may collect up to"
                    name="ceiling"
                    numeric
                    initial={knownUnit().plain(each.rent.ceiling)}
                  />
                </Deed>
              )}
              <Deed
                {...own}
                button="Give notice"
                deed="give notice"
                terms={(field) => ({ ...meant, lastDay: dayIn(field("last")) })}
              >
                <Field label="Your last day" name="last" hint={DAY_HINT} />
              </Deed>
            </Folded>
          </Line>
        );
      }}
    </TitledList>
  );
}

function RentsToYou({ rents, ...own }: Governed & { rents: readonly RunningRent[] }) {
  return (
    <TitledList label="Rents to you" note="Each from its first unpaid day." items={rents}>
      {(each) => {
        const meant = { party: each.party, name: each.rent.name };
        const says = standingOf(each) + (isStated(each.rent) ? "" : " They have set it up themselves.");
        return (
          <Line key={`${meant.party} ${meant.name}`} session={own.session} {...meant} says={says}>
            <Folded summary="What you can do">
              <Deed
                {...own}
                button="Change the rent"
                deed="amend"
                terms={(field) => ({ ...meant, amount: amountOf(field("amount")), firstDay: dayIn(field("first")) })}
              >
                <div class="pair">
                  <Field label="The new rent" name="amount" numeric />
                  <Field label="As of" name="first" hint={DAY_HINT} />
                </div>
              </Deed>
              <Deed
                {...own}
                button="End the rent"
                deed="end"
                terms={(field) => ({ ...meant, lastDay: dayIn(field("last")) })}
              >
                <Field label="Their last day" name="last" hint={DAY_HINT} />
              </Deed>
            </Folded>
          </Line>
        );
      }}
    </TitledList>
  );
}

function OffersByYou({ offers, ...own }: Governed & { offers: readonly OfferedRent[] }) {
  const networkTag = own.session.connection.client.verifier.network.slice(0, 4);
  return (
    <TitledList
      label="Offered, and not yet accepted"
      note="One link leads all tenants of a name to their own terms."
      items={offers}
    >
      {(offer) => {
        const { party, name } = offer;
        return (
          <Line key={`${party} ${name}`} {...{ session: own.session, party, name }} says={sentence(offerWords(offer))}>
            <Folded summary="What you can do">
              <Code link={{ kind: "rent", networkTag, landlord: own.account, name }} label="The rent's link" />
              <Deed {...own} button="Withdraw the offer" deed="withdraw" terms={() => ({ party, name })} />
            </Folded>
          </Line>
        );
      }}
    </TitledList>
  );
}

/** A mandate that says all of its rent is among the monthly payments. */
const saysMore = ({ rent, mandate }: RunningRent) =>
  isStated(rent) || rent.steps.length !== 1 || rent.steps[0]?.amount !== mandate?.amount;

export function RentTerms(own: Governed) {
  const offers = useRents(own, (rents) => rents.offeredToIt()) ?? [];
  const paid = useRents(own, (rents) => rents.byIt()) ?? [];
  const offered = useRents(own, (rents) => rents.offeredByIt()) ?? [];
  const owed = useRents(own, (rents) => rents.toIt()) ?? [];
  return (
    <>
      <RentsYouPay {...own} rents={paid.filter(saysMore)} />
      {offers.length > 0 && (
        <Folded summary={`Rents offered to you (${offers.length})`}>
          <OffersToYou {...own} offers={offers} />
        </Folded>
      )}
      {owed.length + offered.length > 0 && (
        <Folded summary={`Your rent roll (${figure(owed.length + offered.length)})`}>
          <OffersByYou {...own} offers={offered} />
          <RentsToYou {...own} rents={owed} />
        </Folded>
      )}
      <LandlordsForms {...own} />
    </>
  );
}

/** The link names only the landlord and the rent. The terms are the ledger's. */
export function RentOfLink({ link: { landlord, name }, ...own }: Governed & { link: LinkOf<"rent"> }) {
  const offers = useRents(own, (rents) => rents.offeredToIt(), landlord)?.filter((each) => isSameName(each.name, name));
  const paid = useRents(own, (rents) => rents.byIt(), landlord)?.filter(({ rent }) => isSameName(rent.name, name));
  return (
    <Card title="A rent" class="narrow">
      <OffersToYou {...own} offers={offers ?? []} />
      <RentsYouPay {...own} rents={paid ?? []} />
      {offers?.length === 0 && paid?.length === 0 && (
        <p role="alert">
          {accountName(landlord)} offers you no rent called <bdi>“{name}”</bdi>. If it is for a treasury, its officers
          find it under Keys.
        </p>
      )}
    </Card>
  );
}

/** Who may act for the member's account, and the accounts that the member is a guardian or an officer of. */
import { accountName, awaitsKey, equal, parseAccountName, sorts, toHex, votingKey } from "../../src/index.ts";
import { Card, Field, type Fields, Form, useLoaded, useWatched } from "../parts.tsx";
import type { Governed, Session } from "../session.ts";
import { credits, keyWords, NO_TRUSTEE } from "../words.ts";
import { AccountRoll } from "./account-roll.tsx";
import { Books } from "./books.tsx";
import { VoteButton } from "./change.tsx";
import { ClaimLists } from "./claims.tsx";
import { OpenLink } from "./codes.tsx";
import { AdoptBylaws, WhoElects } from "./elections.tsx";
import { GiveAllowance, PayInvoice } from "./invoices.tsx";
import { MakeSpareKey, TakeOver } from "./key-file.tsx";
import { MandateList, SetUpMonthly } from "./mandates.tsx";
import { AskToLeave } from "./membership.tsx";
import { NameTreasurysReader, Readers } from "./readers.tsx";
import { RentTerms } from "./rent-terms.tsx";
import { ApproveRun } from "./runs.tsx";
import { ScheduleLists } from "./schedules.tsx";
import { Trustees } from "./trustees.tsx";
import { Claim, KeepOnlyThisDevice, Votes } from "./votes.tsx";

/** A change of who has named the member is seen at once. This is for a read that failed. */
const REFRESH_MILLIS = 60_000;

function Wards({ session }: { session: Session }) {
  const { wards, record } = session;
  const inView = useWatched(() => session.wardsInView(), [record?.tree?.hash.join()], REFRESH_MILLIS).value;
  const found = [...(inView?.kept ?? []), ...(inView?.found ?? [])];
  return [...new Set([...found.filter((ward) => !wards.isRemoved(ward)), ...wards.all.value])].map((ward) => (
    <Ward key={String(ward)} session={session} account={ward} />
  ));
}

/** @param ward the one account to show */
export function Keys({ session, ward }: { session: Session; ward: bigint | undefined }) {
  const { own } = session;
  if (ward !== undefined) return <Ward session={session} account={ward} />;
  if (!own) return <Card title="Your devices">Looking…</Card>;
  const { account, access } = own;
  const isOwner = session.voterIn(access, account) !== undefined;
  return (
    <div class="columns">
      <div>
        {access.votes.length > 0 && (
          <Card title="A vote on your account">
            <Votes {...own} />
            {isOwner && <Claim {...own} />}
          </Card>
        )}
        <Devices {...own} />
        <Card title={access.board.areOfficers ? "Officers" : "Your guardians"}>
          <Trustees {...own} />
        </Card>
        {!session.connection.isInVersion1 && <Readers {...own} />}
      </div>
      <div>
        <Wards session={session} />
        <OpenLink title="Add a device, or help a friend" />
        <AddWard session={session} />
      </div>
    </div>
  );
}

function Devices({ session, account, access }: Governed) {
  const isReadable = useLoaded(() => session.key.isReadable());
  const devices = access.keys.filter((key) => !awaitsKey({ keys: [key] }));
  const mayChange = session.voterIn(access, account) !== undefined && access.votes.length === 0;
  return (
    <Card title="Your devices">
      <ul class="lines" aria-label="Devices">
        {awaitsKey(access) && <li>It has none, until its officers give it one.</li>}
        {devices.map((key) => (
          <li key={toHex(key)}>
            <code class="grow">{keyWords(key)}</code>
            {equal(key, session.key.publicKey) ? (
              <span class="tag">this one</span>
            ) : (
              mayChange && (
                <VoteButton session={session} account={account} button="Remove" motion={{ kind: "revoke", key }} />
              )
            )}
          </li>
        ))}
      </ul>
      {mayChange && access.keys.length > 1 && (
        <KeepOnlyThisDevice session={session} button="A device was stolen: keep only this one" quiet />
      )}
      {isReadable.value && (
        <p class="notice">
          This browser cannot hide its key from scripts. Use a newer one, and a page whose address begins with https.
        </p>
      )}
      {mayChange && (
        <>
          <p>
            To add one, open this page on it and scan the code that it shows. A spare key is a file: whoever has it can
            spend your credits.
          </p>
          <MakeSpareKey session={session} quiet />
        </>
      )}
      {!session.connection.isInVersion1 && <TakeOver session={session} />}
    </Card>
  );
}

function Ward({ session, account }: { session: Session; account: bigint }) {
  const look = async () => {
    const ward = await session.readAccess(account).catch((error) => {
      if (error.message !== NO_TRUSTEE) throw error;
    });
    const isReader = ward && (await session.isReaderOf(ward));
    return {
      ward,
      isReader,
      books: isReader || ward?.access.board.areOfficers ? await session.read(account) : undefined,
    };
  };
  const seen = useWatched(look, [session.receipts]).value;
  if (!seen) return null;
  const { ward, isReader, books } = seen;
  const remove = () => {
    session.wards.remove(account);
    location.hash = "keys";
  };
  const hide = <Form button="Hide it" quiet onSubmit={remove} />;
  if (!ward) {
    return (
      <Card title={`In your care: ${accountName(account)}`}>
        <p class="notice">You have no vote on it any more, by the nodes' word.</p>
        {hide}
      </Card>
    );
  }
  const { access } = ward;
  const treasury = access.board.areOfficers ? books : undefined;
  const named = access.board.trustees.find((trustee) => trustee.account === session.account);
  const isTrustee = named !== undefined;
  const voting = named && session.access && votingKey(session.access, named.key);
  return (
    <Card
      title={`${access.board.areOfficers ? "Treasury" : isReader && !isTrustee ? "The books of" : "In your care:"} ${accountName(account)}`}
    >
      {!isTrustee && (
        <p class="notice">{isReader ? "You may read it, and have no vote." : "You have no vote on it any more."}</p>
      )}
      {voting && !equal(voting, session.key.publicKey) && (
        <p class="notice">
          Only your device {keyWords(voting)} can vote here. If you no longer use it, remove it under “Your devices”:
          this one votes once that has taken effect.
        </p>
      )}
      {books && <p>It holds {credits(books.record.balance)}.</p>}
      {isTrustee && !access.board.areOfficers && access.votes.length > 0 && (
        <p>Any device may be a thief's. Speak to the owner before you agree to anything.</p>
      )}
      <Votes {...ward} />
      {isTrustee && treasury && (
        <>
          {!session.connection.isInVersion1 && <WhoElects {...treasury} />}
          <MandateList {...treasury} />
          <PayInvoice session={session} treasury={account} />
          <ApproveRun {...treasury} />
          {treasury.session.connection.hasDebts && <ScheduleLists {...treasury} />}
          <SetUpMonthly {...treasury} />
          <GiveAllowance {...treasury} />
          {treasury.session.connection.hasDebts && <NameTreasurysReader {...treasury} />}
          <ClaimLists {...treasury} />
          {treasury.session.connection.hasDebts && <RentTerms {...treasury} />}
          <AskToLeave {...treasury} />
          <AdoptBylaws {...treasury} />
          <details>
            <summary>Its officers</summary>
            <Trustees {...treasury} />
          </details>
        </>
      )}
      {books && <Books session={session} account={account} />}
      {hide}
    </Card>
  );
}

function AddWard({ session }: { session: Session }) {
  const add = async (field: Fields) => {
    const ward = await session.readAccess(parseAccountName(field("account")));
    if (session.voterIn(ward.access) === undefined && !(await session.isReaderOf(ward)))
      throw new RangeError(NO_TRUSTEE);
    session.wards.add(ward.account);
  };
  return (
    <Card title="Are you a guardian or an officer?">
      <Form button="Show it" quiet onSubmit={add}>
        <Field
          label="Of which account"
          name="account"
          hint="Or one that has named you as its reader. Those are on no list, so ask for its number."
        />
      </Form>
      <AccountRoll
        session={session}
        title="Who has named you"
        sort={sorts.wards}
        owner={session.account}
        detail={(account, office) => (
          <>
            <span class="tag">{office}</span>
            <Form button="Keep in view" quiet onSubmit={() => session.wards.add(account)} />
          </>
        )}
      />
    </Card>
  );
}

/** What the co-op's own programs keep in a space. */
import { useSignal } from "@preact/signals";
import {
  ABSENT,
  accountName,
  type FoundRecord,
  parseAccountName,
  type RecordWrite,
  SpaceRecords,
} from "../../src/index.ts";
import { ConfirmedForm, type Question, Warning } from "../confirmation.tsx";
import { amountOf, Card, Choice, Field, type Fields, Folded, Form, Loaded } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted, credits, when } from "../words.ts";
import { PayeeName, payeeOf, Who } from "./payee.tsx";
import { Streamed } from "./streamed.tsx";

const DAYS: Record<string, bigint | undefined> = {
  Never: undefined,
  "In a day": 1n,
  "In 30 days": 30n,
  "In a year": 365n,
};

interface Props {
  readonly session: Session;
  readonly space: bigint;
  readonly isClosed: boolean;
  readonly moderates: boolean;
}
type Opened = Props & { readonly records: SpaceRecords };

export function Records(props: Props) {
  const { member, connection } = props.session;
  return (
    <Card title="Records">
      <Folded summary="Show the records">
        <Loaded load={() => SpaceRecords.of(member, props.space, connection.once)}>
          {(records) => (
            <>
              <RecordList {...props} records={records} />
              <PutRecord {...props} records={records} />
            </>
          )}
        </Loaded>
      </Folded>
    </Card>
  );
}

function RecordList(props: Opened) {
  const { session, records } = props;
  const prefix = useSignal("");
  async function* list() {
    for await (const found of records.list(prefix.value)) {
      if (found.legibility === "awaiting key") await records.tend();
      yield found;
    }
  }
  const narrow = (field: Fields) => {
    prefix.value = field("prefix");
    return false;
  };
  return (
    <>
      <Form button="Find them" quiet onSubmit={narrow}>
        <Field label="Keys that begin with" name="prefix" optional />
      </Form>
      <Streamed key={`${prefix.value} ${session.receipts}`} label="Records" open={list}>
        {(found) => <RecordRow {...props} found={found} />}
      </Streamed>
    </>
  );
}

function RecordRow({ session, records, moderates, found }: Opened & { found: FoundRecord }) {
  const { key, value, legibility, version, owner, expires, fee, puts, isShared } = found;
  const review = (): Question => ({
    title: (
      <>
        Delete <bdi>“{key}”</bdi>?
      </>
    ),
    says: ["No payment comes back with it."],
    button: "Delete it",
    act: async () => session.outbox.send(await records.prepare([{ kind: "delete", key, expected: version }])),
  });
  return (
    <>
      <span class="grow">
        <strong>
          <bdi>{key}</bdi>
        </strong>{" "}
        {value ? <bdi>{new TextDecoder().decode(value)}</bdi> : <span class="tag">{legibility}</span>}
        <small>
          Version {String(version)}, by <Who session={session} account={owner} />
          {fee && `, who paid ${credits(fee.amount)} to ${accountName(fee.recipient)} for ${counted(puts, "record")}`}
          {expires !== undefined && `, until ${when(expires)}`}.
        </small>
      </span>
      {(owner === session.account || isShared || moderates) && <ConfirmedForm button="Delete" quiet review={review} />}
    </>
  );
}

function PutRecord({ session, records, isClosed }: Opened) {
  const review = async (field: Fields): Promise<Question> => {
    const [key, days] = [field("key"), DAYS[field("expires")]];
    const fee =
      field("payee") || field("fee")
        ? { recipient: parseAccountName(field("payee")), amount: amountOf(field("fee")) }
        : undefined;
    const [old, payee] = await Promise.all([records.get(key), fee && payeeOf(session, fee.recipient)]);
    const paid = fee && old?.owner === session.account ? old.fee : undefined;
    const put: RecordWrite = {
      kind: "put",
      key,
      expected: old?.version ?? ABSENT,
      value: new TextEncoder().encode(field("value")),
      expires: days && session.connection.now + days * 86_400_000n,
      isShared: old?.isShared,
    };
    return {
      title: (
        <>
          {old ? "Replace" : "Put"} <bdi>“{key}”</bdi>
          {fee && `, and pay ${credits(fee.amount)}`}?
        </>
      ),
      says: [
        payee && <PayeeName key="payee" payee={payee} />,
        paid && (
          <Warning key="paid">
            {`You have paid ${credits(paid.amount)} to ${accountName(paid.recipient)} for this record already. Go on only if you mean to pay a second time.`}
          </Warning>
        ),
        fee && "Both are done, or neither. Whoever can read the space sees the payment.",
        isClosed
          ? "Its value is encrypted. Operators can read its key, for good."
          : "Operators can read it, even once it is deleted.",
      ],
      button: paid ? "Pay once more" : "Yes, put it",
      act: async () => session.outbox.send(await records.prepare([put], fee)),
    };
  };
  return (
    <ConfirmedForm button="Review the record" review={review}>
      <Field label="Its key" name="key" />
      <Field label="Its value" name="value" rows={2} />
      <Choice label="It expires" name="expires" options={Object.keys(DAYS)} />
      <div class="pair">
        <Field label="With it, pay to" name="payee" optional />
        <Field label="This much" name="fee" numeric optional />
      </div>
    </ConfirmedForm>
  );
}

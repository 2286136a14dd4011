import { useSignal } from "@preact/signals";
import {
  type Access,
  accessOf,
  accountName,
  equal,
  hasKey,
  isLocked,
  keyCode,
  parseAccountName,
  provePossession,
  queries,
  type SigningKey,
} from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import type { Connection } from "../connection.ts";
import { type DeviceKey, generateKey, NOT_SECURE } from "../device-key.ts";
import type { Keyring } from "../keyring.ts";
import {
  Card,
  Field,
  type Fields,
  FileDrop,
  Focused,
  Form,
  Loaded,
  POLL_MILLIS,
  useEvery,
  WAITING_MILLIS,
} from "../parts.tsx";
import type { Session } from "../session.ts";
import { BROWSERS_FORGET, complaint, counted, keyWords, when } from "../words.ts";
import { Code, OpenLink } from "./codes.tsx";
import { readKeyFile, withKeyFile } from "./key-file.tsx";

export function Joining({ connection, keyring }: { connection: Connection; keyring: Keyring }) {
  const [key, wanted] = [keyring.key.value, keyring.wanted.value];
  if (!key && !isSecureContext) {
    return (
      <Card title="This address is not safe" class="narrow">
        <p role="alert">{NOT_SECURE}</p>
      </Card>
    );
  }
  if (!key) return <NoKey keyring={keyring} />;
  return (
    <Focused>
      {wanted === undefined ? (
        <Enrolment keyring={keyring} device={key} />
      ) : (
        <NewDevice connection={connection} keyring={keyring} device={key} account={wanted} />
      )}
    </Focused>
  );
}

function NoKey({ keyring }: { keyring: Keyring }) {
  const error = useSignal("");
  const restore = async (file: File) => {
    try {
      await keyring.restore(await readKeyFile(file));
    } catch (thrown) {
      error.value = complaint(thrown);
    }
  };
  const newKeyFor = (account: bigint | undefined, act: (key: SigningKey) => Promise<void>) => {
    const key = generateKey();
    return withKeyFile(
      { key, account },
      { title: "Your new key", says: [BROWSERS_FORGET], button: "I have saved it", act: () => act(key) },
    );
  };
  const makeKey = () => newKeyFor(undefined, (key) => keyring.restore({ key, account: undefined }));
  const askToJoin = async (field: Fields) => {
    const account = parseAccountName(field("account"));
    await keyring.requireAccount(account);
    return newKeyFor(account, (key) => keyring.askToJoin(account, key));
  };
  return (
    <div class="columns">
      <div>
        <OpenLink title="Have a link from your steward?" />
        <Card title="New here?">
          <p>Without a link, make a key now, and send its code to your steward. There is no password.</p>
          <ConfirmedForm button="Make my key" quiet review={makeKey} />
        </Card>
      </div>
      <Card title="Have an account already?">
        <ConfirmedForm button="Use this device" review={askToJoin}>
          <Field
            label="Your account"
            name="account"
            hint="Your other device lets this one in. If that is lost, your guardians do."
          />
        </ConfirmedForm>
        <FileDrop label="Choose your key file, or drop it here" onFile={restore} />
        {error.value && (
          <p class="bad" role="alert">
            {error.value}
          </p>
        )}
      </Card>
    </div>
  );
}

function NewDevice({
  connection,
  keyring,
  device,
  account,
}: {
  connection: Connection;
  keyring: Keyring;
  device: DeviceKey;
  account: bigint;
}) {
  const access = useSignal<Access | undefined>(undefined);
  const look = async () => {
    const card = await connection.read(queries.card(account));
    connection.client.readAs(account, device);
    // The votes are shown to this key once a guardian has vouched for it.
    const isLockedNow = card.value && isLocked(accessOf(card.value, card.time));
    const { value, time } = isLockedNow ? await connection.read(queries.access(account)).catch(() => card) : card;
    access.value = value && accessOf(value, time);
    if (access.value && hasKey(access.value, device.publicKey)) await keyring.claim(account);
    // The number may be a slip, and "Start again" would then destroy a key that a steward has enrolled.
    else if (keyring.wasOffered) await keyring.lookForAccount(device);
  };
  useEvery(POLL_MILLIS, look, [], WAITING_MILLIS);
  const startAgain = () => ({
    title: "Throw this device's key away?",
    says: ["Its link stops working at once. Whoever has agreed to it must agree to the new one."],
    button: "Throw it away",
    act: () => keyring.forget(),
  });
  return (
    <Card title={`Let this device into ${accountName(account)}`} class="narrow">
      <p>
        Scan this with a device that has your account. If you have lost that, show it to your guardians. This device is{" "}
        <strong class="whole" data-testid="device">
          {keyWords(device.publicKey)}
        </strong>
        .
      </p>
      <Loaded load={() => provePossession(device, account)}>
        {(newKey) => <Code link={{ kind: "device", account, newKey }} label="This device's link" />}
      </Loaded>
      <p class="waiting" role="status">
        {progressOf(access.value, device)}
      </p>
      <Form button="Ask to be enrolled instead" quiet onSubmit={() => keyring.stopAsking()} />
      <ConfirmedForm button="Start again" quiet review={startAgain} />
    </Card>
  );
}

function progressOf(access: Access | undefined, { publicKey }: DeviceKey): string {
  const isForUs = (motion: Access["votes"][number]["motion"]) =>
    motion.kind === "keepOnly" && equal(motion.key, publicKey);
  if (access?.pending && isForUs(access.pending.motion))
    return `Your guardians have agreed. Your account will open here at ${when(access.pending.due)}.`;
  const backers = access?.votes.filter(({ motion }) => isForUs(motion)).length ?? 0;
  return backers > 0
    ? `The account is locked. ${counted(backers, "guardian")} agreed, and more must.`
    : "Waiting. Your account will open here by itself.";
}

function Enrolment({ keyring, device }: { keyring: Keyring; device: DeviceKey }) {
  useEvery(POLL_MILLIS, () => keyring.lookForAccount(device));
  const letter = (code: string) => encodeURIComponent(`Please enrol me in Commons Ledger. My code is ${code}`);
  return (
    <Card title="Ask to be enrolled" class="narrow">
      <Loaded load={async () => keyCode(await provePossession(device))}>
        {(code) => (
          <>
            <p>
              Give this code to your co-op's steward, or{" "}
              <a href={`mailto:?subject=Enrolment&body=${letter(code)}`}>send it by email</a>. It is no secret.
            </p>
            <p>
              <code class="code" data-testid="enrolment-code">
                {code}
              </code>
            </p>
          </>
        )}
      </Loaded>
      <p class="waiting">Waiting for your steward. Your account will open here by itself.</p>
      <details>
        <summary>I know my account number</summary>
        <Form
          button="Open my account"
          quiet
          onSubmit={(field) => keyring.askToJoin(parseAccountName(field("account")))}
        >
          <Field label="Your account" name="account" />
        </Form>
      </details>
    </Card>
  );
}

/** One key may have several accounts, and each keeps its own actions and lines in this browser. */
export function OtherAccount({ keyring }: { keyring: Keyring }) {
  const open = async (field: (name: string) => string) => {
    await keyring.claim(parseAccountName(field("number")));
    history.replaceState(null, "", "#account");
    location.reload();
  };
  return (
    <details>
      <summary>Open another account that has this key</summary>
      <Form button="Open it" quiet onSubmit={open}>
        <Field label="The number from your steward" name="number" />
      </Form>
    </details>
  );
}

export function FoundAccount({ keyring, session: { account, record } }: { keyring: Keyring; session: Session }) {
  if (!keyring.isInDoubt.value || !record) return null;
  return (
    <Card title="Is this the right number?">
      <p>
        Co-op {String(record.coop)} has opened {accountName(account)} for your code. Any co-op could do that, so compare
        it with the number that your steward gives you.
      </p>
      <Form button="It is the same" quiet onSubmit={() => keyring.endDoubt()} />
      <OtherAccount keyring={keyring} />
    </Card>
  );
}

import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import {
  formatKeyFile,
  type KeyFile,
  keyCode,
  parseAccountName,
  parseKeyFile,
  provePossession,
  SigningKey,
} from "../../src/index.ts";
import type { Keyring } from "../keyring.ts";
import { Card, download, Field, FileDrop, Focused, Form, POLL_MILLIS, useEvery } from "../parts.tsx";
import { complaint } from "../words.ts";

const MAX_KEY_FILE_BYTES = 4_096;

export function Joining({ keyring }: { keyring: Keyring }) {
  const held = keyring.held.value;
  return held ? (
    <Focused>
      <Enrolment keyring={keyring} held={held} />
    </Focused>
  ) : (
    <NoKey keyring={keyring} />
  );
}

function NoKey({ keyring }: { keyring: Keyring }) {
  const error = useSignal("");
  const restore = async (file: File) => {
    try {
      const backup = parseKeyFile(await file.slice(0, MAX_KEY_FILE_BYTES).text());
      if (backup.account === undefined) keyring.keep(backup);
      else await keyring.claim(backup, backup.account);
      keyring.noteBackup();
    } catch (thrown) {
      error.value = complaint(thrown);
    }
  };
  return (
    <div class="columns">
      <Card title="New here?">
        <p>
          You sign what you do with a key of your own. It is made in this browser and stays here. There is no password.
        </p>
        <Form button="Make my key" onSubmit={() => keyring.keep({ key: SigningKey.generate(), account: undefined })} />
      </Card>
      <Card title="Have a key already?">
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

export function Backup({ keyring }: { keyring: Keyring }) {
  const save = () => {
    download("commons.key", formatKeyFile(keyring.held.value as KeyFile));
    keyring.noteBackup();
  };
  return (
    <>
      <p>
        If this browser loses your key, nobody can give it back. Keep the file somewhere private: whoever has it can
        spend your credits.
      </p>
      <Form button="Download my key" onSubmit={save} quiet={keyring.isBackedUp.value} />
    </>
  );
}

function Enrolment({ keyring, held }: { keyring: Keyring; held: KeyFile }) {
  useEvery(POLL_MILLIS, () => keyring.lookForAccount(held));
  const proved = useSignal("");
  useEffect(() => {
    provePossession(held.key).then((newKey) => {
      proved.value = keyCode(newKey);
    });
  }, [held.key, proved]);
  const code = proved.value;
  if (!code) return null;
  const letter = `Please enrol me in Commons Ledger. My code is ${code}`;
  return (
    <div class="columns">
      <Card title="1. Back up your key">
        <Backup keyring={keyring} />
      </Card>
      <Card title="2. Ask to be enrolled">
        <p>
          Give this code to your co-op's steward, or{" "}
          <a href={`mailto:?subject=Enrolment&body=${encodeURIComponent(letter)}`}>send it by email</a>. It is no
          secret.
        </p>
        <p>
          <code class="code" data-testid="enrolment-code">
            {code}
          </code>
        </p>
        <p class="waiting">Waiting for your steward. Your account will open here by itself.</p>
        <details>
          <summary>I know my account number</summary>
          <Form
            button="Open my account"
            quiet
            onSubmit={(field) => keyring.claim(held, parseAccountName(field("account")))}
          >
            <Field label="Your account" name="account" />
          </Form>
        </details>
      </Card>
    </div>
  );
}
